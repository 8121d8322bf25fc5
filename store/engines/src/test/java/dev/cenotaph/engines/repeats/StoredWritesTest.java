package dev.cenotaph.engines.repeats;

import static dev.cenotaph.engines.repeats.Verdict.DOUBTED;
import static dev.cenotaph.engines.repeats.Verdict.FORGOTTEN;
import static dev.cenotaph.engines.repeats.Verdict.NEW;
import static dev.cenotaph.engines.repeats.Verdict.NO_ROOM;
import static dev.cenotaph.engines.repeats.Verdict.OVERTAKEN;
import static dev.cenotaph.engines.repeats.Verdict.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.engines.Rows;
import dev.cenotaph.engines.repeats.StoredWrites.Bounds;
import dev.cenotaph.protocol.v1.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoredWritesTest {
  private static final Bounds THREE_SENDERS =
      new Bounds(4 * SenderIds.OVERHEAD_BYTES - 1, 700, KeyBounds.newest(80));

  private static final Duration KEPT = Duration.ofMinutes(2);

  private long nanos;

  /** All in one group, so that each that is forgotten casts doubt on the others. */
  private static Sender.Builder sender(int number) {
    return Sender.newBuilder().setId(256L * number).setStartedAtMs(number);
  }

  private static Stamp first(int sender, long id) {
    return new Stamp(sender(sender).build(), id, false, null);
  }

  private static Stamp again(int sender, long id) {
    return new Stamp(sender(sender).setResent(true).build(), id, false, null);
  }

  private static Stamp keyed(String subject, long generation, String key) {
    return new Stamp(null, 0, false, IdempotencyKey.of(subject, generation, key));
  }

  @Test
  void tellsAForgottenSenderFromOneWhoseFirstBatchNeverArrived() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    for (int sender = 1; sender <= 4; sender++) {
      table.add(first(sender, 1));
    }
    table = Tables.reloaded(THREE_SENDERS, table.copy());

    assertThat(table.judge(again(1, 1))).isEqualTo(FORGOTTEN);
    assertThat(table.judge(again(2, 1))).isEqualTo(STORED);
    assertThat(table.judge(again(5, 1))).isEqualTo(NEW);

    assertThat(table.judge(first(1, 2))).isEqualTo(DOUBTED);
    long restart = table.restartAtMs(first(1, 2).sender());
    assertThat(table.judge(restarting(restart, 2, false))).isEqualTo(NEW);
    table.add(restarting(restart, 2, false));
    assertThat(table.judge(again(1, 1))).isEqualTo(FORGOTTEN);
    assertThat(table.judge(restarting(restart, 2, true))).isEqualTo(STORED);
    assertThat(table.judge(restarting(restart, 3, true))).isEqualTo(NEW);
  }

  private static Stamp restarting(long startedAtMs, long id, boolean resent) {
    Sender.Builder sender = sender(1).setStartedAtMs(startedAtMs);
    return new Stamp(sender.setSettledBelow(id).setResent(resent).build(), id, false, null);
  }

  @Test
  void anOriginalThatComesAfterItsResendIsNotNewThoughItsSenderIsForgotten() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    table.add(restarting(1, 1, true));
    for (int sender = 2; sender <= 4; sender++) {
      table.add(first(sender, 1));
    }
    assertThat(table.judge(restarting(1, 1, false))).isEqualTo(DOUBTED);
    assertThat(table.judge(restarting(1, 2, false))).isEqualTo(DOUBTED);

    long restart = table.restartAtMs(restarting(1, 2, false).sender());
    assertThat(table.judge(restarting(restart, 2, true))).isEqualTo(NEW);
    table.add(restarting(restart, 2, true));
    assertThat(table.judge(restarting(1, 1, false))).isEqualTo(FORGOTTEN);
    assertThat(table.judge(restarting(1, 3, false))).isEqualTo(DOUBTED);
    assertThat(table.judge(restarting(restart, 3, false))).isEqualTo(NEW);
  }

  @Test
  void aKeyedRepeatDoesNotVouchForADoubtedSender() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    Stamp keyed = keyed("ann", 1, "order");
    table.add(keyed);
    table.add(restarting(1, 1, true));
    for (int sender = 2; sender <= 4; sender++) {
      table.add(first(sender, 1));
    }
    Stamp late = new Stamp(restarting(1, 1, false).sender(), 1, false, keyed.key());

    assertThat(table.judge(late)).isEqualTo(DOUBTED);
  }

  @Test
  void noHistoryWithLateOriginalsStoresAWriteTwice() {
    for (int seed = 0; seed < 300; seed++) {
      Shard shard = new Shard(seed, THREE_SENDERS);
      shard.delays = true;
      shard.run(EnumSet.noneOf(Verdict.class));
    }
  }

  @Test
  void aCopyThatStillKnewARestartedSenderForgetsItByItsNewStart() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    table.add(restarting(1, 1, false));
    table.add(restarting(50, 2, true));
    for (int sender = 2; sender <= 4; sender++) {
      table.add(first(sender, 1));
    }
    assertThat(table.judge(restarting(50, 2, true))).isEqualTo(FORGOTTEN);

    table.add(restarting(50, 3, true));
    assertThat(table.judge(restarting(50, 4, false))).isEqualTo(DOUBTED);
    long restart = table.restartAtMs(restarting(50, 4, false).sender());
    assertThat(table.judge(restarting(restart, 4, true))).isEqualTo(NEW);
    table.add(restarting(restart, 4, true));
    assertThat(table.judge(restarting(restart, 5, false))).isEqualTo(NEW);
  }

  @Test
  void aKeyIsNotNewHoweverManyOthersCameJustAfterIt() {
    StoredWrites table = new StoredWrites(roomFor(160));
    Stamp original = keyed("ann", 1, "order");
    table.add(original);
    assertThat(fill(table, "first")).isEqualTo(160);
    table = Tables.reloaded(roomFor(160), table.copy());
    nanos += KEPT.toNanos() - 1;
    assertThat(fill(table, "second")).isZero();
    assertThat(table.judge(original)).isEqualTo(STORED);

    nanos++;
    assertThat(Tables.message(table.copy()).getKeysCount()).isLessThanOrEqualTo(90);
    assertThat(fill(table, "second")).isGreaterThanOrEqualTo(150);
    assertThat(table.judge(original)).isEqualTo(NO_ROOM);
  }

  @Test
  void aCopyWithLessRoomTakesNoKeyForNewUntilThoseThatItDroppedAreOld() {
    StoredWrites table = new StoredWrites(roomFor(160));
    for (int i = 0; i < 405; i++) {
      table.add(keyed("ann", 1, "k" + i));
    }
    assertThat(Tables.message(table).getKeysCount()).isLessThanOrEqualTo(170);
    assertThat(table.judge(keyed("ann", 1, "k0"))).isEqualTo(NO_ROOM);
    nanos += KEPT.toNanos();
    assertThat(table.judge(keyed("ann", 1, "k0"))).isEqualTo(NEW);
  }

  @Test
  void itStillTakesNoneAfterAPurgeAndARestart() {
    StoredWrites table = new StoredWrites(roomFor(160));
    for (int i = 0; i < 405; i++) {
      table.add(keyed(i % 2 == 0 ? "ann" : "bob", 1, "k" + i));
    }
    table.purge(KeyOwners.erasedAmong(table.owners(), Rows.tombstones(Map.of("bob", 2L))));
    table = Tables.reloaded(roomFor(160), table.copy());

    assertThat(table.judge(keyed("ann", 1, "k0"))).isEqualTo(NO_ROOM);
    nanos += KEPT.toNanos();
    assertThat(table.judge(keyed("ann", 1, "k0"))).isEqualTo(NEW);
  }

  @Test
  void aShardKeepsAKeyThroughMoreOthersThanItKeepsForGood() {
    StoredWrites table = new StoredWrites(Bounds.DEFAULT);
    for (int i = 0; i < 300_000; i++) {
      table.add(keyed("ann", 1, "k" + i));
    }
    assertThat(table.judge(keyed("ann", 1, "k0"))).isEqualTo(STORED);
  }

  @Test
  void oneBulkLoadLeavesRoomForAnotherWritersKey() {
    StoredWrites table = new StoredWrites(roomFor(160));
    Stamp another = keyed("ann", 1, "order");
    assertThat(table.judge(another)).isEqualTo(NEW);

    assertThat(fill(table, "bulk")).isPositive();

    Verdict verdict = table.judge(another);
    assertThat(verdict).isIn(NEW, NO_ROOM);
    KnownBug.expectedToFail("callers-11", () -> assertThat(verdict).isEqualTo(NEW));
  }

  @Test
  void aCopyThatHasCaughtUpTakesTheKeyThatItsPrimaryWould() {
    StoredWrites primary = new StoredWrites(roomFor(160));
    List<Stamp> log = new ArrayList<>();
    for (int i = 0; i < 405; i++) {
      Stamp write = keyed("ann", 1, "k" + i);
      assertThat(primary.judge(write)).isEqualTo(NEW);
      primary.add(write);
      log.add(write);
      nanos += KEPT.toNanos() / 40;
    }
    Stamp next = keyed("ann", 1, "next");
    assertThat(primary.judge(next)).isEqualTo(NEW);

    StoredWrites follower = new StoredWrites(roomFor(160));
    log.forEach(follower::add);

    Verdict verdict = follower.judge(next);
    assertThat(verdict).isIn(NEW, NO_ROOM);
    KnownBug.expectedToFail("callers-12", () -> assertThat(verdict).isEqualTo(NEW));
  }

  private Bounds roomFor(int keys) {
    Ticker clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos;
          }
        };
    return new Bounds(1 << 20, 700, new KeyBounds(80, KEPT, keys, clock));
  }

  /** Adds keys as a primary does, and counts them. */
  private static int fill(StoredWrites table, String prefix) {
    int added = 0;
    while (added < 1000 && table.judge(keyed("bob", 1, prefix + added)) == NEW) {
      table.add(keyed("bob", 1, prefix + added++));
    }
    return added;
  }

  @Test
  void aCopyThatFirstHearsOfAForgottenSenderByAResendTrustsNoOtherId() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    for (int sender = 1; sender <= 4; sender++) {
      table.add(first(sender, 9));
    }
    table.add(again(1, 5));

    assertThat(table.judge(again(1, 9))).isEqualTo(FORGOTTEN);
  }

  @Test
  void anOriginalThatArrivesAfterItWasSettledIsNotStored() {
    StoredWrites table = new StoredWrites(Bounds.DEFAULT);
    table.add(again(1, 1));
    assertThat(table.judge(first(1, 1))).isEqualTo(STORED);

    table.add(new Stamp(sender(1).setSettledBelow(5000).build(), 5000, false, null));
    assertThat(table.judge(first(1, 1))).isEqualTo(FORGOTTEN);
  }

  @Test
  void staysSmallForASenderThatNeverSettlesOrWhoseIdsJump() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    for (long id = 0; id < 100_000; id += 2) {
      table.add(first(1, id));
    }
    assertThat(table.judge(again(1, 99_400))).isEqualTo(STORED);
    assertThat(table.judge(again(1, 99_401))).isEqualTo(OVERTAKEN);
    assertThat(table.judge(again(1, 99_000))).isEqualTo(FORGOTTEN);
    assertThat(Tables.message(table).getSenders(0).getStored().size()).isLessThan(200);

    assertThat(table.judge(first(1, Long.MAX_VALUE))).isEqualTo(NEW);
    table.add(first(1, Long.MAX_VALUE));
    assertThat(table.judge(again(1, Long.MAX_VALUE))).isEqualTo(STORED);
  }

  @Test
  void remembersTheNewestKeysEachForItsSubjectAndGeneration() {
    StoredWrites table = new StoredWrites(THREE_SENDERS);
    for (int i = 0; i < 300; i++) {
      table.add(keyed("ann", 1, "k" + i));
      table = i % 7 == 0 ? Tables.reloaded(THREE_SENDERS, table) : table.copy();
      for (int known = Math.max(0, i - 79); known <= i; known++) {
        assertThat(table.judge(keyed("ann", 1, "k" + known))).isEqualTo(STORED);
      }
      assertThat(table.judge(keyed("ann", 1, "k" + (i - 90)))).isEqualTo(NEW);
      assertThat(table.judge(keyed("ann", 2, "k" + i))).isEqualTo(NEW);
      assertThat(table.judge(keyed("bob", 1, "k" + i))).isEqualTo(NEW);
    }
  }

  @Test
  void aCopyAndItsOriginalGoTheirOwnWays() {
    StoredWrites applied = new StoredWrites(Bounds.DEFAULT);
    applied.add(first(1, 1));
    applied.add(keyed("ann", 1, "a"));
    StoredWrites logged = applied.copy();
    logged.add(first(1, 2));
    logged.add(keyed("ann", 1, "b"));

    assertThat(applied.judge(again(1, 2))).isEqualTo(NEW);
    assertThat(applied.judge(keyed("ann", 1, "b"))).isEqualTo(NEW);
  }

  @Test
  void noHistoryStoresAWriteTwiceOrConfirmsOneThatIsNotStored() {
    Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
    for (int seed = 0; seed < 300; seed++) {
      new Shard(seed, THREE_SENDERS).run(seen);
    }
    assertThat(seen).containsOnly(NEW, STORED, OVERTAKEN, FORGOTTEN, DOUBTED);
  }

  @Test
  void aTableWithRoomForgetsNoUnsettledWrite() {
    Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
    for (int seed = 0; seed < 100; seed++) {
      new Shard(seed, Bounds.DEFAULT).run(seen);
    }
    assertThat(seen).containsExactly(NEW, STORED, OVERTAKEN);
  }

  /** Senders that lose, resend, settle and restart, and primaries that lose their log's tail. */
  private static final class Shard {
    private static final int SENDERS = 6;

    private final int seed;
    private final Random random;
    private final Bounds bounds;
    private final long[] next = new long[SENDERS + 1];
    private final long[] settled = new long[SENDERS + 1];
    private final long[] startedAtMs = LongStream.rangeClosed(0, SENDERS).toArray();
    private final List<Stamp> log = new ArrayList<>();
    private final Set<List<Long>> stored = new HashSet<>();
    private final List<Runnable> delayed = new ArrayList<>();
    private boolean delays;
    private int committed;
    private StoredWrites primary;

    Shard(int seed, Bounds bounds) {
      this.seed = seed;
      this.bounds = bounds;
      random = new Random(seed);
      primary = new StoredWrites(bounds);
    }

    void run(Set<Verdict> seen) {
      for (int step = 0; step < 500; step++) {
        int number = 1 + random.nextInt(1 + random.nextInt(SENDERS));
        long open = next[number] - settled[number];
        int choice = random.nextInt(40);
        if (choice == 0) {
          takeOver();
        } else if (choice >= 37 && !delayed.isEmpty()) {
          delayed.remove(random.nextInt(delayed.size())).run();
        } else if (choice < 4) {
          settled[number] += random.nextLong(open + 1);
        } else if (choice < 20 && open > 0) {
          long from = settled[number] + random.nextLong(open);
          send(number, from, Math.min(next[number], from + 40), true, seen);
        } else {
          long from = next[number];
          next[number] += 1 + random.nextInt(40);
          if (random.nextInt(4) > 0) {
            send(number, from, next[number], false, seen);
          } else if (delays) {
            Sender then = now(number).build();
            long to = next[number];
            delayed.add(() -> deliver(then, from, to, seen));
          }
        }
      }
    }

    private void send(int number, long from, long to, boolean resent, Set<Verdict> seen) {
      Sender sender = now(number).setResent(resent).build();
      long doubted = deliver(sender, from, to, seen);
      if (doubted < to) {
        // As the client does, it waits until its earlier writes have ended, and then restarts.
        settled[number] = doubted;
        startedAtMs[number] = primary.restartAtMs(sender);
      }
    }

    private Sender.Builder now(int number) {
      return sender(number).setStartedAtMs(startedAtMs[number]).setSettledBelow(settled[number]);
    }

    /** Returns the id at which the sender is asked to restart, or else {@code to}. */
    private long deliver(Sender sender, long from, long to, Set<Verdict> seen) {
      for (long id = from; id < to; id++) {
        if (random.nextInt(10) == 0) {
          continue;
        }
        Stamp stamp = new Stamp(sender, id, false, null);
        Verdict verdict = primary.judge(stamp);
        seen.add(verdict);
        if (verdict == DOUBTED) {
          return id;
        } else if (verdict == OVERTAKEN) {
          assertThat(stored.contains(nameOf(stamp))).as("seed %d", seed).isFalse();
        } else if (verdict != FORGOTTEN) {
          if (stored.add(nameOf(stamp)) != (verdict == NEW)) {
            throw new AssertionError("Seed " + seed + " judges " + nameOf(stamp) + " " + verdict);
          }
          primary.add(stamp);
          log.add(stamp);
        }
      }
      return to;
    }

    /** The next primary has saved its table at one point, and replays from an earlier one. */
    private void takeOver() {
      committed += random.nextInt(log.size() - committed + 1);
      log.subList(committed, log.size()).clear();
      stored.clear();
      log.forEach(stamp -> stored.add(nameOf(stamp)));
      int saved = random.nextInt(committed + 1);
      StoredWrites follower = new StoredWrites(bounds);
      log.subList(0, saved).forEach(follower::add);
      follower = Tables.reloaded(bounds, follower);
      log.subList(random.nextInt(saved + 1), committed).forEach(follower::add);
      primary = follower.copy();
    }

    private static List<Long> nameOf(Stamp stamp) {
      return List.of(stamp.sender().getId(), stamp.id());
    }
  }
}
