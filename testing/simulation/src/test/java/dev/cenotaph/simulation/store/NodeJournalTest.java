package dev.cenotaph.simulation.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.JournalFiles;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.log.NodeJournal;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Logs that share a journal, on a disk where a power cut keeps any of the unsynced sectors. */
class NodeJournalTest {
  private static final int LOGS = NodeJournal.FEW_LOGS + 2;
  private static final int LIVES = 300;

  private static final Throttle NEVER_WAITS =
      new Throttle() {
        @Override
        public void rest() {}

        @Override
        public void pause() {
          throw new CancellationException();
        }
      };

  private final World world = new World(1, null);
  private SimDisk disk = SimDisk.writingInAnyOrder();
  private List<Copy> copies;
  private NodeJournal journal;
  private SimLoop loop;
  private boolean allowed = true;
  private long segmentBytes = 1 << 20;
  private long journalBytes = 1 << 20;
  private int syncs;

  @Test
  void powerCutsLoseNoSyncedFrameAndBringBackNoneThatWasCutOrPurged() throws IOException {
    segmentBytes = 2048;
    journalBytes = 4096;
    create(LOGS);
    int replays = 0;

    for (int life = 0; life < LIVES; life++) {
      replays += journalNames().isEmpty() ? 0 : 1;
      start();
      disk.doomAfter(world.random().nextInt(150));
      while (loop.process().alive()) {
        for (int steps = world.random().nextInt(8); steps >= 0; steps--) {
          Copy copy = world.pick(copies);
          loop.execute(() -> Io.run(copy::step));
        }
        world.pass(Duration.ofSeconds(1));
      }
      disk = disk.afterCrash(world);
    }

    assertThat(replays).isGreaterThan(LIVES / 2);
    assertThat(copies).allMatch(copy -> copy.purges > 10 && copy.cuts > 10);
  }

  /** The node keeps passing from few logs to many and back, also while a sync is being gathered. */
  @Test
  void crashesWhileLogsJoinLeaveAndAreCutChangeNoFrame() throws IOException {
    segmentBytes = 8192;
    create(LOGS);
    int crossings = 0;
    for (int life = 0; life < LIVES; life++) {
      start();
      disk.doomAfter(world.random().nextInt(100));
      while (loop.process().alive()) {
        loop.execute(() -> Io.run(this::writeWhileLogsComeAndGo));
        world.pass(Duration.ofSeconds(1));
        crossings +=
            copies.stream().filter(copy -> !copy.left).count() == NodeJournal.FEW_LOGS ? 1 : 0;
      }
      disk = disk.afterCrash(world);
    }
    assertThat(crossings).isGreaterThan(LIVES / 4);
    assertThat(copies.subList(0, 3)).as("the busy logs").allMatch(copy -> copy.cuts > 10);
  }

  private void writeWhileLogsComeAndGo() throws IOException {
    Copy busy = world.pick(copies.subList(0, 3));
    for (int steps = world.random().nextInt(10); steps >= 0; steps--) {
      if (world.chance(0.2)) {
        world.pick(copies.subList(3, LOGS)).leaveOrJoin();
      } else {
        (world.chance(0.8) ? busy : world.pick(copies)).step();
      }
    }
  }

  @Test
  void zerosThatAnEarlierReleaseLeftInTheJournalAreNotWrittenAgain() throws IOException {
    syncsForOneWriteToEach(NodeJournal.FEW_LOGS, 100);
    Copy copy = copies.get(0);
    int zeros = 32 << 10;
    ByteBuffer entry = ByteBuffer.allocate(32 + zeros);
    entry.putInt(copy.shard).putLong(copy.log.id()).putLong(2).putLong(24).putInt(zeros);
    try (var file = new RecordFile(disk.open("0000000000000001.journal"), "journal", 1)) {
      file.appendDurably(entry.array());
    }

    start();

    assertThat(copy.synced).isEqualTo(6);
  }

  @Test
  void aDamagedJournalBringsBackNoFrameThatWasCut() throws IOException {
    syncsForOneWriteToEach(LOGS, 100);
    Copy copy = copies.get(0);
    loop.execute(() -> Io.run(copy::cut));
    world.pass(Duration.ofSeconds(1));

    damageTheJournalsEnd();
    start();

    assertThat(copy.synced).isEqualTo(4);
  }

