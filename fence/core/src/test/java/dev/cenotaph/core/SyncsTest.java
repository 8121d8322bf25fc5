package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SyncsTest {
  private final UncheckedIOException eio = new UncheckedIOException(new IOException("EIO"));

  private final ManualLoop loop = new ManualLoop();
  private final List<UncheckedIOException> failures = new ArrayList<>();
  private final Syncs syncs = new Syncs(loop, failures::add);
  private final List<String> synced = new ArrayList<>();

  /** How to end each sync that has begun aside. */
  private final List<Consumer<UncheckedIOException>> aside = new ArrayList<>();

  private Duration syncTime = Duration.ofMillis(1);
  private boolean endsByItself;
  private boolean hasDescriptors = true;
  private int unstarted;
  private int syncsOnLoop;
  private boolean prefersAside;

  private final Disk.File file =
      Reflection.newProxy(
          Disk.File.class,
          (self, method, arguments) -> {
            if (method.getName().equals("syncAside")) {
              return syncAside();
            }
            if (method.getName().equals("prefersSyncsAside")) {
              return prefersAside;
            }
            syncsOnLoop++;
            loop.spend(syncTime);
            return null;
          });

  @Test
  void aQuickDiskIsSyncedOnTheLoop() {
    write("a");
    write("b");

    assertThat(synced).containsExactly("a", "b");
    assertThat(syncsOnLoop).isEqualTo(2);
    assertThat(aside).isEmpty();
  }

  @Test
  void butNotForAFileThatPrefersSyncsAside() {
    prefersAside = true;

    write("a");

    assertThat(synced).isEmpty();
    assertThat(syncsOnLoop).isZero();
    assertThat(aside).hasSize(1);
  }

  @Test
  void onASlowDiskNoWriteWaitsLongerThanASyncAndAHalf() {
    slowDown();
    endsByItself = true;
    List<Long> waitsMs = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      long since = loop.nanos();
      syncs.write(file, () -> {}, () -> waitsMs.add((loop.nanos() - since) / 1_000_000));
      pass(7);
    }
    pass(200);

    assertThat(waitsMs).hasSize(300).allSatisfy(ms -> assertThat(ms).isBetween(100L, 150L));
    assertThat(aside.size()).isLessThanOrEqualTo(300 * 7 / 50 + 2);
  }

  @Test
  void aHungDiskIsGivenOnlyTwoSyncs() {
    slowDown();
    LongStream.range(0, 100).forEach(i -> writeAndPass("w" + i));

    assertThat(aside).hasSize(2);
    assertThat(synced).isEmpty();
  }

  @Test
  void aSyncCountsOnlyOnceTheEarlierOnesHavePassed() {
    slowDown();
    writeAndPass("a");
    writeAndPass("b");

    end(1, null);
    assertThat(synced).isEmpty();
    end(0, null);
    assertThat(synced).containsExactly("a", "b");
  }

  @Test
  void afterAFailureNoSyncThatWasUnderWayCounts() {
    slowDown();
    writeAndPass("a");
    writeAndPass("b");
    write("c");

    end(1, null);
    end(0, eio);
    pass(100);

    assertThat(failures).containsExactly(eio);
    assertThat(aside).hasSize(2);
    assertThat(synced).isEmpty();
    assertThat(unstarted).isZero();
  }

  @Test
  void finishingSyncsEverythingAtOnceAndRunsEachStepOnce() {
    slowDown();
    write("a");
    write("b");

    syncs.finish();
    assertThat(synced).containsExactly("a", "b");
    end(0, null);
    pass(100);
    syncs.finish();

    assertThat(synced).containsExactly("a", "b");
    assertThat(syncsOnLoop).isEqualTo(2);
    assertThat(unstarted).isZero();
  }

  @Test
  void theLoopTakesTheSyncsBackOnceTheDiskIsQuick() {
    slowDown();
    syncTime = Duration.ofMillis(1);
    pass(600);

    write("a");

    assertThat(synced).containsExactly("a");
  }

  @Test
  void aLackOfDescriptorsOnlyCostsTime() {
    slowDown();
    write("a");
    hasDescriptors = false;

    write("b");

    assertThat(synced).containsExactly("a", "b");
  }

  private void slowDown() {
    syncTime = Duration.ofMillis(100);
    syncs.write(file, () -> {}, () -> {});
  }

  private void write(String name) {
    syncs.write(file, () -> {}, () -> synced.add(name));
  }

  private void writeAndPass(String name) {
    write(name);
    pass(60);
  }

  private void end(int number, UncheckedIOException failure) {
    aside.get(number).accept(failure);
    pass(0);
  }

  private void pass(long millis) {
    loop.pass(Duration.ofMillis(millis));
  }

  private Disk.SyncAside syncAside() {
    if (!hasDescriptors) {
      throw new UncheckedIOException(new IOException("Too many open files"));
    }
    unstarted++;
    return new Disk.SyncAside() {
      @Override
      public void start(Consumer<UncheckedIOException> ended) {
        unstarted--;
        aside.add(ended);
        if (endsByItself) {
          loop.schedule(syncTime, () -> ended.accept(null));
        }
      }

      @Override
      public void cancel() {
        unstarted--;
      }
    };
  }
}
