package dev.cenotaph.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.DiskRoom;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.Tuning;
import io.grpc.Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/** A store node in this JVM, with real files, engine and replication, and a scripted gate. */
final class TestNode implements AutoCloseable {
  static final Tuning NO_TRIMMING =
      new Tuning(8192, Long.MAX_VALUE, Long.MAX_VALUE, Duration.ofHours(1), Long.MAX_VALUE);
  static final Tuning EAGER_TRIMMING = new Tuning(8192, 32 << 10, 0, Duration.ZERO, 1);
  static final Outcome ACCEPTED = new Outcome("accepted");
  static final Outcome REFUSED = new Outcome("refused");

  record Outcome(String name) {}

  final Set<String> erased;
  final ScriptedFencing.NodeRecord record = new ScriptedFencing.NodeRecord();

  final ScriptedFencing.NodeRecord childRecord = new ScriptedFencing.NodeRecord();

  /** What the latest participant of shard 0 was told to sweep by. */
  volatile int heldModulus;

  /** The replicas in the configuration, which a repair waits for. */
  List<String> replicas = List.of("copy");

  /** Runs each time that the node opens its data, before it has used its log. */
  volatile Runnable onOpen = () -> {};

  /** What it answers when it is asked about every store. */
  Supplier<CompletableFuture<Collection<StoreShards>>> authority =
      () -> CompletableFuture.completedFuture(List.of());

  Schedule schedule = Schedule.DEFAULT;
  volatile long highestRecorded;
  volatile int level = Levels.NEWEST;
  String address = "127.0.0.1";
  String backupsFolder = "backups";

  /** Whether its store has one copy, though it has three nodes. */
  boolean alone;

  private final Path dir;
  private final String store;
  private final StoreKind kind;
  private final int primaryPort;
  private ThreeCopies copies;
  private int number;
  private StoreNode host;
  private boolean running;
  private volatile ShardCopy node;
  private Server server;
  private volatile LiveParticipant.Store openStore;
  private volatile ScriptedFencing fencing;
  private volatile Loop upkeep;
  private volatile DiskRoom room;

  /** A primary named "main". */
  TestNode(Path dir, StoreKind kind) {
    this(dir, "main", kind, ConcurrentHashMap.newKeySet(), TestPorts.reserve());
  }

  /** One of three copies. */
  TestNode(Path dir, StoreKind kind, ThreeCopies copies, int number) {
    this(dir, "main", kind, copies.erased, copies.ports.get(number));
    this.copies = copies;
    this.number = number;
    replicas = List.of();
    record.shard = copies.authority;
  }

  private TestNode(Path dir, String store, StoreKind kind, Set<String> erased, int port) {
    this.dir = dir;
    this.store = store;
    this.kind = kind;
    this.erased = erased;
    primaryPort = port;
  }

  /** The replica of this primary. */
  TestNode replica() {
    return replica("copy");
  }

  /** One of the {@link #replicas}. */
  TestNode replica(String name) {
    if (!replicas.contains(name)) {
      throw new IllegalArgumentException(name + " is not configured");
    }
    TestNode replica = new TestNode(dir, name, kind, erased, primaryPort);
    replica.replicas = replicas;
    return replica;
  }

  /** Deletes every folder of the node. */
  void loseDisk() throws Exception {
    close();
    delete(home());
  }

  /** Copies the log and the spool of a running node. */
  void snapshot(Path to) {
    Io.run(() -> Files.createDirectories(to));
    Io.run(() -> copy(layout().writes(), to.resolve("writes")));
    Io.run(() -> copy(layout().auditSpool(), to.resolve("spool")));
  }

  /** Stops the node, and leaves it with a snapshot and no data. */
  void putBack(Path snapshot) throws Exception {
    close();
    delete(layout().data());
    copy(snapshot.resolve("writes"), layout().writes());
    copy(snapshot.resolve("spool"), layout().auditSpool());
  }

  String alerts() {
    return custody().warnings().get().stream().map(Object::toString).collect(joining());
  }

  String name() {
    return store + "-" + number;
  }

  Path home() {
    return dir.resolve(name());
  }

  /** Starts a primary that has lost its log, and repairs it. */
  RepairReport repair(RepairOptions options) throws Exception {
    if (node == null) {
      start(NO_TRIMMING);
    }
    awaitLoss();
    RepairReport report = node.acceptLoss(options).get();
    awaitServing();
    return report;
  }