  /** That is where a segment is released. */
  private void damageTheJournalsEnd() {
    for (String name : journalNames()) {
      try (var records = new RecordFile(disk.open(name), "journal", 1)) {
        if (records.end() > records.start()) {
          disk.open(name).write(ByteBuffer.wrap(new byte[] {7, 7, 7, 7}), records.end() - 12);
        }
      }
    }
  }

  @Test
  void oneSyncServesEveryLog() throws IOException {
    assertThat(syncsForOneWriteToEach(LOGS, 100)).isOne();
  }

  @Test
  void aFewLogsEachSyncByThemselves() throws IOException {
    assertThat(syncsForOneWriteToEach(NodeJournal.FEW_LOGS, 100)).isEqualTo(NodeJournal.FEW_LOGS);
    assertThat(journalNames()).isEmpty();
  }

  @Test
  void soDoAllWhileAnEarlierReleaseMayReturn() throws IOException {
    allowed = false;

    assertThat(syncsForOneWriteToEach(LOGS, 100)).isEqualTo(LOGS);
    assertThat(journalNames()).isEmpty();
  }

  @Test
  void andSoDoThoseWhoseSyncsCarryMuch() throws IOException {
    assertThat(syncsForOneWriteToEach(LOGS, 40_000)).isEqualTo(LOGS);
  }

  @Test
  void aLogThatClosesLeavesNothingInTheJournal() throws IOException {
    syncsForOneWriteToEach(LOGS, 100);
    assertThat(journalHas(copies.get(0).name())).isTrue();

    copies.get(0).log.close();

    assertThat(journalHas(copies.get(0).name())).isFalse();
    copies.forEach(copy -> copy.log.close());
    journal.close();
    assertThat(journalNames()).isEmpty();
  }

  @Test
  void aDamagedRecordLeavesALogThatKnowsOfItsDamage() throws IOException {
    syncsForOneWriteToEach(LOGS, 100);
    Copy hurt = copies.get(0);
    Disk writes = hurt.folder().parent().folder(SimPrimary.WRITES);
    String segment = "0000000000000002.log";
    byte[] first = hurt.written.get(2).records().toByteArray();

    for (Disk.File file : List.of(writes.open(segment), disk.open(journalNames().get(0)))) {
      int at = Bytes.indexOf(file.read(0, (int) file.size()), first);
      file.write(ByteBuffer.allocate(first.length), at);
    }
    replay();

    assertThat(new WriteLog(hurt.folder()).tailDamage()).hasMessageContaining("damaged");
    assertThat(new WriteLog(copies.get(1).folder()).tailDamage()).isNull();
  }

  @Test
  void noWriteCountsAfterOneHasFailed() throws IOException {
    create(LOGS);
    start();
    Disk.File file = journal.of(0).cover(disk.open("segment"), 1, 1);
    List<UncheckedIOException> outcomes = new ArrayList<>();

    for (boolean full : List.of(true, false)) {
      Disk.SyncAside sync = file.syncAside();
      file.append(new byte[10]);
      sync.start(outcomes::add);
      disk.setFull(full);
      assertThatThrownBy(journal.of(0)::forget).hasMessageContaining("No space");
      disk.setFull(false);
    }

    assertThat(outcomes).hasSize(2).doesNotContainNull();
  }

  private int syncsForOneWriteToEach(int logs, int bytes) throws IOException {
    create(logs);
    start();
    disk.delaySyncs(loop, () -> syncs++);

    for (int round = 0; round < 3; round++) {
      syncs = 0;
      loop.execute(() -> copies.forEach(copy -> copy.write(bytes / 100 + 1)));
      world.pass(Duration.ofSeconds(1));
    }

    assertThat(copies).allMatch(copy -> copy.synced == copy.written.size());
    return syncs;
  }

  private void create(int logs) {
    copies = IntStream.range(0, logs).mapToObj(Copy::new).toList();
    for (Copy copy : copies) {
      WriteLog.create(
          copy.folder(), WriteLog.newHistory(0, world.random()), Lineage.NONE, world.random());
    }
  }

  private void replay() throws IOException {
    JournalFiles.replay(
        disk, shard -> Optional.of(disk.folder("shard-" + shard).folder(SimPrimary.WRITES)));
  }

