package dev.cenotaph.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each thread is a shell under that thread's name. They share one core, and spin once told to. */
@Timeout(60)
class IdleThreadsTest {
  @TempDir Path folder;
  private final List<Process> shells = new ArrayList<>();
  private double busyShare = 1;
  private final IdleThreads threads = new IdleThreads(() -> busyShare);

  @BeforeAll
  static void needsTheRightToRaiseThreads() {
    assumeTrue(
        CompletableFuture.supplyAsync(IdleThreads::mayRaise, task -> new Thread(task).start())
            .join());
  }

  @AfterEach
  void endShells() {
    threads.close();
    shells.forEach(Process::destroyForcibly);
  }

  @Test
  void onlyBackgroundThreadsAreLoweredAndOnlyUntilItCloses() throws Exception {
    Process flusher = start("rocksdb:high");
    Process log = start("log-7-1", "chrt", "--idle", "0");

    threads.scan(List.of(flusher.pid(), log.pid()));
    for (int tick = 0; tick < 3; tick++) {
      threads.tick();
    }
    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.IDLE);
    assertThat(policyOf(log)).isEqualTo(IdleThreads.ORDINARY);

    threads.close();
    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.ORDINARY);
  }

  @Test
  void anEngineGivesWayToALogThoughThatHasInheritedItsRank() throws Exception {
    Process engine = start("engine");
    Process log = start("log-7-1", "nice", "-n", "10");
    Process other = start("pulse-1-1");
    int ordinary = statOf(other, 19);

    threads.scan(List.of(engine.pid(), log.pid(), other.pid()));

    assertThat(statOf(engine, 19)).isEqualTo(Math.min(19, ordinary + 5));
    assertThat(statOf(log, 19)).isEqualTo(ordinary);
    assertThat(statOf(other, 19)).isEqualTo(ordinary);
  }

  @Test
  void ofABenchOnlyTheLoopsAreRanked() throws Exception {
    Process loop = start("frames-3-1", "nice", "-n", "10");
    Process engine = start("engine");
    int ordinary = statOf(engine, 19);

    ThreadRanks.rankPathOf(loop.toHandle());
    ThreadRanks.rankPathOf(engine.toHandle());

    assertThat(statOf(loop, 19)).isEqualTo(ordinary);
    assertThat(statOf(engine, 19)).isEqualTo(ordinary);
  }

  @Test
  void aStarvedThreadIsRaisedAndLaterLoweredAgain() throws Exception {
    Process flusher = start("rocksdb:high");
    Process hog = start("hog");
    threads.scan(List.of(flusher.pid()));
    threads.tick();
    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.IDLE);

    hog.getOutputStream().close();
    flusher.getOutputStream().close();
    while (policyOf(flusher) == IdleThreads.IDLE) {
      Thread.sleep(IdleThreads.TICK.toMillis());
      threads.tick();
    }

    for (int tick = 0; tick < 19; tick++) {
      threads.tick();
    }
    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.ORDINARY);
    threads.tick();
    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.IDLE);
  }

  @Test
  void whenSeveralStarveAllAreRaisedUntilCoresAreSpare() throws Exception {
    Process asleep = start("C2 CompilerThre");
    List<Process> spinning = new ArrayList<>(List.of(start("hog")));
    for (int i = 0; i < 8; i++) {
      spinning.add(start("rocksdb:low" + i));
    }
    List<Long> pids = shells.stream().map(Process::pid).toList();
    threads.scan(pids);
    threads.tick();
    for (Process shell : spinning) {
      shell.getOutputStream().close();
    }
    while (!threads.isOverloaded()) {
      Thread.sleep(IdleThreads.TICK.toMillis());
      threads.tick();
    }
    for (Process shell : spinning) {
      shell.destroyForcibly().waitFor();
    }

    passTenSeconds(pids);
    assertThat(policyOf(asleep)).isEqualTo(IdleThreads.ORDINARY);
    busyShare = 0.5;
    passTenSeconds(pids);
    assertThat(policyOf(asleep)).isEqualTo(IdleThreads.IDLE);
  }

  private void passTenSeconds(List<Long> pids) {
    for (int tick = 0; tick < 200; tick++) {
      threads.scan(pids);
      threads.tick();
    }
  }

  @Test
  void aThreadThatHasEndedIsForgotten() throws Exception {
    Process ended = start("C2 CompilerThre");
    Process flusher = start("rocksdb:high");
    threads.scan(List.of(ended.pid(), flusher.pid()));
    ended.destroyForcibly().waitFor();

    threads.tick();
    threads.scan(List.of(ended.pid(), flusher.pid()));

    assertThat(policyOf(flusher)).isEqualTo(IdleThreads.IDLE);
  }

  private Process start(String name, String... wrapper) throws Exception {
    Matcher cores =
        Pattern.compile("Cpus_allowed_list:\\s*(\\d+)")
            .matcher(Files.readString(Path.of("/proc/self/status")));
    assertThat(cores.find()).isTrue();
    List<String> command = new ArrayList<>(List.of(wrapper));
    command.addAll(List.of("taskset", "-c", cores.group(1)));
    command.add(Files.createSymbolicLink(folder.resolve(name), Path.of("/bin/bash")).toString());
    command.addAll(List.of("-c", "read line; while :; do :; done"));
    Process shell = new ProcessBuilder(command).start();
    shells.add(shell);
    while (!Files.readString(threadOf(shell).resolve("stat")).contains("(" + name + ") S")) {
      Thread.sleep(5);
    }
    return shell;
  }

  private static int policyOf(Process shell) throws IOException {
    return statOf(shell, 41);
  }

  /** By the field's number in proc(5). */
  private static int statOf(Process shell, int field) throws IOException {
    String stat = Files.readString(threadOf(shell).resolve("stat"));
    return Integer.parseInt(
        Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2)).get(field - 3));
  }

  private static Path threadOf(Process shell) {
    return Path.of("/proc/" + shell.pid() + "/task/" + shell.pid());
  }
}
