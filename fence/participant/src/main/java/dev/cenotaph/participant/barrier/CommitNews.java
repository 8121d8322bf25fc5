package dev.cenotaph.participant.barrier;

import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has each barrier say how far the store's log is committed, so that a disk which is put back by
 * less than the authority's durable record is noticed too. Gate loop only, except where it says
 * otherwise.
 */
public final class CommitNews {
  private record Waiting(long round, Runnable then) {}

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Set<LogMark> before = ConcurrentHashMap.newKeySet();
  private volatile @Nullable LogMark newest;
  private volatile boolean owed;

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

  /** What the members have said of earlier incarnations. Any thread may call. */
  public List<LogMark> before() {
    return List.copyOf(before);
  }

  boolean needsRound() {
    return owed;
  }

  void board(BarrierRequest.Builder request, boolean starting) {
    owed = false;
    LogMark committed = newest;
    if (committed != null) {
      request.setCommitted(committed);
    }
    request.setWantsCommitted(starting);
  }

  void heard(BarrierReply reply) {
    if (reply.hasCommittedBefore()) {
      before.add(reply.getCommittedBefore());
    }
  }

  void after(long round, Runnable then) {
    waiting.add(new Waiting(round, then));
  }

  void passed(long round) {
    while (!waiting.isEmpty() && waiting.element().round() <= round) {
      waiting.remove().then().run();
    }
  }
}
