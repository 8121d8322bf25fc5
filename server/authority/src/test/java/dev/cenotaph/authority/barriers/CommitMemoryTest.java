package dev.cenotaph.authority.barriers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.MemoryCluster;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitMemoryTest extends AuthorityFixture {
  @Test
  void theNextIncarnationHearsOfTheFurthestCommit() {
    Incarnation first = incarnation("ledger-0", start("ledger-0", 1, 0).getIncarnation());
    ask(from(first).setCommitted(at(5)));
    ask(from(first).setCommitted(at(7)));
    ask(from(first).setCommitted(at(6)));

    Incarnation next =
        incarnation("ledger-0", start("ledger-0", 2, first.getNumber()).getIncarnation());

    for (int sending = 0; sending < 2; sending++) {
      assertThat(ask(from(next).setCommitted(at(4))).getCommittedBefore()).isEqualTo(at(7));
    }
  }

  @Test
  void aMarkOutlastsLaterStartsUntilItsLossIsReported() {
    long number = start("ledger-0", 1, 0).getIncarnation();
    for (int epoch = 1; epoch <= 3; epoch++) {
      ask(from(incarnation("ledger-0", number)).setCommitted(in(epoch, 7)));
      number = start("ledger-0", epoch + 1, number).getIncarnation();
    }
    Incarnation last = incarnation("ledger-0", number);

    assertThat(ask(from(last)).getCommitsHeardList()).containsExactly(in(1, 7), in(2, 7), in(3, 7));
    assertThat(ask(from(last).addReportedLost(in(1, 7))).getCommitsHeardList())
        .containsExactly(in(2, 7), in(3, 7));
  }

  @Test
  void aMergeKeepsTheFurthestMarkOfEachEpochThroughARestart(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("ledger-0", 2);
    CommitMemory other = new CommitMemory();
    other.note(copy, in(1, 7));
    other.note(copy, in(2, 3));

    afterRestart(
        dir,
        memory -> {
          memory.note(copy, in(2, 5));
          memory.merge(other.all());
          Awaitility.await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> memory.hasSynced(other.all()));
        });

    afterRestart(
        dir, memory -> assertThat(memory.ofShard(copy)).containsExactly(in(1, 7), in(2, 5)));
  }

  @Test
  void aMergeRevivesNoLossThatIsOnRecord(@TempDir Path dir) throws IOException {
    Incarnation reporter = incarnation("ledger-0", 2);
    CommitMemory absent = new CommitMemory();
    absent.note(ofShard("ledger-1", 0), in(1, 7));
    afterRestart(
        dir, memory -> memory.forget(reporter.toBuilder().setShard(0).build(), List.of(in(1, 7))));

    afterRestart(
        dir,
        memory -> {
          memory.merge(absent.all());
          assertThat(memory.ofShard(reporter)).isEmpty();
          absent.merge(memory.all());
        });

    assertThat(absent.ofShard(reporter)).isEmpty();
  }

  /** A recovered authority gives an incarnation's number again. */
  @Test
  void aLowerMarkUnderTheSameNumberInALaterEraIsKeptBesideTheOther() {
    CommitMemory memory = new CommitMemory();
    Incarnation before = incarnation("ledger-0", 2);
    Incarnation after = before.toBuilder().setEra(1).build();
    memory.note(before, in(1, 7));
    memory.note(after, in(2, 6));

    assertThat(memory.ofShard(after)).containsExactly(in(1, 7), in(2, 6));
  }

  @Test
  void aCopyHearsOfTheOtherCopiesOfItsShardAlone() {
    CommitMemory memory = new CommitMemory();
    memory.note(ofShard("ledger-0", 0), in(1, 7));
    memory.note(ofShard("ledger-0", 1), in(2, 7));
    memory.note(ofShard("search-0", 0), in(3, 7));

    assertThat(memory.ofShard(ofShard("ledger-2", 0))).containsExactly(in(1, 7));
  }

  @Test
  void theNewestEpochsOfTheLongestNameFitASector(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("s".repeat(128) + "-1000", Long.MAX_VALUE);
    List<LogMark> marks =
        LongStream.rangeClosed(1, 20)
            .mapToObj(
                id ->
                    in(id, Long.MAX_VALUE - 1).toBuilder()
                        .setEpoch(-1)
                        .setWritten(Long.MAX_VALUE)
                        .build())
            .toList();
    afterRestart(dir, memory -> marks.forEach(mark -> memory.note(copy, mark)));

    afterRestart(
        dir,
        memory ->
            assertThat(memory.ofShard(copy))
                .isEqualTo(marks.subList(20 - CommitMemory.EPOCHS_KEPT, 20)));
  }

  private Incarnation ofShard(String node, int shard) {
    return incarnation(node, 1).toBuilder().setShard(shard).build();
  }

  /** Its answer counts toward the majority that a confirmation waits for. */
  @Test
  void aMemberThatHasYetToApplyTheCopysStartNotesItToo(@TempDir Path dir) {
    cluster.close();
    cluster = new MemoryCluster(MAP, 3, loop, dir);
    participants = node(0).participants();
    cluster.open("search-0");
    ask(from(incarnation("ledger-0", 1)).setCommitted(at(7)));

    long first = start("ledger-0", 1, 0).getIncarnation();
    Incarnation next = incarnation("ledger-0", start("ledger-0", 2, first).getIncarnation());

    assertThat(ask(from(next)).getCommittedBefore()).isEqualTo(at(7));
  }

  @Test
  void aMemberThatHasRestartedStillKnows(@TempDir Path dir) throws IOException {
    Incarnation first = incarnation("ledger-0", 1);
    Incarnation next = incarnation("ledger-0", 2);
    afterRestart(
        dir,
        memory -> {
          memory.note(incarnation("ledger-1", 1), at(3));
          memory.note(first, at(5));
          memory.note(first, at(7));
        });
    afterRestart(dir, memory -> memory.note(next, in(10, 4)));

    afterRestart(
        dir,
        memory -> {
          assertThat(memory.ofShard(next)).containsExactly(at(7), in(10, 4));
          assertThat(memory.newest(incarnation("ledger-0", 3))).contains(in(10, 4));
          assertThat(memory.ofShard(incarnation("ledger-1", 2))).containsExactly(at(3));
        });
  }

  @Test
  void aFewChangesAmongManyCopiesLeaveTheOthersAsTheyWere(@TempDir Path dir) throws IOException {
    List<Incarnation> copies =
        IntStream.range(0, 70).mapToObj(shard -> ofShard("ledger-0", shard)).toList();
    afterRestart(dir, memory -> copies.subList(0, 60).forEach(copy -> memory.note(copy, at(3))));
    afterRestart(
        dir,
        memory ->
            copies.stream()
                .filter(copy -> copy.getShard() % 23 == 0)
                .forEach(copy -> memory.note(copy, at(5))));

    afterRestart(
        dir,
        memory -> {
          for (Incarnation copy : copies) {
            int shard = copy.getShard();
            assertThat(memory.newest(copy).map(LogMark::getOffset).orElse(0L))
                .isEqualTo(shard % 23 == 0 ? 5 : shard < 60 ? 3 : 0);
          }
        });
  }

  @Test
  void aDamagedSectorCostsOnlyItsOwnCopy(@TempDir Path dir) throws IOException {
    afterRestart(dir, memory -> memory.note(incarnation("ledger-0", 1), at(5)));
    afterRestart(dir, memory -> memory.note(incarnation("ledger-1", 1), at(3)));
    byte[] bytes = Files.readAllBytes(dir.resolve(CommitFile.NAME));
    bytes[12] ^= 1;
    Files.write(dir.resolve(CommitFile.NAME), bytes);

    afterRestart(
        dir,
        memory -> {
          assertThat(memory.ofShard(incarnation("ledger-0", 2))).isEmpty();
          assertThat(memory.ofShard(incarnation("ledger-1", 2))).contains(at(3));
        });
  }

  @Test
  void aMemberSaysWhatItHasYetToSyncAloneOrInANodesRound(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("ledger-0", start("ledger-0", 1, 0).getIncarnation());
    BarrierRequest.Builder round = BarrierRequest.newBuilder().setRound(1);
    round.addCopiesBuilder().setSeat(1).setOwn(from(copy).setCommitted(at(7)));
    Semaphore syncs = new Semaphore(1);
    try (CommitFile file = syncing(dir, syncs::acquireUninterruptibly)) {
      node(1).barriers().keepCommitsIn(file);
      try {
        soon().until(() -> !ask(from(copy).setCommitted(at(5))).hasSyncedOnlyTo());

        assertThat(ask(from(copy).setCommitted(at(7))).getSyncedOnlyTo()).isEqualTo(5);
        assertThat(ownPartOfAnswerTo(round).getSyncedOnlyTo()).isEqualTo(5);
      } finally {
        syncs.release(100);
      }
      soon().until(() -> !ownPartOfAnswerTo(round).hasSyncedOnlyTo());
    }
  }

  @Test
  void aCopyThatWaitsIsToldOfTheSyncUnasked(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("ledger-0", start("ledger-0", 1, 0).getIncarnation());
    BarrierRequest request =
        from(copy).setRound(3).setCommitted(written(5, 7)).setAwaitsSync(true).build();
    List<BarrierReply> notices = new CopyOnWriteArrayList<>();
    Semaphore syncs = new Semaphore(0);
    try (CommitFile file = syncing(dir, syncs::acquireUninterruptibly)) {
      node(1).barriers().keepCommitsIn(file);
      try {
        BarrierReply reply = node(1).barriers().answer(request, notices::add).orElseThrow();

        assertThat(reply.getWillTellSynced()).isTrue();
        assertThat(reply.getKeepsWritten()).isTrue();
        assertThat(notices).isEmpty();
      } finally {
        syncs.release(100);
      }
      soon().until(() -> !notices.isEmpty());
      assertThat(notices.get(0).getSynced())
          .isEqualTo(SyncedMark.newBuilder().setRound(3).setOffset(7).build());
    }
  }

  @Test
  void whatIsWrittenAndWhatIsCommittedEachOnlyRise(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("ledger-0", 1);
    afterRestart(
        dir,
        memory -> {
          memory.note(copy, written(3, 7));
          memory.note(copy, at(5));
          memory.note(copy, written(2, 6));
        });

    afterRestart(
        dir,
        memory -> {
          assertThat(memory.ofShard(copy)).containsExactly(written(5, 7));
          memory.note(copy, at(7));
          assertThat(memory.ofShard(copy)).containsExactly(at(7));
        });
  }

  private static LogMark written(long committed, long written) {
    return at(committed).toBuilder().setWritten(written).build();
  }

  @Test
  void aFailedSyncCountsForNothingAndIsTriedAgain(@TempDir Path dir) throws IOException {
    Incarnation copy = incarnation("ledger-0", 1);
    CommitMemory memory = new CommitMemory();
    List<OptionalLong> atEachSync = new CopyOnWriteArrayList<>();
    Runnable failsOnce =
        () -> {
          atEachSync.add(memory.syncedOnlyTo(copy, at(7)));
          if (atEachSync.size() == 1) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
        };
    try (CommitFile file = syncing(dir, failsOnce)) {
      memory.keepIn(file);
      memory.note(copy, at(7));

      soon().until(() -> memory.syncedOnlyTo(copy, at(7)).isEmpty());
      assertThat(atEachSync).hasSize(2).last().isEqualTo(OptionalLong.of(0));
    }
  }

  private static ConditionFactory soon() {
    return Awaitility.await().pollInSameThread().atMost(Duration.ofMinutes(1));
  }

  private static CommitFile syncing(Path dir, Runnable beforeSync) throws IOException {
    Disk.File real = new FolderDisk(dir).open(CommitFile.NAME);
    Disk.File watched =
        Reflection.newProxy(
            Disk.File.class,
            (self, method, arguments) -> {
              if (method.getName().equals("sync")) {
                beforeSync.run();
              } else if (method.getName().equals("syncAside")) {
                throw new UncheckedIOException(new IOException("Every sync is to be watched"));
              }
              return method.invoke(real, arguments);
            });
    return new CommitFile(Reflection.newProxy(Disk.class, (self, open, name) -> watched));
  }

  private static void afterRestart(Path dir, Consumer<CommitMemory> steps) throws IOException {
    try (CommitFile file = new CommitFile(new FolderDisk(dir))) {
      CommitMemory memory = new CommitMemory();
      memory.keepIn(file);
      steps.accept(memory);
    }
  }

  private static BarrierRequest.Builder from(Incarnation copy) {
    return BarrierRequest.newBuilder().setRound(1).setFrom(copy).setWantsCommitted(true);
  }

  private BarrierReply ask(BarrierRequest.Builder request) {
    return node(1).barriers().answer(request.build()).orElseThrow();
  }

  private BarrierReply ownPartOfAnswerTo(BarrierRequest.Builder round) {
    return node(1)
        .barriers()
        .answerEach(round.build(), seat -> notice -> {})
        .get(0)
        .getCopies(0)
        .getOwn();
  }

  private static LogMark at(long offset) {
    return in(9, offset);
  }

  private static LogMark in(long epochId, long offset) {
    return LogMark.newBuilder().setEpochId(epochId).setOffset(offset).build();
  }
}