  NodeConfig config() {
    List<StoreSpec> stores = new ArrayList<>();
    StoreSpec main = new StoreSpec("main", kind, 1, null).on(schedule);
    stores.add(copies == null || alone ? main : main.withCopies(3, 0));
    replicas.forEach(name -> stores.add(new StoreSpec(name, kind, 1, "main").on(schedule)));
    List<NodeSpec> nodes = new ArrayList<>();
    List<Grant> grants = new ArrayList<>();
    for (StoreSpec spec : stores) {
      for (int i = 0; i < (copies == null ? spec.nodeCount() : 3); i++) {
        String name = spec.nodeName(i);
        String data = dir.resolve(name).resolve("data").toString();
        String rpc = address + ":" + (copies == null ? primaryPort : copies.ports.get(i));
        nodes.add(new NodeSpec(name, spec.name(), i, "", rpc, List.of(), data, ""));
        grants.add(Grant.of(name, Role.NODE, name));
      }
    }
    String name = name();
    Path home = home();
    var folders =
        new NodeConfig.Folders(home + "/log", home + "/" + backupsFolder, home + "/spool");
    var cluster = new ClusterMap("test", stores, nodes);
    return new NodeConfig(
        NodeConfig.FORMAT, name, cluster, "127.0.0.1", name, grants, null, folders);
  }

  Backups backups() throws IOException {
    return new Backups(config().cluster().store(store), layout());
  }

  Layout layout() {
    return Layout.of(config(), 0);
  }

  ShardCopy store() {
    return node;
  }

  StoreNode host() {
    return host;
  }

  /** Keeps the newest backup of a running node, as a call that sends it does. */
  Runnable pinNewestBackup() {
    Backups open = (Backups) custody().backups();
    Backup pinned = open.pinNewest().orElseThrow();
    return () -> open.unpin(pinned);
  }

  /** Has another shard claim all of the disk, or none. */
  void claimDisk(boolean full) {
    room.owe(-1, full ? Long.MAX_VALUE / 2 : 0);
  }

  /** The same, and waits until the copy has noticed. */
  void fillDisk(boolean full) {
    claimDisk(full);
    until(() -> alerts().contains("DISK_FULL") == full);
  }

  /** Holds up the engine until the result is run. */
  Runnable hangEngine() {
    var released = new CompletableFuture<Void>();
    openStore.engineLoop().execute(released::join);
    return () -> released.complete(null);
  }

  /** Waits for a round of upkeep that begins after this call, since it falls due sooner. */
  void awaitUpkeep() {
    var passed = new CompletableFuture<Void>();
    upkeep.execute(() -> upkeep.schedule(Duration.ofMillis(500), () -> passed.complete(null)));
    passed.join();
  }

  /** A full segment grows until the next is prepared, and tests count on where segments end. */
  void awaitNextSegment() throws Exception {
    Loop preparer = (Loop) assertThat(node).extracting("role.current.threads.preparer").actual();
    CompletableFuture.runAsync(() -> {}, preparer).get(60, SECONDS);
  }

  /** Holds up checkpoints and backups until the result is run. */
  Runnable hangUpkeep() {
    var released = new CompletableFuture<Void>();
    var held = new CompletableFuture<Void>();
    upkeep.execute(
        () -> {
          held.complete(null);
          released.join();
        });
    held.join();
    return () -> released.complete(null);
  }

  /** Writes a value that needs a side file, and is made of this text. */
  void upload(String subject, String key, String text) throws Exception {
    awaitNextSegment();
    try (Upload upload = node.upload(subject, 1)) {
      upload.append(ByteString.copyFromUtf8(text.repeat(Limits.VALUE_BYTES / text.length() + 1)));
      assertThat(write(subject, key, upload.finish())).isEqualTo(ACCEPTED);
    }
  }

  /** The engine itself, which a copy has whether or not it leads. */
  RowEngine rows() {
    return ((JournaledEngine) openStore.engine()).rows();
  }

  Custody custody() {
    return openStore.custody();
  }

  void purge(Throttle throttle) throws Exception {
    sweep();
    purgeSwept(throttle);
  }

  void purgeSwept(Throttle throttle) throws IOException {
    custody().purger().purge(openStore.engine().progress(), fencing.tombstones().join(), throttle);
  }

  /** Sweeps the erased subjects as the saga would. */
  void sweep() throws Exception {
    Positions erasures = Positions.range(1, erased.size());
    List<Target> targets =
        erased.stream().map(subject -> new Target(subject, Long.MAX_VALUE)).toList();
    // A read waits until every acknowledged write is applied.
    count("anyone");
    Io.Action sweep =
        () -> {
          openStore.engine().sweep(targets, Integer.MAX_VALUE);
          openStore.engine().commit(erasures);
        };
    CompletableFuture.runAsync(() -> Io.run(sweep), openStore.engineLoop()).get(60, SECONDS);
  }

