package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HubFaultsTest {
  @TempDir Path dir;

  /** Customers whose writes race their erasures. It notes every broken promise that it sees. */
  private static final class Race {
    final Queue<String> violations = new ConcurrentLinkedQueue<>();
    final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    final Multiset<String> refusals = ConcurrentHashMultiset.create();
    final AtomicInteger stoppedByGuard = new AtomicInteger();
    final AtomicInteger bystanderRows = new AtomicInteger();
    final AtomicInteger next = new AtomicInteger();
    final ServiceStage stage;
    volatile boolean over;

    Race(ServiceStage stage) {
      this.stage = stage;
    }

    void write(String store, long seed) {
      Random random = new Random(seed);
      MemoryService service = stage.service(store);
      while (!over) {
        boolean bystander = store.equals("steady") && random.nextInt(5) == 0;
        String subject =
            bystander ? "bystander" : "s" + Math.max(0, next.get() + random.nextInt(3) - 1);
        String hub = stage.hubs.get(random.nextInt(stage.hubs.size()));
        boolean erased = acknowledged.contains(subject);
        TestCluster.Answer answer =
            stage.gate(
                hub,
                store,
                Map.of(
                    "writes",
                    List.of(Map.of("subject", subject, "generation", 1)),
                    "reads",
                    List.of(subject)));
        if (answer.status() != 200) {
          continue;
        }
        boolean accepted = answer.json().at("/writes/0/accepted").asBoolean();
        if (erased && (accepted || !answer.json().at("/reads/0/erased").asBoolean())) {
          violations.add(hub + " let in " + subject + " after its erasure was acknowledged");
        }
        if (!accepted) {
          refusals.add(subject);
          continue;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(150)));
        Duration open = Duration.ofMillis(random.nextInt(30));
        if (!service.write(subject, 1, () -> Uninterruptibles.sleepUninterruptibly(open))) {
          stoppedByGuard.incrementAndGet();
        } else if (bystander) {
          bystanderRows.incrementAndGet();
        }
      }
    }

    void erase(int count) {
      for (int i = 0; i < count; i++) {
        String subject = "s" + next.get();
        String id = stage.cluster.erase(subject);
        acknowledged.add(subject);
        next.incrementAndGet();
        stage.cluster.awaitComplete(id);
        if (!stage.service("steady").rows(subject).isEmpty()) {
          violations.add(subject + " has rows, though its erasure is complete");
        }
      }
    }
  }

  @Test
  void killedHubsAndRestoredServicesBreakNoPromiseUnderRacingWriters() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (ServiceStage stage = new ServiceStage(dir, 3)) {
      MemoryService steady = stage.join("steady");
      MemoryService restored = stage.join("restored");
      Race race = new Race(stage);
      List<Future<?>> writers = new ArrayList<>();
      for (int seed = 0; seed < 12; seed++) {
        long own = seed;
        writers.add(threads.submit(() -> race.write(own % 2 == 0 ? "steady" : "restored", own)));
      }
      try {
        for (int round = 0; round < 4; round++) {
          race.erase(5);
          soon().until(() -> !restored.rows("s" + race.next.get()).isEmpty());
          MemoryService.Backup backup = restored.backup();
          race.erase(5);
          String store = round < 2 ? "steady" : "restored";
          String hub = soon().until(() -> stage.sweepersOf(store), hubs -> hubs.size() == 1).get(0);
          LocalNode victim = stage.cluster.node(hub);
          if (round % 2 == 0) {
            victim.kill();
          } else {
            victim.pause();
          }
          restored.restore(backup);
          race.erase(5);
          victim.resume();
          stage.cluster.restart(hub);
        }
      } finally {
        race.over = true;
      }
      for (Future<?> writer : writers) {
        writer.get();
      }

      soon()
          .until(
              () ->
                  race.acknowledged.stream().allMatch(subject -> restored.rows(subject).isEmpty()));
      assertThat(race.violations).isEmpty();
      assertThat(race.acknowledged).allMatch(subject -> steady.rows(subject).isEmpty());
      assertThat(race.stoppedByGuard).hasPositiveValue();
      assertThat(steady.rows("bystander")).hasSize(race.bystanderRows.get());
      soon()
          .untilAsserted(
              () ->
                  assertThat(race.refusals.entrySet())
                      .isNotEmpty()
                      .allMatch(
                          refused ->
                              auditedRefusals(stage, refused.getElement()) >= refused.getCount()));
    } finally {
      threads.shutdownNow();
    }
  }

  private static long auditedRefusals(ServiceStage stage, String subject) {
    long events = 0;
    String cursor = "";
    do {
      TestCluster.Answer page =
          stage.cluster.look("/v1/audit?type=write_refused&subject=" + subject + cursor);
      events += page.items().size();
      cursor =
          page.json().hasNonNull("next") ? "&cursor=" + TestCluster.encode(page.text("next")) : "";
    } while (!cursor.isEmpty());
    return events;
  }

  @Test
  void nineThousandErasuresWaitForAFailingServiceAndDoNotFloodIt() throws IOException {
    try (ServiceStage stage = new ServiceStage(dir, 1)) {
      MemoryService crm = stage.join("crm");
      stage.cluster.awaitComplete(stage.cluster.erase("first"));
      List<String> subjects = IntStream.range(0, 9000).mapToObj(i -> "s" + i).toList();
      subjects.forEach(subject -> crm.plant(subject, 1));
      crm.tampering =
          (path, honest) -> path.equals("/erase") ? new MemoryService.Reply(500, "") : honest.get();
      long calls = crm.calls.get();
      Stopwatch failing = Stopwatch.createStarted();
      stage.cluster.operate("POST", "/v1/erasures/batch", Map.of("subjects", subjects)).expect(202);
      stage.awaitError(stage.cluster.erase("s0"), "crm", "answered 500");
      // Each second allows a poll, and five calls with a look at the mark before each.
      assertThat(crm.calls.get() - calls).isLessThan(100 + 12 * failing.elapsed().toSeconds());

      crm.tampering = (path, honest) -> honest.get();
      soon().until(() -> subjects.stream().allMatch(subject -> crm.rows(subject).isEmpty()));
      stage.cluster.awaitComplete(stage.cluster.erase("s0"));
      assertThat(crm.largestBatch).hasValueLessThanOrEqualTo(512);
    }
  }

  @Test
  void anAuthorityThatLostEveryDiskLearnsOfTheServicesFromTheHubs() throws IOException {
    try (ServiceStage stage = new ServiceStage(dir, 2)) {
      TestCluster cluster = stage.cluster;
      MemoryService crm = stage.join("crm");
      crm.plant("bo", 1);
      cluster.awaitComplete(cluster.erase("ann"));
      cluster.awaitComplete(cluster.erase("back"));
      stage.reopen("back");
      MemoryService legacy = stage.service("legacy");
      legacy.plant("back", 3);
      stage.add(0, "legacy", stage.url("legacy"), "--level", "counted");
      stage.command(9, "erase", "cy", "--yes", "--wait");
      cluster.processes.stop("hub-0");
      cluster.processes.stop("hub-1");
      for (String node : RecoveryFixture.AUTHORITY) {
        cluster.wipe(node);
      }
      recoverBeside(stage, "authority-1", "authority-2", "hub-0", "hub-1");

      stage.command(9, "erase", "cy", "--yes", "--wait");
      soon().until(() -> cluster.look("/v1/erasures?state=settled").items().size() == 3);
      assertThat(legacy.rows("back")).hasSize(1);
      stage.command(0, "store", "level", "legacy", "fenced", "--yes");

      assertThat(cluster.awaitComplete(cluster.erase("bo")).get("stores").has("crm")).isTrue();
      assertThat(crm.rows("bo")).isEmpty();
      soon()
          .untilAsserted(
              () -> assertThat(stage.verdict("hub-1", "crm", "ann", 1)).isEqualTo("erased"));
      cluster.awaitComplete(cluster.erase("ann"));

      // This time the disks know the services, which have no nodes.
      for (String node : RecoveryFixture.AUTHORITY) {
        cluster.node(node).kill();
      }
      recoverBeside(stage, "authority-1", "authority-2");
      assertThat(cluster.awaitComplete(cluster.erase("di")).get("stores").has("crm")).isTrue();
    }
  }

  private static void recoverBeside(ServiceStage stage, String... stopped) throws IOException {
    for (String node : stopped) {
      stage.cluster.node(node).start();
      soon().until(() -> stage.cluster.send(node, "", "GET", "/readyz", "").status() != 0);
    }
    stage.command(0, "recover", "authority-0", "--yes");
    String any = stage.cluster.look("/v1/erasures").items().get(0).get("id").asText();
    assertThat(stage.command(4, "delete-newer-rows", any, "--reason", "Too soon", "--yes"))
        .contains("confirmed the holds");
    stage.command(0, "hold", "confirm", "--yes");
  }
}
