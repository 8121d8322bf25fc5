package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.Jvm;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Row;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes with little memory and few files, under callers that ask for too much. All the while, a
 * bystander with the same tokens writes, reads and erases, and must never fail.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OverloadTest {
  private static final int MIB = 1 << 20;
  private static final int FILES = 1024;
  private static final List<String> LITTLE_MEMORY =
      List.of("-Xmx256m", "-Xms256m", "-Xmn48m", "-XX:MaxDirectMemorySize=256m");
  private static final String AUTHORITY = "authority-0";
  private static final Duration FILL_PATIENCE = Duration.ofMinutes(3);

  private final AtomicInteger rounds = new AtomicInteger();
  private TestCluster cluster;
  private Closer crowd;
  private CompletableFuture<Void> bystander;
  private volatile boolean over;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
            new StoreSpec("files", StoreKind.BLOB, 1, null),
            new StoreSpec("jobs", StoreKind.QUEUE, 1, null));
    cluster = new TestCluster(dir, new Topology(3, stores));
    LocalCluster.running(cluster.layout, this::capped).up();
    try (CenotaphClient client = cluster.client(cluster.tokens.writer())) {
      fill(client.store("ledger"), 1000, 4096);
      fill(client.store("files"), 1, 16 * MIB);
      fill(client.store("jobs"), 300, MIB);
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void startBystander() {
    crowd = Closer.create();
    over = false;
    bystander =
        CompletableFuture.runAsync(
            () -> {
              while (!over) {
                useEverything();
              }
            },
            task -> new Thread(task, "bystander").start());
  }

  @AfterEach
  void theBystanderNeverFailed() throws IOException {
    try {
      useEverything();
    } finally {
      over = true;
      crowd.close();
      bystander.join();
    }
    assertThat(cluster.processes.nodes()).allMatch(LocalNode::isRunning);
  }

  @Test
  void aThousandFullPagesAtOnce() {
    StoreClient ledger = store("ledger");
    assertServedOrTurnedAway(1000, () -> ledger.list("big", "", 1000));
  }

  @Test
  void thousandsOfSmallReadsAtOnceAreAllServed() {
    StoreClient ledger = store("ledger");
    assertThat(outcomes(5000, () -> ledger.get("big", "k1"))).containsOnlyKeys(Status.Code.OK);
  }

  @Test
  void everyLargeJobIsHandedOutOnceHoweverManyAsk() {
    StoreClient jobs = store("jobs");
    List<Row> taken = new ArrayList<>();
    long giveUpAt = System.nanoTime() + Duration.ofMinutes(10).toNanos();
    while (taken.size() < 300) {
      assertThat(giveUpAt - System.nanoTime()).as("time left to find every job").isPositive();
      Stream.generate(
              () ->
                  jobs.take(0, 1000, Duration.ofHours(1), Duration.ZERO)
                      .thenApply(
                          rows ->
                              rows.stream()
                                  .map(row -> row.toBuilder().clearValue().build())
                                  .toList())
                      .exceptionally(
                          failure -> {
                            assertThat(code(failure)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
                            return List.of();
                          }))
          .limit(500)
          .toList()
          .forEach(take -> taken.addAll(take.join()));
    }
    assertThat(taken).hasSize(300).allMatch(job -> job.getDeliveries() == 1);
  }

  @Test
  void batchesOfAMillionIds() {
    String body = "{\"subjects\":[" + "\"a\",".repeat(1_000_000) + "\"a\"]}";
    var calls =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () ->
                            cluster.send(
                                AUTHORITY,
                                cluster.tokens.operator(),
                                "POST",
                                "/v1/erasures/batch",
                                body),
                        task -> new Thread(task).start()))
            .limit(64)
            .toList();
    assertThat(calls).map(call -> call.join().status()).contains(400).isSubsetOf(400, 429, 0);
  }

  @Test
  void moreIdleConnectionsThanFilesOnEveryPort() throws IOException {
    for (String name : List.of("ledger-0", AUTHORITY)) {
      NodeSpec node = cluster.layout.spec(name);
      List<String> ports = new ArrayList<>(node.raft());
      ports.addAll(List.of(http(name), node.rpc(), node.frames()));
      for (String port : ports) {
        try (Closer idle = Closer.create()) {
          for (int i = 0; i < FILES + 100; i++) {
            idle.register(connect(port));
          }
          useEverything();
        }
      }
    }
  }

  @Test
  void slowBodies() throws IOException {
    String put = "PUT " + path("slow") + "/rows/k";
    hang("ledger-0", cluster.tokens.writer(), put, 100);
    hang("files-0", cluster.tokens.writer(), put, 16 * MIB);
    hang(AUTHORITY, cluster.tokens.operator(), "POST /v1/erasures/batch", MIB);
  }

  @Test
  void callersThatNeverRead() throws IOException {
    hang("ledger-0", cluster.tokens.writer(), "GET " + path("big") + "/rows", 0);
    hang("files-0", cluster.tokens.writer(), "GET " + path("big") + "/rows/k0", 0);
    hang(AUTHORITY, cluster.tokens.operator(), "GET " + path("big") + "/export", 0);
  }

  private void useEverything() {
    String subject = "bystander-" + rounds.incrementAndGet();
    for (String node : List.of("ledger-0", "files-0")) {
      cluster.send(node, "", "GET", "/readyz", "").expect(200);
      cluster.put(node, subject, 1, "k").expect(200);
      cluster.send(node, cluster.tokens.writer(), "GET", path(subject) + "/rows/k", "").expect(200);
    }
    cluster.send(AUTHORITY, "", "GET", "/readyz", "").expect(200);
    String erase = "{\"subject\": \"" + subject + "\"}";
    cluster.awaitComplete(
        cluster
            .send(AUTHORITY, cluster.tokens.operator(), "POST", "/v1/erasures", erase)
            .expect(202)
            .text("id"));
  }

  /** Starts more calls than the node has threads, and neither sends a body nor reads an answer. */
  private void hang(String node, String token, String call, int bodyBytes) throws IOException {
    String head =
        "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nCenotaph-Generation: 1\r\nContent-Length: %s\r\n\r\n"
            .formatted(call, token, bodyBytes);
    for (int i = 0; i < 300; i++) {
      crowd.register(connect(http(node))).getOutputStream().write(head.getBytes(US_ASCII));
    }
    useEverything();
  }

  private static void assertServedOrTurnedAway(int calls, Supplier<CompletableFuture<?>> call) {
    assertThat(outcomes(calls, call).keySet())
        .contains(Status.Code.OK)
        .isSubsetOf(Status.Code.OK, Status.Code.RESOURCE_EXHAUSTED);
  }

  private static Map<Status.Code, Long> outcomes(int calls, Supplier<CompletableFuture<?>> call) {
    return Stream.generate(() -> call.get().handle((answer, failure) -> code(failure)))
        .limit(calls)
        .toList()
        .stream()
        .collect(groupingBy(CompletableFuture::join, counting()));
  }

  private static Status.Code code(Throwable failure) {
    return failure == null ? Status.Code.OK : Status.fromThrowable(failure).getCode();
  }

  private StoreClient store(String name) {
    CenotaphClient client = cluster.client(cluster.tokens.writer());
    crowd.register(client::close);
    return client.store(name);
  }

  private String http(String node) {
    return URI.create(cluster.layout.spec(node).http()).getAuthority();
  }

  private static Socket connect(String address) throws IOException {
    HostAndPort to = HostAndPort.fromString(address);
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(to.getHost(), to.getPort()));
    return socket;
  }

  /** An engine that falls behind turns writes away, and an app then sends them again. */
  private static void fill(StoreClient store, int rows, int bytes) throws InterruptedException {
    ByteString value = ByteString.copyFrom(new byte[bytes]);
    String subject = store.name().equals("jobs") ? "queued" : "big";
    List<Write> left =
        IntStream.range(0, rows).mapToObj(i -> Write.put(subject, 1, "k" + i, value)).toList();
    long giveUpAt = System.nanoTime() + FILL_PATIENCE.toNanos();
    while (!left.isEmpty()) {
      assertThat(giveUpAt - System.nanoTime())
          .withFailMessage("%s still turns away %d writes", store.name(), left.size())
          .isPositive();
      var sent = new IdentityHashMap<Write, CompletableFuture<Outcome>>();
      for (Write write : left) {
        sent.put(write, store.write(write));
      }
      assertThat(sent.values())
          .map(outcome -> outcome.get(giveUpAt - System.nanoTime(), NANOSECONDS))
          .hasOnlyElementsOfTypes(Outcome.Accepted.class, Outcome.Overloaded.class);
      left = left.stream().filter(write -> sent.get(write).join().retryable()).toList();
    }
  }

  private List<String> capped(String node) {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "ulimit -n " + FILES + " && exec \"$@\"", "sh"));
    command.addAll(Jvm.command(cluster.layout, node, LITTLE_MEMORY));
    return command;
  }
}
