package dev.cenotaph.authority.proof;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.v1.Acknowledgement;
import dev.cenotaph.authority.audit.v1.Acknowledgement.Source;
import dev.cenotaph.authority.audit.v1.Acknowledgements;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.EraseResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Records when erasures were acknowledged, which the command that made them cannot know. Each time
 * is read after a position was seen to be applied by a majority, and witnessed, so it is never too
 * early. If one is lost with its node, the next that covers the position stands in for it.
 */
final class AcknowledgementTimes {
  static final Duration FLUSH_EVERY = Duration.ofMillis(100);

  private static final int MAX_WAITING = 65_536;
  private static final int FLUSHES_AWAITED = 5;

  private final AuditLog audit;
  private final Controls controls;
  private final BlockingQueue<Acknowledgement> waiting = new ArrayBlockingQueue<>(MAX_WAITING);

  AcknowledgementTimes(AuditLog audit, Controls controls) {
    this.controls = controls;
    this.audit = audit;
  }

  /** Notes that an erasure is acknowledged now. It never blocks, and drops what does not fit. */
  void acknowledged(EraseResult result) {
    waiting.offer(
        now(
            result.getErasureId(),
            result.getCreated() ? Source.SOURCE_ANSWER : Source.SOURCE_LATER));
  }

  /** Blocks until what has been noted is committed. After a failure it is noted again. */
  synchronized void flush() {
    List<Acknowledgement> marks = new ArrayList<>();
    if (waiting.drainTo(marks) > 0) {
      try {
        commit(marks);
      } catch (RuntimeException e) {
        marks.forEach(waiting::offer);
        throw e;
      }
    }
  }

  /**
   * When a position was acknowledged. Call it only for a position that the caller has seen a
   * majority apply. It blocks.
   */
  long atMs(long position) {
    flush();
    // Another node may have acknowledged it, and be about to record the time.
    for (int waits = 0; waits < FLUSHES_AWAITED && stored(position).isEmpty(); waits++) {
      Uninterruptibles.sleepUninterruptibly(FLUSH_EVERY);
    }
    if (!Calls.await(audit.latest(state -> state.notes().wasAnswered(position)))) {
      // Its callers may all have been told that it is not confirmed.
      Calls.await(controls.onceWitnessed());
    }
    return stored(position)
        .orElseGet(
            () -> {
              Calls.await(controls.guards().require(position));
              commit(List.of(now(position, Source.SOURCE_LATER)));
              return stored(position).orElseThrow();
            });
  }

  /** The same for several. */
  Map<Long, Long> atMs(Positions positions) {
    if (positions.isEmpty()) {
      return Map.of();
    }
    List<Long> each = positions.stream().boxed().toList();
    long lastMs = atMs(positions.last());
    return Calls.await(
        audit.latest(
            state -> Maps.toMap(each, one -> state.notes().acknowledgedAtMs(one).orElse(lastMs))));
  }

  private Optional<Long> stored(long position) {
    return Calls.await(audit.latest(state -> state.notes().acknowledgedAtMs(position)));
  }

  private void commit(List<Acknowledgement> marks) {
    Acknowledgements.Builder all = Acknowledgements.newBuilder().addAllMarks(marks);
    Calls.await(audit.submit(Note.newBuilder().setAcknowledgements(all).build()));
  }

  private static Acknowledgement now(long position, Source source) {
    return Acknowledgement.newBuilder()
        .setSource(source)
        .setPosition(position)
        .setAtMs(System.currentTimeMillis())
        .build();
  }
}
