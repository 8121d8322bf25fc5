package dev.cenotaph.simulation.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/**
 * A log with tiny segments is written, trimmed and purged at random, so that its files are reused
 * many times. The power fails at a random sync. Subjects take turns, and each is erased when its
 * turn ends.
 */
class LogReuseTest {
  private static final int LIVES = 400;

  private final World world = new World(1, null);
  private final List<Frame> written = new ArrayList<>();
  private SimDisk disk = SimDisk.writingInAnyOrder();
  private WriteLog log;
  private int synced;
  private int subject;
  private int purgedSubjects;
  private int stepsWithRetiredFiles;

  @Test
  void oldFramesNeverReturnAndPurgedBytesNeverLinger() throws IOException {
    WriteLog.create(folder(), WriteLog.newHistory(0, world.random()), Lineage.NONE, world.random());
    for (int life = 0; life < LIVES; life++) {
      SimLoop loop = start();
      disk.doomAfter(world.random().nextInt(200));
      while (loop.process().alive()) {
        loop.execute(() -> Io.run(this::step));
        world.pass(Duration.ofSeconds(1));
        if (disk.folder(SimPrimary.WRITES).list().stream()
            .anyMatch(name -> name.endsWith(".retired"))) {
          stepsWithRetiredFiles++;
        }
        assertThat(disk.holdsDurably(name(purgedSubjects - 1).getBytes(US_ASCII))).isFalse();
      }
      disk = disk.afterCrash(world);
    }
    assertThat(stepsWithRetiredFiles).isGreaterThan(LIVES);
    assertThat(purgedSubjects).isGreaterThan(LIVES / 2);
  }

  private SimLoop start() throws IOException {
    log = new WriteLog(folder());
    assertThat(log.tailDamage()).isNull();
    assertThat((int) log.durableOffset()).isBetween(synced, written.size());
    synced = (int) log.durableOffset();
    written.subList(synced, written.size()).clear();
    try (LogReader reader = log.readAfter(log.startOffset())) {
      for (Frame frame : reader.read()) {
        ByteString records = written.get((int) frame.after()).records();
        boolean live = records.toString(US_ASCII).contains(name(subject));
        assertThat(frame.records()).isIn(records, live ? records : ByteString.EMPTY);
      }
      assertThat(reader.offset()).isEqualTo(synced);
    }
    SimLoop loop = new SimProcess(world, "copy").loop("log");
    log.prepare(
        new LogEnvironment(
            loop, loop, loop, world.random(), new LogSizes(1024, 1000, 256), nanos -> {}));
    return loop;
  }

  private void step() throws IOException {
    if (world.chance(0.05)) {
      purge();
    } else if (world.chance(0.05)) {
      subject++;
    } else if (synced > 0 && world.chance(0.02)) {
      // This makes the log leave its segment before that is full.
      log.damagedAfter(synced - 1);
      log.closeOffDamage();
    } else {
      writeOrTrim();
    }
  }

  private void writeOrTrim() {
    if (world.chance(0.1)) {
      log.dropThrough(synced - world.random().nextInt(20), 0);
      return;
    }
    do {
      byte[] id = name(subject).getBytes(US_ASCII);
      byte[] value = new byte[world.random().nextInt(100)];
      byte[] put =
          Bytes.concat(
              new byte[] {1, 1, (byte) id.length},
              id,
              new byte[] {1, 1, 'k', (byte) value.length},
              value);
      written.add(new Frame(written.size(), written.size() + 1L, 0, ByteString.copyFrom(put)));
    } while (world.chance(0.3));
    log.append(written.subList(synced, written.size()));
    synced = written.size();
    if (world.chance(0.5)) {
      log.markSynced();
    }
  }

  private void purge() throws IOException {
    String live = name(subject);
    var allOthers =
        new Tombstones() {
          @Override
          public long latest(String id) {
            return id.equals(live) ? 0 : 2;
          }

          @Override
          public long position() {
            return subject;
          }
        };
    var busyMeanwhile =
        new Throttle() {
          @Override
          public void rest() {
            if (world.chance(0.2)) {
              writeOrTrim();
            }
          }

          @Override
          public void pause() {
            throw new CancellationException();
          }
        };
    try {
      log.purge(synced, allOthers, busyMeanwhile);
      purgedSubjects = subject;
    } catch (CancellationException e) {
      // It needs the next segment, which no other loop can prepare while this task runs.
    }
  }

  private static String name(int subject) {
    return "<subject " + subject + ">";
  }

  private LogFolder folder() {
    return new LogFolder(disk, SimPrimary.WRITES, null);
  }
}
