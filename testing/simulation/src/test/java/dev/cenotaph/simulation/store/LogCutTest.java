package dev.cenotaph.simulation.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A follower's log has two epochs of two frames each when its end is cut off or torn. */
class LogCutTest {
  /** A put of an empty value, one offset on, to key "k" of subject "s" at generation 1. */
  private static final ByteString RECORD =
      ByteString.copyFrom(new byte[] {1, 1, 1, 's', 1, 1, 'k', 0});

  private static final Tombstones ALL_ERASED =
      new Tombstones() {
        @Override
        public long latest(String subject) {
          return 2;
        }

        @Override
        public long position() {
          return 1;
        }
      };

  private final World world = new World(1, null);
  private SimDisk disk;
  private SimLoop loop;
  private WriteLog log;

  @Test
  void aPowerCutAtAnySyncLeavesEachFrameInItsOwnEpoch() throws IOException {
    int syncs = 0;
    do {
      fill();
      Lineage before = log.lineage();
      disk.doomAfter(syncs++);
      loop.execute(() -> Io.run(() -> log.cutBack(2, 2)));
      world.pass(Duration.ofSeconds(1));
      for (int draw = 0; draw < 20; draw++) {
        var left = new WriteLog(folderOn(disk.afterCrash(world)));
        long end = left.durableOffset();
        assertThat(left.tailDamage()).isNull();
        assertThat(end).isBetween(2L, 4L);
        assertThat(left.lineage().writerOf(end)).isEqualTo(before.writerOf(end));
      }
    } while (!loop.process().alive());
    assertThat(syncs).isGreaterThan(3);
  }

  @Test
  void aPurgeDoesNotBringBackFramesThatWereCutWhileItCopiedThem() throws IOException {
    fill();
    Throttle cutAfterTheLastFrame =
        new Throttle() {
          private int copied;

          @Override
          public void wrote(long bytes) {
            if (++copied == 4) {
              Io.run(() -> log.cutBack(2, 2));
            }
          }

          @Override
          public void rest() {}
        };
    assertThatIOException().isThrownBy(() -> log.purge(2, ALL_ERASED, cutAfterTheLastFrame));
    assertThat(new WriteLog(folderOn(disk)).durableOffset()).isEqualTo(2);
  }

  @Test
  void framesThatWereTornInOneSyncAreNoDamage() throws IOException {
    for (int draw = 0; draw < 200; draw++) {
      fill();
      disk.doomAfter(0);
      List<Frame> frames =
          LongStream.range(4, 8).mapToObj(after -> new Frame(after, after + 1, 0, RECORD)).toList();
      loop.execute(() -> log.append(frames));
      world.pass(Duration.ofSeconds(1));
      var left = new WriteLog(folderOn(disk.afterCrash(world)));
      assertThat(left.tailDamage()).isNull();
      assertThat(left.durableOffset()).isBetween(4L, 8L);
    }
  }

  /** The frames fill several segments. */
  @Test
  void norAreThoseOfSlowSyncsThatOverlapAndNoneThatWasSyncedIsLost() throws IOException {
    fill();
    Duration slow = Duration.ofMillis(40);
    disk.delaySyncs(loop, () -> loop.block(slow));
    loop.execute(() -> log.append(List.of(new Frame(4, 5, 0, RECORD))));
    world.pass(Duration.ofMillis(100));
    disk.delaySyncs(loop, () -> {});
    disk.syncAsideOn(sync -> loop.schedule(slow, sync));

    long mostUnsynced = 0;
    for (long after = 5; after < 300; after++) {
      Frame frame = new Frame(after, after + 1, 0, RECORD);
      loop.execute(() -> log.append(List.of(frame), () -> {}));
      world.pass(Duration.ofMillis(1));
      mostUnsynced = Math.max(mostUnsynced, log.writtenOffset() - log.durableOffset());
      var left = new WriteLog(folderOn(disk.afterCrash(world)));
      assertThat(left.tailDamage()).isNull();
      assertThat(left.durableOffset()).isBetween(log.durableOffset(), log.writtenOffset());
      try (LogReader whole = left.readAfter(0)) {
        while (whole.offset() < left.durableOffset()) {
          assertThat(whole.read()).isNotEmpty();
        }
      }
    }
    assertThat(mostUnsynced).isGreaterThan(10);
  }

  private void fill() throws IOException {
    disk = SimDisk.writingInAnyOrder();
    loop = new SimProcess(world, "follower").loop("log");
    WriteLog.create(
        folderOn(disk), WriteLog.newHistory(0, world.random()), Lineage.NONE, world.random());
    log = new WriteLog(folderOn(disk));
    log.prepare(
        new LogEnvironment(
            loop, loop, loop, world.random(), new LogSizes(4096, 1000, 256), nanos -> {}));
    for (long after = 0; after < 4; after += 2) {
      log.enter(new Lineage.Span(world.nextId(), after, Long.MAX_VALUE, after + 1));
      log.append(
          List.of(
              new Frame(after, after + 1, 0, RECORD), new Frame(after + 1, after + 2, 0, RECORD)));
    }
    world.pass(Duration.ofSeconds(1));
  }

  private static LogFolder folderOn(SimDisk disk) {
    return new LogFolder(disk, SimPrimary.WRITES, null);
  }
}
