package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Alarm;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Patience;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.SyncedMark;
import java.time.Duration;

/**
 * Has a {@link Barrier}'s rounds carry the log's marks to the members and back, and asks for the
 * rounds that this needs. Gate loop only, except where it says otherwise.
 */
public final class MarkCarrier {
  /** News of a commit waits this long for a round that is to leave anyway. */
  private static final long NEWS_WAITS_NANOS = Duration.ofMillis(10).toNanos();

  /** The members are asked again about a sync after half of the wait so far, within these. */
  private static final long SOONEST_ASKING_NANOS = Duration.ofMillis(1).toNanos();

  private static final long LATEST_ASKING_NANOS = Duration.ofMillis(100).toNanos();

  /** By then every member is asked, however long syncs usually take. */
  private static final Duration SLOW_SYNC = Duration.ofMillis(40);

  /** By then the writes that wait for the members' disks are failing. */
  private static final Duration STALLED_SYNC = Duration.ofSeconds(10);

  private final Loop loop;
  private final Barrier barrier;
  private final HeldLease lease;
  private final Patience patience = new Patience(SLOW_SYNC);
  private final CommitNews commits = new CommitNews(patience);
  private final Alarm asking;
  private final MembersMarks marks = new MembersMarks();
  private volatile boolean syncStalled;

  /** Whether the last round went to every member, because a sync was late. */
  private boolean hedged;

  MarkCarrier(Loop loop, Barrier barrier, HeldLease lease) {
    this.loop = loop;
    this.barrier = barrier;
    this.lease = lease;
    asking = new Alarm(loop, barrier::request);
  }

  /** Any thread may call. */
  public CommitNews commits() {
    return commits;
  }

  /** Any thread may call. */
  public MembersMarks gathered() {
    return marks;
  }

  /** Whether the members answer, and their disks keep writes unconfirmed. Any thread may call. */
  public boolean syncStalled() {
    return syncStalled;
  }

  /**
   * Runs a step once a majority has synced the {@link #commits} so far, or a lease bears an outage.
   */
  public void onceCommitsAreHeard(Runnable then) {
    commits.after(barrier.nextRound(), loop.nanos(), then);
    barrier.request();
    spareCommitsAnOutage();
  }

  /** Gathers the members' marks afresh, and runs a step once a majority's are among them. */
  public void gather(Runnable then) {
    marks.ask(then);
    barrier.request();
  }

  /** Lets the members forget a mark whose loss is on record. */
  public void reportedLost(LogMark mark) {
    marks.reportedLost(mark);
    barrier.requestOfAll();
  }

  /** For when the members are numbered anew, or have been recovered. */
  void forgetAnswers() {
    commits.forgetAnswers();
    marks.forgetAnswers();
  }

  void tick() {
    spareCommitsAnOutage();
    // Silent members are an outage, which has reports of its own.
    syncStalled =
        waitedForSync().compareTo(STALLED_SYNC) >= 0
            && barrier.waitingFor().compareTo(STALLED_SYNC) < 0;
    if (marks.isDue(barrier.members(), loop.nanos())) {
      barrier.requestOfAll();
    } else if (commits.needsRound()) {
      barrier.requestAt(loop.nanos() + NEWS_WAITS_NANOS);
    }
  }

  /** Fills in a round that is about to leave. Returns whether it must go to every member. */
  boolean board(BarrierRequest.Builder request) {
    commits.board(request);
    marks.board(request);
    boolean asksAll = marks.isDue(barrier.members(), loop.nanos());
    // A copy that stays out never compares, but its repair reports how far the log had gone.
    if (asksAll || barrier.passed() == 0) {
      marks.askIn(request, loop.nanos());
    }
    // A member that is slower to answer may have the quicker disk.
    hedged = waitedForSync().toNanos() >= patience.nanos();
    asking.clear();
    return asksAll || hedged;
  }

  void heard(int member, BarrierReply reply) {
    commits.heard(member, reply);
    marks.heard(member, reply, barrier.members());
  }

  void heard(int member, SyncedMark notice) {
    commits.heard(member, notice);
    settle();
  }

  /** A member answers without waiting for its disk. A notice or a later round tells of the sync. */
  void settle() {
    commits.release(barrier.passed(), barrier.members(), loop.nanos());
    commits
        .awaitingSync(barrier.passed(), loop.nanos())
        .ifPresentOrElse(this::askAgain, asking::clear);
  }

  private void askAgain(Duration waited) {
    if (barrier.nextRound() > barrier.passed() + 1) {
      return;
    }
    long pause = Math.max(SOONEST_ASKING_NANOS, waited.toNanos() / 2);
    if (commits.awaitsNotices(barrier.passed())) {
      long untilLate = (hedged ? SLOW_SYNC.toNanos() : patience.nanos()) - waited.toNanos();
      pause = hedged ? Math.max(pause, untilLate) : untilLate;
    }
    asking.ringBy(loop.nanos() + Math.min(pause, LATEST_ASKING_NANOS));
  }

  private void spareCommitsAnOutage() {
    if (lease.bearsOutage(waitedForSync())) {
      commits.releaseAll();
    }
  }

  private Duration waitedForSync() {
    return commits.awaitingSync(barrier.passed(), loop.nanos()).orElse(Duration.ZERO);
  }
}
