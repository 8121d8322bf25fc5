package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.FenceLog;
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
  private final HoldLedger holds;
  private final Intent intent;
  private final List<Fence> tombstones = new ArrayList<>();
  private final Map<String, EraseResult> known = new HashMap<>();
  private final EraseReply.Builder reply = EraseReply.newBuilder();

  EraseJudge(FenceLog log, HoldLedger holds, Change change, Intent who) {
    this.log = log;
    this.holds = holds;
    EraseRequest request = change.getErase();
    intent =
        who.toBuilder().setTicket(request.getTicket()).setDueAtMs(request.getDueAtMs()).build();
    for (SubjectChange subject : request.getSubjectsList()) {
      reply.addResults(judge(subject, change.getSeenRevision()));
    }
  }

  /** A subject's generation, and its erasure if it is tombstoned. */
  static EraseResult present(FenceLog log, String subject) {
    long position = log.latest(subject);
    long generation = position == 0 ? Generations.FIRST : log.get(position).getGeneration();
    return EraseResult.newBuilder()
        .setErasureId(Generations.isTombstone(generation) ? position : 0)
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

  /** Only commands that 0.3.0 or earlier logged can name no generation. */
  static boolean expects(SubjectChange change, long generation) {
    return change.getExpectedGeneration() == 0 || change.getExpectedGeneration() == generation;
  }

  private EraseResult judge(SubjectChange change, long seenRevision) {
    String subject = change.getSubject();
    EraseResult now = known.computeIfAbsent(subject, first -> present(log, first));
    if (now.getErasureId() != 0 || !expects(change, now.getGeneration())) {
      return now;
    }
    if (holds.cancelledAfter(subject, seenRevision)) {
      // Only a change with no call, as formats 1 and 2 logged, gets this far.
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
    known.put(subject, result.build());
    return result.setCreated(true).build();
  }
}