  private void start() throws IOException {
    replay();
    assertThat(journalNames()).isEmpty();
    var process = new SimProcess(world, "node");
    loop = process.loop("log");
    journal =
        new NodeJournal(
            disk,
            new NodeJournal.Setting(
                process.loop("journal"), process.loop("keeper"), () -> allowed, journalBytes));
    for (Copy copy : copies) {
      copy.open();
    }
    world.pass(Duration.ofSeconds(1));
  }

  private List<String> journalNames() {
    return disk.list().stream().filter(JournalFiles::isOne).toList();
  }

  private boolean journalHas(String text) {
    return journalNames().stream()
        .anyMatch(name -> new String(disk.contents(name), US_ASCII).contains(text));
  }

  /** Its subjects take turns, and a purge erases all but the present one. */
  private final class Copy {
    private final int shard;
    private final List<Frame> written = new ArrayList<>();
    private WriteLog log;
    private int synced;
    private int subject;
    private int purgedSubjects;
    private int purges;
    private int cuts;
    private boolean left;

    Copy(int shard) {
      this.shard = shard;
    }

    LogFolder folder() {
      return new LogFolder(disk.folder("shard-" + shard), SimPrimary.WRITES, null);
    }

    void open() throws IOException {
      left = false;
      log = new WriteLog(folder());
      assertThat(log.tailDamage()).isNull();
      assertThat((int) log.durableOffset()).isBetween(synced, written.size());
      synced = (int) log.durableOffset();
      written.subList(synced, written.size()).clear();

      try (LogReader reader = log.readAfter(log.startOffset())) {
        for (Frame frame : reader.read()) {
          ByteString records = written.get((int) frame.after()).records();
          boolean live = records.toString(US_ASCII).contains(name());
          assertThat(frame.records()).isIn(records, live ? records : ByteString.EMPTY);
        }
        assertThat(reader.offset()).isEqualTo(synced);
      }
      checkPurged();

      var sizes = new LogSizes(segmentBytes, 1000, 256);
      log.prepare(
          new LogEnvironment(
              loop, loop, loop, world.random(), sizes, nanos -> {}, journal.of(shard)));
    }

    void leaveOrJoin() throws IOException {
      if (left) {
        open();
      } else {
        log.finishSyncs();
        log.close();
        left = true;
      }
    }

    void step() throws IOException {
      if (left) {
        return;
      }
      if (world.chance(0.03)) {
        purge();
      } else if (world.chance(0.05)) {
        subject++;
      } else if (world.chance(0.03) && synced > log.startOffset() + 2) {
        cut();
      } else if (world.chance(0.05)) {
        log.dropThrough(synced - 20, 0);
      } else if (world.chance(0.2)) {
        log.markSynced();
      } else {
        write(1 + world.random().nextInt(2));
      }
    }

    void write(int frames) {
      int from = written.size();
      byte[] id = name().getBytes(US_ASCII);
      for (int i = 0; i < frames; i++) {
        byte[] value = new byte[50 + world.random().nextInt(50)];
        world.random().nextBytes(value);
        byte[] put =
            Bytes.concat(
                new byte[] {1, 1, (byte) id.length},
                id,
                new byte[] {1, 1, 'k', (byte) value.length},
                value);
        written.add(new Frame(written.size(), written.size() + 1L, 0, ByteString.copyFrom(put)));
      }

      int end = written.size();
      log.append(List.copyOf(written.subList(from, end)), () -> synced = end);
    }

    private void cut() throws IOException {
      log.finishSyncs();
      synced -= 2;
      log.cutBack(1, synced);
      written.subList(synced, written.size()).clear();
      cuts++;
    }

    private void purge() throws IOException {
      String live = name();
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
      if (synced < written.size()) {
        return;
      }

      try {
        log.purge(synced, allOthers, NEVER_WAITS);
        purgedSubjects = subject;
        purges++;
        checkPurged();
      } catch (CancellationException e) {
        // It needs the next segment, which no other loop can prepare while this task runs.
      }
    }

    private void checkPurged() {
      assertThat(disk.holdsDurably(name(purgedSubjects - 1).getBytes(US_ASCII))).isFalse();
    }

    String name() {
      return name(subject);
    }

    private String name(int number) {
      return "<subject " + number + " of " + shard + ">";
    }
  }
}
