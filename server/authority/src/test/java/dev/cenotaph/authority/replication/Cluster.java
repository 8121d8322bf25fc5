package dev.cenotaph.authority.replication;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.recovery.SurvivorService;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Authority members in this process, on real Ratis servers, disks and loopback ports. */
final class Cluster implements AutoCloseable {
  static final String STORE_NODE = "store-0";
  private static final int PATIENCE_S = 90;

  private record Node(
      Replication replication, Grants grants, Server rpc, ListMachine fence, ListMachine audit) {}

  private final Path root;
  private final ClusterMap map;
  private final List<Grant> grants = new ArrayList<>();
  private final Map<Integer, Node> running = new ConcurrentHashMap<>();
  private final Map<Integer, MemberList> savedLists = new ConcurrentHashMap<>();

  /** The list with which a member starts that has saved none. */
  MemberList first = MemberList.getDefaultInstance();

  SnapshotInterval snapshots = SnapshotInterval.DEFAULT;
  Function<String, Tls> tls = name -> null;

  Cluster(Path root, int members) {
    this.root = root;
    map =
        new ClusterMap(
            "test", List.of(), IntStream.range(0, members).mapToObj(this::spec).toList());
    Stream.concat(map.nodes().stream().map(NodeSpec::name), Stream.of(STORE_NODE))
        .forEach(name -> grants.add(Grant.of(name, Role.NODE, "token-" + name)));
  }

  private NodeSpec spec(int member) {
    List<String> raft = List.of(freeAddress(), freeAddress());
    return new NodeSpec(
        "authority-" + member, null, member, "", freeAddress(), raft, disk(member).toString(), "");
  }

  private static String freeAddress() {
    return "127.0.0.1:" + TestPorts.reserve();
  }

  NodeConfig config(String name) {
    return new NodeConfig(
        1, name, map, "127.0.0.1", "token-" + name, grants, tls.apply(name), null);
  }

  NodeConfig config(int member) {
    return config(map.nodes().get(member).name());
  }

  MemberConfig fenceConfig(int member) {
    return new MemberConfig(config(member), new Grants(grants), Replication.FENCE, 0, snapshots);
  }

  Replication replication(int member) {
    return running.get(member).replication();
  }

  /** Gives every running member a list, as applying it would. */
  void announce(MemberList list) {
    running.values().forEach(node -> node.grants().authority().learn(list));
  }

  Path disk(int member) {
    return root.resolve("disk-" + member);
  }

  Cluster startAll() throws Exception {
    start(IntStream.range(0, map.nodes().size()).toArray());
    awaitCaughtUp();
    return this;
  }

  void start(int... members) throws IOException {
    for (int member : members) {
      ListMachine fence = new ListMachine();
      ListMachine audit = new ListMachine();
      Grants own = new Grants(grants);
      own.authority().learn(savedLists.getOrDefault(member, first));
      own.authority().listen(list -> savedLists.put(member, list));
      Replication replication = new Replication(config(member), own, fence, audit, snapshots);
      var services =
          List.of(
              replication.service(), new SurvivorService(config(member), replication, () -> {}));
      Server rpc = Servers.start(config(member), own, services);
      running.put(member, new Node(replication, own, rpc, fence, audit));
      replication.start();
    }
  }

  void stop(int... members) {
    IntStream.of(members)
        .mapToObj(running::remove)
        .map(node -> CompletableFuture.runAsync(() -> stop(node), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Stops a member so that it leaves no parting. */
  void crash(int member) {
    replication(member).awaitRecovery(config(member).name());
    stop(member);
  }

  private static void stop(Node node) {
    node.rpc().shutdownNow();
    node.replication().close();
  }

  void wipe(int member) throws IOException {
    MoreFiles.deleteRecursively(disk(member), ALLOW_INSECURE);
    savedLists.remove(member);
  }

  /** Copies a stopped member's disk. */
  Path backUp(int member) throws IOException {
    Path copy = root.resolve("copy-" + member);
    try (Stream<Path> paths = Files.walk(disk(member))) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(disk(member).relativize(path)));
      }
    }
    return copy;
  }

  void restore(int member, Path copy) throws IOException {
    wipe(member);
    Files.move(copy, disk(member));
  }

  Group fence(int member) {
    return running.get(member).replication().fence();
  }

  Group audit(int member) {
    return running.get(member).replication().audit();
  }

  ListMachine fenceMachine(int member) {
    return running.get(member).fence();
  }

  ListMachine auditMachine(int member) {
    return running.get(member).audit();
  }

  int leader() throws InterruptedException {
    int[] leader = {-1};
    await(
        "a leader",
        () -> {
          leader[0] = running.keySet().stream().filter(m -> fence(m).leads()).findAny().orElse(-1);
          return leader[0] >= 0;
        });
    return leader[0];
  }

  /**
   * Returns the leader, and keeps the others from standing until they are restarted. A busy machine
   * could otherwise elect one of them, or make the leader hand over for its slow disk.
   */
  int lastingLeader() throws InterruptedException {
    int chosen = leader();
    List<Integer> others = running.keySet().stream().filter(member -> member != chosen).toList();
    await(
        "the others to give way",
        () -> {
          others.forEach(other -> replication(other).handOver());
          return fence(chosen).catchUp().handle((done, failure) -> failure == null).join()
              && fence(chosen).leads()
              && others.stream().noneMatch(other -> fence(other).leads());
        });
    return chosen;
  }

  /** Commits a fence command, trying again after a failure as any caller must. */
  void commit(int member, String command) throws InterruptedException {
    ByteString bytes = ByteString.copyFromUtf8(command);
    assertThat(insist(() -> fence(member).submit(bytes))).isEqualTo(bytes);
  }

  /** What a member has applied after catching up, without the repeats that retries may cause. */
  List<String> read(int member) throws InterruptedException {
    insist(() -> fence(member).catchUp());
    return fenceMachine(member).commands().stream().distinct().toList();
  }

  void awaitCaughtUp() throws InterruptedException {
    for (int member : running.keySet()) {
      awaitCaughtUp(member);
    }
  }

  void awaitCaughtUp(int member) throws InterruptedException {
    await(
        "member " + member + " to catch up",
        () -> fence(member).caughtUp() && audit(member).caughtUp());
  }

  static <T> T insist(Supplier<CompletableFuture<T>> call) throws InterruptedException {
    List<T> result = new ArrayList<>();
    await(
        "a call to succeed",
        () -> call.get().thenApply(result::add).exceptionally(e -> false).join());
    return result.get(0);
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_S);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left to wait for " + what).isPositive();
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }
}
