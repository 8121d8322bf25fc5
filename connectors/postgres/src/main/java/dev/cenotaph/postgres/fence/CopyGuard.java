package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.Collection;
import java.util.List;

/** The judge's steps that keep a sweep's triggers from copying what it erases. See copies.sql. */
final class CopyGuard {
  private static final String STEP =
      """
      IF current_setting('cenotaph.may_copy', true) = 'true' THEN
            IF ${stays} AND NOT cenotaph_private.copies_nothing(${id}, TG_RELID, OLD, NEW, ${spared}) THEN
              RETURN NULL;
            END IF;
          END IF;""";

  private static final String UNDO_REFILL =
      """

          IF pg_trigger_depth() = 1 AND current_setting('cenotaph.may_copy', true) = 'true' AND num_nonnulls(${columns}) > 0 THEN
            IF cenotaph_private.erased(cenotaph_private.minus(${old_owners}, ${new_owners})) <> '{}' THEN
              ${nulls}
            END IF;
          END IF;\
      """;

  private CopyGuard() {}

  static String ofInsert(PersonalTable table) {
    return step(table, names(List.of()), "true");
  }

  static String ofUpdate(PersonalTable table) {
    return step(
        table,
        Quote.join(table.links, " || ", CopyGuard::yetToBeCleared),
        table.anonymizes() ? "true" : Owners.shows(table, "NEW"));
  }

  /** The update that clears a listed copy also runs the trigger that makes it. */
  static String undoRefill(Link link) {
    return link.cleared().isEmpty()
        ? ""
        : Template.of(UNDO_REFILL)
            .with("columns", Quote.list(link.cleared(), column -> column.in("NEW")))
            .with("old_owners", Owners.of(link, "OLD"))
            .with("new_owners", Owners.of(link, "NEW"))
            .with("nulls", Quote.join(link.cleared(), " ", c -> c.in("NEW") + " := NULL;"))
            .sql();
  }

  private static String yetToBeCleared(Link link) {
    return "CASE WHEN cenotaph_private.erased(%s) = '{}' THEN '{}' ELSE %s END"
        .formatted(Owners.of(link, "NEW"), names(link.table().nulledWith(link)));
  }

  private static String names(Collection<Column> columns) {
    return "ARRAY[" + Quote.list(columns, column -> Quote.text(column.name())) + "]::name[]";
  }

  private static String step(PersonalTable table, String spared, String stays) {
    return Template.of(STEP).with("id", table.id).with("spared", spared).with("stays", stays).sql();
  }
}
