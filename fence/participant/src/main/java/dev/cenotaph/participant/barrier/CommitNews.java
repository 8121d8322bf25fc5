package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Patience;
import dev.cenotaph.protocol.Marks;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Has each barrier say how far the store's log has got, so that a disk which is put back by less
 * than the authority's durable record is noticed too. A mark is <em>heard</em> once a majority has
 * synced it. Gate loop only, except where it says otherwise.
 */
public final class CommitNews {
  /** No caller waits this long. Barriers can pass for ever while the members' disks hang. */
  private static final long FORGET_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long ALL = Long.MAX_VALUE;

  private record Waiting(long round, long offset, long sinceNanos, Runnable then) {}

  /** A member had synced the commits up to this offset when it answered this round. */
  private record Synced(long round, long offset) {
    boolean covers(Waiting commit) {
      return round >= commit.round && offset >= commit.offset;
    }
  }

  /** A notice may overtake the answer to its round. */
  private static final Comparator<Synced> LATEST =
      Comparator.comparingLong(Synced::round).thenComparingLong(Synced::offset);

  private final Map<Integer, Synced> byMember = new HashMap<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Patience patience;
  private volatile @Nullable LogMark newest;
  private volatile boolean owed;
  private volatile boolean keepWritten;

  /** The last round in which a member had yet to sync, and would not say when it had. */
  private long askAfterRound = -1;

  /** {@code patience} is told how long each mark took to be heard. */
  CommitNews(Patience patience) {
    this.patience = patience;
  }

  /**
   * Any thread may call.
   *
   * @param needsRound whether it is worth a barrier of its own
   */
  public void note(LogMark committed, boolean needsRound) {
    newest = committed;
    if (needsRound) {
      owed = true;
    }
  }

  /** Whether a mark may say how far the log is written. Any thread may call. */
  public boolean membersKeepWritten() {
    return keepWritten;
  }

  boolean needsRound() {
    return owed;
  }

  void board(BarrierRequest.Builder request) {
    owed = false;
    LogMark committed = newest;
    if (committed != null) {
      request.setCommitted(committed).setAwaitsSync(!waiting.isEmpty());
    }
  }

  void heard(int member, BarrierReply reply) {
    count(member, reply.getRound(), reply.hasSyncedOnlyTo() ? reply.getSyncedOnlyTo() : ALL);
    if (reply.hasSyncedOnlyTo() && !reply.getWillTellSynced()) {
      askAfterRound = Math.max(askAfterRound, reply.getRound());
    }
    if (reply.getKeepsWritten() && !keepWritten) {
      keepWritten = true;
    }
  }

  void heard(int member, SyncedMark notice) {
    count(member, notice.getRound(), notice.getOffset());
  }

  /** Whether the members that have yet to sync this round's mark will say when they have. */
  boolean awaitsNotices(long round) {
    return askAfterRound < round;
  }

  private void count(int member, long round, long offset) {
    byMember.merge(member, new Synced(round, offset), BinaryOperator.maxBy(LATEST));
  }

  /** For when the members are numbered anew, or have been recovered. */
  void forgetAnswers() {
    byMember.clear();
    keepWritten = false;
  }

  /** Runs a step once the commits so far, which this round is the first to carry, are heard. */
  void after(long round, long nowNanos, Runnable then) {
    // The oldest stays, since it shows how long the wait has lasted.
    if (!waiting.isEmpty() && nowNanos - waiting.element().sinceNanos >= FORGET_NANOS) {
      Waiting oldest = waiting.remove();
      while (!waiting.isEmpty() && nowNanos - waiting.element().sinceNanos >= FORGET_NANOS) {
        waiting.remove();
      }
      waiting.addFirst(oldest);
    }
    LogMark committed = newest;
    waiting.add(new Waiting(round, committed == null ? 0 : Marks.reach(committed), nowNanos, then));
  }

  /** Runs the steps whose round has passed, and whose commits most of these members have synced. */
  void release(long passed, int members, long nowNanos) {
    while (!waiting.isEmpty() && waiting.element().round <= passed && isSynced(members)) {
      patience.answeredAfter(nowNanos - waiting.element().sinceNanos);
      waiting.remove().then().run();
    }
  }

  private boolean isSynced(int members) {
    Waiting oldest = waiting.element();
    int synced = 0;
    for (Synced one : byMember.values()) {
      synced += one.covers(oldest) ? 1 : 0;
    }
    return synced > members / 2;
  }

  void releaseAll() {
    while (!waiting.isEmpty()) {
      waiting.remove().then().run();
    }
  }

  /** How long the oldest step has waited, if only the members' disks still hold it up. */
  Optional<Duration> awaitingSync(long passed, long nowNanos) {
    return Optional.ofNullable(waiting.peek())
        .filter(oldest -> oldest.round <= passed)
        .map(oldest -> Duration.ofNanos(nowNanos - oldest.sinceNanos));
  }
}
