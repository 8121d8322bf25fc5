package dev.cenotaph.authority.requests.api;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.RetainedRows;
import java.util.List;

/**
 * Whether a hold would save an erased subject's kept rows. It does only if all have dates, since a
 * hub or an agent then deletes them, and asks first. That is not known until every fenced store has
 * said what it keeps.
 *
 * @param obstacle to follow the refusal, if there are rows that it could not save
 */
record KeptRowsHold(boolean possible, String obstacle) {
  static KeptRowsHold of(View view, String subject) {
    if (!view.subject(subject).getErased()) {
      return new KeptRowsHold(false, "");
    }
    List<Act> history = view.history(subject);
    return of(view.erasure(history.get(history.size() - 1).position()).orElseThrow());
  }

  static KeptRowsHold of(Erasure erasure) {
    List<RetainedRows> kept = erasure.getRetainedList();
    List<String> beyond =
        kept.stream()
            .filter(rows -> rows.getKept().getUntilMs() == 0)
            .map(rows -> rows.getStore() + " (" + rows.getKept().getTable() + ")")
            .toList();
    if (!beyond.isEmpty()) {
      return new KeptRowsHold(
          false,
          ". A hold could not save the kept rows of "
              + String.join(", ", beyond)
              + ", which no hub deletes. Have their owner keep them longer");
    }
    List<String> unheard =
        erasure.getPendingStoresList().stream()
            .filter(
                store ->
                    erasure.getStoresOrThrow(store).getLevel().equals(StoreLevel.FENCED.text()))
            .filter(store -> kept.stream().noneMatch(rows -> rows.getStore().equals(store)))
            .toList();
    if (!kept.isEmpty() && !unheard.isEmpty()) {
      return new KeptRowsHold(
          false,
          ". A hold might not save every kept row, since the erasure still waits for "
              + String.join(", ", unheard)
              + ". Try again once they have answered");
    }
    return new KeptRowsHold(!kept.isEmpty(), "");
  }
}
