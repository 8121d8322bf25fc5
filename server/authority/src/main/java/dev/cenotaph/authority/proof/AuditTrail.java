package dev.cenotaph.authority.proof;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.protocol.Limits;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads any of the audit trail's four logs in the same way, on the caller's thread. The refusals,
 * actions and notes are this node's copy, which holds everything recorded before the last {@link
 * #catchUp}.
 */
record AuditTrail(Authority authority, AuditLog audit) {
  void catchUp() {
    Calls.await(audit.latest(state -> true));
  }

  <T> T notes(Function<Notes, T> reader) {
    return audit.local().look(state -> reader.apply(state.notes()));
  }

  /** Up to {@code limit} entries that follow a position: one subject's, or all if it is empty. */
  List<Entry> page(Log log, String subject, long after, int limit) {
    return switch (log) {
      case REGISTRY ->
          subject.isEmpty()
              ? Entry.ofRegistry(Calls.await(authority.registry())).stream()
                  .skip(after)
                  .limit(limit)
                  .toList()
              : List.of();
      case FENCES -> Calls.acts(authority, subject, after, limit).stream().map(Entry::of).toList();
      case REFUSALS ->
          audit.local().look(state -> state.read(subject, after, limit)).stream()
              .map(Entry::of)
              .toList();
      case ACTIONS ->
          notes(notes -> notes.actions(subject, after, limit)).entrySet().stream()
              .map(action -> Entry.of(action.getKey(), action.getValue()))
              .toList();
    };
  }

  /** Visits entries up to a position or the log's end, and gives the last position visited. */
  long visit(Log log, long after, long through, Consumer<Entry> visitor) {
    long at = after;
    while (at < through) {
      // Each page of fences waits for the leader and a majority, so the pages are large.
      int limit = (int) Math.min(Limits.SUBJECTS_PER_CALL, through - at);
      List<Entry> page = page(log, "", at, limit);
      page.forEach(visitor);
      at += page.size();
      checkState(
          page.isEmpty() || page.get(page.size() - 1).position() == at,
          "The %s log has a gap before position %s",
          log.label,
          at);
      if (page.size() < limit) {
        break;
      }
    }
    return at;
  }
}
