package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.EraseReply;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Judges one request to erase: each subject gets a tombstone, has one already, or is held. */
final class EraseJudge {
  private final FenceLog log;
  private final ProgressTable records;
  private final HoldLedger holds;
  private final Intent intent;
  private final List<Fence> tombstones = new ArrayList<>();
  private final Map<String, EraseResult> erased = new HashMap<>();
  private final EraseReply.Builder reply = EraseReply.newBuilder();

  /**
   * The positions that an earlier copy of this call made. Keeping them saves a look-up for each
   * subject when a large call is repeated.
   */
  private Positions madeEarlier = Positions.NONE;

  EraseJudge(FenceLog log, ProgressTable records, HoldLedger holds, Change change, Intent who) {
    this.log = log;
    this.records = records;
    this.holds = holds;
    EraseRequest request = change.getErase();
    intent =
        who.toBuilder()
            .setTicket(request.getTicket())
            .setDueAtMs(request.getDueAtMs())
            .setCallId(request.getCallId())
            .build();
    for (SubjectChange subject : request.getSubjectsList()) {
      reply.addResults(judge(subject, change.getSeenRevision()));
    }
  }

  /** A subject's generation, and its erasure if it is tombstoned. */
  static EraseResult present(FenceLog log, String subject) {
    long[] history = log.history(subject);
    long generation = Generations.FIRST + history.length;
    return EraseResult.newBuilder()
        .setErasureId(Generations.isTombstone(generation) ? history[history.length - 1] : 0)
        .setGeneration(generation)
        .build();
  }

  /** Adds the new tombstones, if there are any, to the log. */
  Outcome.Builder finish(BiConsumer<List<Fence>, Intent> append) {
    if (!tombstones.isEmpty()) {
      append.accept(tombstones, intent);
    }
    return Outcome.newBuilder().setErased(reply);
  }

  /**
   * Whether an earlier copy of this same call made the erasure. A hedged or retried call is applied
   * more than once, and the caller may get any of the answers.
   */
  private boolean madeByThisCall(EraseResult found) {
    long id = found.getErasureId();
    if (id != 0 && intent.getCallId() != 0 && !madeEarlier.contains(id)) {
      madeEarlier = records.madeByCall(intent.getCallId(), id);
    }
    return madeEarlier.contains(id);
  }

  private EraseResult judge(SubjectChange change, long seenRevision) {
    String subject = change.getSubject();
    EraseResult now = erased.containsKey(subject) ? erased.get(subject) : present(log, subject);
    if (!erased.containsKey(subject) && madeByThisCall(now)) {
      erased.put(subject, now);
      return now.toBuilder().setCreated(true).build();
    }
    if (now.getErasureId() != 0 || now.getGeneration() != change.getExpectedGeneration()) {
      return now;
    }
    if (holds.cancelledAfter(subject, seenRevision)) {
      // This may be a late copy of the request that was cancelled. If not, its proposer is
      // still waiting, and asks again.
      return now;
    }
    if (holds.isHeld(subject)) {
      return now.toBuilder().setHeldRequest(holds.save(subject, intent)).build();
    }
    tombstones.add(FenceState.fence(subject, now.getGeneration() + 1));
    EraseResult.Builder result =
        EraseResult.newBuilder()
            .setErasureId(log.position() + tombstones.size())
            .setGeneration(now.getGeneration() + 1);
    erased.put(subject, result.build());
    return result.setCreated(true).build();
  }
}
