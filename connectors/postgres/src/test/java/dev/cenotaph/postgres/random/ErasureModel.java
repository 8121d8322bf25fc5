package dev.cenotaph.postgres.random;

import dev.cenotaph.postgres.random.Shape.Kind;
import dev.cenotaph.postgres.random.Shape.Link;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the manual says that the erasures so far do to a model's rows. */
final class ErasureModel {
  enum Fate {
    UNTOUCHED,
    DELETED,
    ANONYMIZED,
    KEPT,
    SHARED
  }

  private final OwnershipModel model;
  private final Set<Row> kept = new HashSet<>();

  ErasureModel(OwnershipModel model) {
    this.model = model;
    model.rows(row -> owes(row) && row.table.keep && !isDue(row)).forEach(this::keep);
  }

  Fate fate(Row row) {
    if (!owes(row)) {
      return Fate.UNTOUCHED;
    } else if (kept.contains(row)) {
      return Fate.KEPT;
    } else if (!row.table.anonymize.isEmpty()) {
      return Fate.ANONYMIZED;
    }
    return model.visible(row) ? Fate.SHARED : Fate.DELETED;
  }

  /** Before the acknowledgement, erased owners leave the rows that a co-owner can see. */
  void conceal() {
    for (Row row : model.rows(row -> model.visible(row) && owes(row) && !kept.contains(row))) {
      clear(row);
      row.justCleared = true;
    }
  }

  /** Returns the rows that must go and cannot, because one that stays refers to them. */
  List<Row> sweep() {
    Set<Row> going = new HashSet<>(model.rows(row -> fate(row) == Fate.DELETED));
    model
        .rows(row -> owes(row) && !kept.contains(row) && !going.contains(row))
        .forEach(this::clear);
    for (Row row : model.rows) {
      row.justCleared = false;
      if (row.mentioned != null && !model.isLive(row.mentioned)) {
        row.values.put("friend", null);
        row.mentioned = null;
      }
    }
    List<Row> needed;
    do {
      needed =
          model.rows(row -> !going.contains(row)).stream()
              .flatMap(row -> referredToBy(row).stream())
              .toList();
    } while (going.removeAll(needed));
    model.rows.removeAll(going);
    return model.rows(row -> fate(row) == Fate.DELETED);
  }

  private boolean owes(Row row) {
    return !model.dead(row.owners()).isEmpty();
  }

  private boolean isDue(Row row) {
    return model.schema.everythingIsDue
        || Integer.valueOf(RandomSchema.LONG_AGO).equals(row.values.get("at"));
  }

  private void keep(Row row) {
    if (kept.add(row)) {
      for (Row parent : referredToBy(row)) {
        if (!model.visible(parent)
            || !Collections.disjoint(model.dead(row.owners()), parent.owners())) {
          keep(parent);
        }
      }
    }
  }

  private List<Row> referredToBy(Row row) {
    return model.rows(
        parent -> model.schema.foreignKeys.stream().anyMatch(key -> row.refersTo(key, parent)));
  }

  private void clear(Row row) {
    Link secretOf = row.table.secretOf;
    if (secretOf == null || !model.dead(row.owners(secretOf)).isEmpty()) {
      row.table.cleared().forEach(column -> row.values.put(column, null));
      row.anonymized |= !row.table.cleared().isEmpty();
    }
    for (Link link : row.table.links) {
      if (link.kind() != Kind.REFERRER && model.allDead(row.owners(link))) {
        row.values.put(link.column(), null);
      }
      row.stamp(link, model.live(row.owners(link)));
    }
  }
}
