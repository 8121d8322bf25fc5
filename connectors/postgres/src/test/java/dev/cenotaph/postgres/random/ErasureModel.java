package dev.cenotaph.postgres.random;

import com.google.common.collect.Sets;
import dev.cenotaph.postgres.random.Shape.Kind;
import dev.cenotaph.postgres.random.Shape.Link;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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
    model.rows(this::keepsByItsOwnRule).forEach(this::keep);
  }

  boolean keepsByItsOwnRule(Row row) {
    return owes(row) && row.table.keep && !isDue(row);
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

  /** Before the acknowledgement, erased subjects leave the columns that someone else can see. */
  void conceal() {
    for (Row row : model.rows(row -> model.visible(row) && !kept.contains(row))) {
      Set<Owner> showing = new HashSet<>();
      for (Link link : row.table.links) {
        boolean hasAColumn = row.table.links.size() > 1 && link.kind() != Kind.REFERRER;
        if (hasAColumn || link.equals(row.table.secretOf) || !row.table.anonymize.isEmpty()) {
          showing.addAll(row.owners(link));
        }
      }
      Stream.ofNullable(row.mentioned).forEach(showing::add);
      clear(row, model.dead(showing));
    }
  }

  /** Returns the rows that must go and cannot, because one that stays refers to them. */
  List<Row> sweep() {
    Set<Row> going = new HashSet<>(model.rows(row -> fate(row) == Fate.DELETED));
    for (Row row : model.rows(row -> !kept.contains(row) && !going.contains(row))) {
      Set<Owner> named = new HashSet<>(row.owners());
      Stream.ofNullable(row.mentioned).forEach(named::add);
      clear(row, model.dead(named));
    }
    List<Row> needed;
    do {
      needed =
          model.rows(row -> !going.contains(row)).stream()
              .flatMap(row -> referredToBy(row).stream())
              .toList();
    } while (going.removeAll(needed));
    model.rows.removeAll(going);
    model.swept.addAll(going);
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
      referredToBy(row).stream().filter(this::owes).forEach(this::keep);
    }
  }

  private List<Row> referredToBy(Row row) {
    return model.rows(
        parent -> model.schema.foreignKeys.stream().anyMatch(key -> row.refersTo(key, parent)));
  }

  private void clear(Row row, Set<Owner> erased) {
    if (!Collections.disjoint(row.owners(), erased)) {
      model.swept.add(row.copy());
    }
    Link secretOf = row.table.secretOf;
    if (!Collections.disjoint(secretOf == null ? row.owners() : row.owners(secretOf), erased)) {
      row.table.cleared().forEach(column -> row.values.put(column, null));
      row.anonymized |= !row.table.cleared().isEmpty();
    }
    for (Link link : row.table.links) {
      Set<Owner> left = Sets.difference(row.owners(link), erased);
      if (link.kind() != Kind.REFERRER && left.isEmpty() && !row.owners(link).isEmpty()) {
        row.values.put(link.column(), null);
      }
      row.stamp(link, left);
    }
    if (row.mentioned != null && erased.contains(row.mentioned)) {
      row.values.put("friend", null);
      row.mentioned = null;
    }
  }
}
