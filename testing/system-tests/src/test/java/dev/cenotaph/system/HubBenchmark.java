package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures three hubs with many services. It is no test, so it runs only by name:
 *
 * <pre>mvn -Dquick -pl testing/system-tests -am package -Dtest=HubBenchmark \
 *   -Dsurefire.failIfNoSpecifiedTests=false -Dservices=400 -Dtombstones=20000</pre>
 *
 * <p>The figures are in {@code target/surefire-reports/*HubBenchmark-output.txt}.
 */
class HubBenchmark {
  private static final int SERVICES = Integer.getInteger("services", 400);
  private static final int TOMBSTONES = Integer.getInteger("tombstones", 0);
  private static final int ERASURES = Integer.getInteger("erasures", 300);
  private static final Duration BETWEEN_ERASURES = Duration.ofMillis(200);
  private static final int GATE_CALLERS = 16;
  private static final int GATE_CALLS_EACH = 250;
  private static final int GATE_BATCH = 500;
  private static final int SINGLE_CALLS = 1000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private ServiceStage stage;

  @Test
  void measure(@TempDir Path dir) throws IOException {
    try (ServiceStage started = new ServiceStage(dir, 3)) {
      stage = started;
      for (int first = 0; first < TOMBSTONES; first += Limits.SUBJECTS_PER_CALL) {
        List<String> subjects =
            IntStream.range(first, first + Limits.SUBJECTS_PER_CALL)
                .mapToObj(i -> "old-" + i)
                .toList();
        stage
            .cluster
            .operate("POST", "/v1/erasures/batch", Map.of("subjects", subjects))
            .expect(202);
      }
      Stopwatch joining = Stopwatch.createStarted();
      for (int i = 0; i < SERVICES; i++) {
        stage.join("s" + i);
      }
      phase("erasures while joining", () -> erase("early"));
      phase("one write a call while joining", this::askGateSingly);
      phase("joins", () -> awaitJoins(joining));
      phase("erasures", () -> erase("customer"));
      phase(
          "idle",
          () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            return "";
          });
      Run.of(dir, List.of("taskset", "-a", "-p", "-c", "0-3", Long.toString(pid("hub-0"))))
          .expect(0);
      phase("gate warm-up", this::askGate);
      phase("gate on 4 cores", this::askGate);
      phase("gate, one write a call", this::askGateSingly);
      stage.cluster.node("hub-2").kill();
      phase("hub-2 killed", () -> erase("later"));
    } finally {
      threads.shutdownNow();
    }
  }

  private String awaitJoins(Stopwatch joining) {
    while (stage.cluster.look("/v1/erasures/counts").json().get("partial").asLong() > 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
    return "ended after " + joining.elapsed().toSeconds() + " s";
  }

  private String erase(String stem) {
    List<CompletableFuture<Long>> times = new ArrayList<>();
    try (CenotaphClient client = stage.cluster.client(stage.cluster.tokens.operator())) {
      for (int i = 0; i < ERASURES; i++) {
        String subject = stem + i;
        // One service in twenty has a row of each customer.
        IntStream.range(0, SERVICES / 20)
            .forEach(
                n ->
                    stage
                        .service("s" + Math.floorMod(subject.hashCode() + 20 * n, SERVICES))
                        .plant(subject, 1));
        Stopwatch watch = Stopwatch.createStarted();
        times.add(
            client
                .authority()
                .erase(subject)
                .thenCompose(erased -> client.authority().awaitComplete(erased.getErasureId()))
                .thenApply(done -> watch.elapsed().toMillis()));
        Uninterruptibles.sleepUninterruptibly(BETWEEN_ERASURES);
      }
      long[] sorted = times.stream().mapToLong(CompletableFuture::join).sorted().toArray();
      for (int n = 0; n < SERVICES; n++) {
        MemoryService service = stage.service("s" + n);
        assertThat(IntStream.range(0, ERASURES)).allMatch(i -> service.rows(stem + i).isEmpty());
      }
      return "complete p50 "
          + sorted[sorted.length / 2]
          + " ms, p99 "
          + sorted[sorted.length * 99 / 100]
          + " ms";
    }
  }

  private String askGate() {
    List<CompletableFuture<Void>> callers = new ArrayList<>();
    for (int caller = 0; caller < GATE_CALLERS; caller++) {
      String store = "s" + caller % SERVICES;
      Object batch =
          Map.of(
              "writes",
              IntStream.range(0, GATE_BATCH)
                  .mapToObj(i -> Map.of("subject", store + "-live-" + i, "generation", 1))
                  .toList());
      callers.add(
          CompletableFuture.runAsync(
              () ->
                  IntStream.range(0, GATE_CALLS_EACH)
                      .forEach(
                          i ->
                              assertThat(stage.gate("hub-0", store, batch).expect(200).body())
                                  .doesNotContain("false")),
              threads));
    }
    callers.forEach(CompletableFuture::join);
    return GATE_CALLERS * GATE_CALLS_EACH * GATE_BATCH + " writes through hub-0";
  }

  private String askGateSingly() {
    long[] micros = new long[SINGLE_CALLS];
    for (int i = 0; i < micros.length; i++) {
      Stopwatch watch = Stopwatch.createStarted();
      assertThat(stage.verdict("hub-0", "s0", "single-" + i, 1)).isEqualTo("accepted");
      micros[i] = watch.elapsed(TimeUnit.MICROSECONDS);
    }
    Arrays.sort(micros);
    return "p50 "
        + micros[micros.length / 2]
        + " us, p99 "
        + micros[micros.length * 99 / 100]
        + " us";
  }

  private void phase(String name, Supplier<String> work) throws IOException {
    List<String> nodes = List.of("authority-0", "authority-1", "authority-2", "hub-0", "hub-1");
    Map<String, Duration> before = Maps.toMap(nodes, this::cpu);
    Stopwatch watch = Stopwatch.createStarted();
    String result = work.get();
    System.out.println(
        name
            + ", "
            + watch.elapsed().toMillis()
            + " ms, load "
            + Files.readString(Path.of("/proc/loadavg")).strip()
            + ": "
            + result);
    for (String node : nodes) {
      List<String> status =
          Files.readAllLines(Path.of("/proc/" + pid(node) + "/status")).stream()
              .filter(line -> line.matches("(VmHWM|Threads).*"))
              .map(line -> line.replaceAll("\\s+", " "))
              .toList();
      System.out.println(
          "  " + node + ": " + cpu(node).minus(before.get(node)).toMillis() + " CPU ms, " + status);
    }
  }

  private long pid(String node) {
    return stage.cluster.node(node).pid().orElseThrow();
  }

  private Duration cpu(String node) {
    return ProcessHandle.of(pid(node)).orElseThrow().info().totalCpuDuration().orElseThrow();
  }
}
