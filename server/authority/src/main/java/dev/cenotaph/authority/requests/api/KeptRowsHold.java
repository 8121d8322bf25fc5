package dev.cenotaph.authority.requests.api;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.v1.RetainedRows;
import java.util.List;

/**
 * Whether a hold would save an erased subject's kept rows. It does only if a hub deletes them all,
 * since only a hub asks first.
 *
 * @param obstacle to follow the refusal, if there are rows that it could not save
 */
record KeptRowsHold(boolean possible, String obstacle) {
  static KeptRowsHold of(View view, String subject) {
    List<Act> history = view.history(subject);
    List<RetainedRows> kept =
        view.subject(subject).getErased()
            ? view.erasure(history.get(history.size() - 1).position())
                .orElseThrow()
                .getRetainedList()
            : List.of();
    List<String> beyond =
        kept.stream()
            .filter(
                rows -> view.hosting(rows.getStore()).isEmpty() || rows.getKept().getUntilMs() == 0)
            .map(rows -> rows.getStore() + " (" + rows.getKept().getTable() + ")")
            .toList();
    return new KeptRowsHold(
        !kept.isEmpty() && beyond.isEmpty(),
        beyond.isEmpty()
            ? ""
            : ". A hold could not save the kept rows of "
                + String.join(", ", beyond)
                + ", which no hub deletes. Have their owner keep them longer");
  }
}
