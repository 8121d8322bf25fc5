package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.AuditState;
import dev.cenotaph.authority.service.Controls;
import java.time.Duration;

/**
 * Has the witnesses cover the audit log. Only the fence group's commands have marks, so this makes
 * one whenever the audit log has gained events. For one thread at a time.
 */
final class AuditMarks {
  static final Duration EVERY = Duration.ofMillis(500);

  private final AuditLog audit;
  private final Controls controls;
  private long marked;

  AuditMarks(AuditLog audit, Controls controls) {
    this.audit = audit;
    this.controls = controls;
  }

  /** It blocks. A new leader always makes a mark, since the last one may have died owing it. */
  void markIfGrown() {
    if (audit.leads() && controls.cleared() && audit.local().look(AuditMarks::events) != marked) {
      long events = Calls.await(audit.latest(AuditMarks::events));
      Calls.await(controls.markNow());
      marked = events;
    }
  }

  private static long events(AuditState state) {
    return state.lastPosition() + state.notes().lastAction();
  }
}
