package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;

/** The SQL that says what the erasure of one owner does to the row {@code t}, which names it. */
final class Fates {
  private Fates() {}

  /**
   * That the row stays. Another erased owner counts too, since each sweep takes only its own owner
   * off a row, and the last one deletes it.
   *
   * @param going the SQL for an array of the owners that are being erased
   */
  static String stays(PersonalTable table, String row, String going) {
    String owners = Owners.of(table, row);
    return table.anonymizes()
        ? "true"
        : "NOT (%1$s && %2$s AND %1$s <@ %2$s)".formatted(owners, going);
  }

  /** That the row loses an owner by this link. */
  static String loses(Link link, String row, String going) {
    return "(%s && %s)".formatted(Owners.of(link, row), going);
  }

  /** That the row, if it stays, gets the mark that keeps its cleared columns empty. */
  static String marks(PersonalTable table, String row, String going) {
    return Quote.any(
        table.links.stream()
            .filter(link -> !link.cleared().isEmpty() || (link.owns() && table.anonymizes()))
            .toList(),
        link -> loses(link, row, going));
  }

  /** That the row, if it stays, has this column set to null. */
  static String clears(PersonalTable table, Column column, String row, String going) {
    return Quote.any(
        table.links.stream().filter(link -> table.nulledWith(link).contains(column)).toList(),
        link ->
            link.cleared().contains(column)
                ? loses(link, row, going)
                : "(%s AND %s <@ %s)"
                    .formatted(loses(link, row, going), Owners.of(link, row), going));
  }

  /** That a column of the team's own changes, and not only a stamp. */
  static String changes(PersonalTable table, String going) {
    return Quote.any(
        table.nulled(),
        column ->
            "(num_nulls(%s) = 0 AND %s)"
                .formatted(column.in("t"), clears(table, column, "t", going)));
  }

  static String kept(PersonalTable table, Retention retention) {
    return retention.unlessMentioned(table, retention.kept(table, "t"), "false");
  }

  /** When the row falls due, or null if nothing keeps it. */
  static String due(PersonalTable table, Retention retention) {
    return retention.unlessMentioned(table, retention.due(table, "t"), "NULL");
  }
}
