package dev.cenotaph.authority.requests.api;

import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.RetainedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a hold can do for an erased subject. It saves the kept rows that have dates, since a hub or
 * an agent deletes those, and asks first. It is never refused while it may save one.
 *
 * @param cautions sentences that say what it does not save
 */
record KeptRowsHold(boolean possible, List<String> cautions) {
  static final KeptRowsHold NOT_ERASED = new KeptRowsHold(false, List.of());

  /**
   * @param mayKeep says of a store that it may have kept rows which it has yet to list
   * @param unconfirmed whether a recovery may have lost holds, and the record of kept rows
   */
  static KeptRowsHold of(Erasure erasure, Predicate<String> mayKeep, boolean unconfirmed) {
    List<RetainedRows> kept = erasure.getRetainedList();
    List<String> beyond =
        kept.stream()
            .filter(rows -> rows.getKept().getUntilMs() == 0)
            .map(rows -> rows.getStore() + " (" + rows.getKept().getTable() + ")")
            .toList();
    List<String> unheard =
        erasure.getPendingStoresList().stream()
            .filter(mayKeep)
            .filter(store -> kept.stream().noneMatch(rows -> rows.getStore().equals(store)))
            .toList();
    boolean possible = unconfirmed || beyond.size() < kept.size() || !unheard.isEmpty();
    List<String> cautions = new ArrayList<>();
    if (possible) {
      cautions.add(
          "The subject is erased already, so the hold saves only rows that a rule keeps until a date.");
    }
    if (!beyond.isEmpty()) {
      cautions.add(
          "A hold could not save the kept rows of %s, which no hub deletes. Have their owner keep them longer."
              .formatted(String.join(", ", beyond)));
    }
    if (!unheard.isEmpty()) {
      cautions.add(
          "The erasure still waits for %s, so it is not known what is kept there."
              .formatted(String.join(", ", unheard)));
    }
    return new KeptRowsHold(possible, cautions);
  }
}