  void start(Tuning tuning) throws IOException {
    host =
        new StoreNode(
            config(),
            tuning,
            (copy, opened) -> {
              if (copy.identity().shard() != 0) {
                childRecord.node = name();
                return new ScriptedFencing(erased, childRecord);
              }
              heldModulus = copy.identity().heldModulus();
              openStore = opened;
              upkeep = copy.upkeep();
              room = copy.room();
              onOpen.run();
              record.node = copy.identity().node();
              fencing = new ScriptedFencing(erased, record);
              return fencing;
            },
            nanos -> {},
            () -> level);
    host.peers().askAboutStores(authority);
    host.reportTo(report -> PlaceRuling.newBuilder().setHighestOffset(highestRecorded).build());
    node = host.copy(0);
    running = true;
    if (!host.services().isEmpty()) {
      server = Servers.start(config(), new Grants(config().grants()), host.services());
    }
  }

  void serve(Tuning tuning) throws IOException {
    start(tuning);
    awaitServing();
  }

  /** Whether it runs, and answers reads as its shard's primary. */
  boolean leads() {
    ShardCopy now = node;
    return now != null
        && now.read((engine, filter, budget) -> true, () -> true)
            .exceptionally(failure -> false)
            .join();
  }

  /** Whether it is this process, and serves. */
  boolean serves(CopyProcess process) {
    ShardCopy now = node;
    return now != null
        && fencing.shard().bootId() == process.getBootId()
        && now.status().notServing() == null;
  }

  Condition condition() {
    return fencing.condition();
  }

  void awaitServing() {
    until(() -> node.status().notServing() == null);
  }

  /** Waits until the node says that writes are lost, and returns what it says. */
  String awaitLoss() {
    until(() -> String.valueOf(node.status().notServing()).contains("may be lost"));
    return node.status().notServing();
  }

  void awaitCaughtUpWith(TestNode primary) {
    long end = primary.node.status().durableOffset();
    until(() -> node.status().appliedOffset() >= end && node.status().notServing() == null);
  }

  @Override
  public void close() throws Exception {
    if (server != null) {
      server.shutdownNow().awaitTermination();
      server = null;
    }
    if (running) {
      host.close();
      running = false;
      node = null;
    }
  }

  Outcome write(String subject, String key, Value value) throws Exception {
    return write(new Write(0, subject, 1, key, value));
  }

  Outcome write(Write write) throws Exception {
    return write(node, write);
  }

  static Outcome write(Store copy, Write write) throws Exception {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    copy.writer()
        .write(
            List.of(write),
            new Outcomes() {
              @Override
              public void accepted(List<Write> writes) {
                outcome.complete(ACCEPTED);
              }

              @Override
              public void refused(Write each, Refused refused) {
                outcome.complete(REFUSED);
              }

              @Override
              public void turnedAway(List<Write> writes, TurnedAway why) {
                outcome.complete(new Outcome(why.getCause().name()));
              }
            });
    return outcome.get(60, SECONDS);
  }

  /** Writes the subject's rows with the {@link #keys} of this range, one frame each. */
  void put(String subject, int from, int to) throws Exception {
    for (String key : keys(from, to)) {
      awaitNextSegment();
      Outcome outcome = write(subject, key, text(key.repeat(100)));
      if (!outcome.equals(ACCEPTED)) {
        throw new AssertionError(key + " was " + outcome);
      }
    }
  }

  long count(String subject) throws Exception {
    return node.count(List.of(subject), () -> true).get(60, SECONDS)[0];
  }

  List<String> keysOf(String subject) throws Exception {
    Page page =
        node.read((engine, filter, budget) -> engine.list(subject, "", 1000, filter), () -> true)
            .get(60, SECONDS);
    return page.rows().stream().map(row -> row.key()).sorted().toList();
  }

  static List<String> keys(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> String.format(Locale.ROOT, "%05d", i)).toList();
  }

  static Value text(String value) {
    return new Value.InMemory(ByteString.copyFromUtf8(value));
  }

  static void until(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofMinutes(1))
        .until(condition);
  }

  /** Changes each file's copies of a text, as a bad sector might. It writes no other byte. */
  static void damage(Path folder, String text) throws IOException {
    byte[] rot = "x".repeat(text.length()).getBytes(StandardCharsets.ISO_8859_1);
    LiveFiles.inOnePass(
        () -> {
          for (Path file : LiveFiles.holding(folder, text)) {
            String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
            try (FileChannel out = FileChannel.open(file, StandardOpenOption.WRITE)) {
              for (int at = bytes.indexOf(text);
                  at >= 0;
                  at = bytes.indexOf(text, at + rot.length)) {
                out.write(ByteBuffer.wrap(rot), at);
              }
            }
          }
          return folder;
        });
  }

  static void delete(Path folder) throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Makes {@code to} a copy of a folder. */
  static void copy(Path from, Path to) throws IOException {
    LiveFiles.inOnePass(
        () -> {
          FileTrees.delete(to);
          for (Path path : FileTrees.walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
          }
          return to;
        });
  }
}
