package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What becomes of a subject's former keys when the app deletes their account, or gives it another
 * id. An account is a row of a table whose only link is a unique subject column.
 *
 * <p>An app often deletes an account and then asks for its erasure. The subject has not given up
 * the keys that went with it, so the erasure records them though they lead to no row.
 */
final class DeletedAccounts {
  private static final String IS_UNIQUE =
      """
      SELECT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = ?::bigint AND attname = ? AND indisunique AND indnkeyatts = 1 AND indpred IS NULL)""";

  private DeletedAccounts() {}

  /**
   * That the entry {@code f} of {@code cenotaph.former} is a key of an erased subject's deleted
   * account.
   */
  static String had(Link.Via link) {
    return link.listed() ? link.target().object("deleted") + "(f.subject, f.generation)" : "false";
  }

  /** A statement for a joined table's trigger, after an update. */
  static String afterUpdate(PersonalTable table, String old, String now) {
    if (table.links.size() != 1 || !(table.links.get(0) instanceof Link.Direct link)) {
      return "";
    }
    return "IF TG_OP = 'UPDATE' AND %1$s <> %3$s THEN PERFORM %5$s(%1$s, %2$s, %3$s, %4$s); END IF;\n"
        .formatted(
            link.subject(old),
            new Claims().generation(link, old),
            link.subject(now),
            new Claims().generation(link, now),
            table.object("changed_id"));
  }

  static String functions(Sql sql, Schema schema) throws SQLException {
    List<Link.Direct> accounts = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      if (table.links.size() == 1
          && table.links.get(0) instanceof Link.Direct link
          && sql.holds(IS_UNIQUE, table.oid, link.column().name())) {
        accounts.add(link);
      }
    }
    return Quote.join(
        schema.tables.stream().filter(table -> !schema.linksTo(table).isEmpty()).toList(),
        "",
        table -> deleted(table, accounts) + changedId(schema, table, accounts));
  }

  /**
   * Moves the keys that came through this table. A subject who still has an account, or a row that
   * others join, has only handed a row on.
   */
  private static String changedId(Schema schema, PersonalTable table, List<Link.Direct> accounts) {
    List<Link.Direct> remaining =
        Stream.concat(
                accounts.stream(),
                schema.viaLinks().stream()
                    .filter(Link::listed)
                    .flatMap(link -> roots(link.target())))
            .distinct()
            .toList();
    List<String> kinds =
        schema.viaLinks().stream()
            .filter(link -> roots(link.target()).allMatch(table.links::contains))
            .flatMap(link -> link.forms().stream())
            .map(form -> form.kind())
            .toList();
    return TableFunctions.function(
        table.object("changed_id") + "(text, bigint, text, bigint) RETURNS void",
        "SET jit = off",
        """
        BEGIN
          IF %b AND NOT %s THEN
            WITH was AS (DELETE FROM cenotaph.former
              WHERE subject || ' ' || kind BETWEEN $1 || ' ' AND $1 || '!' AND subject = $1 AND generation = $2 AND %s RETURNING *)
            INSERT INTO cenotaph.former AS f SELECT hash, $3, $4, kind, key, position, left_by, checked, check_at, n FROM was
            ON CONFLICT (hash, subject, generation) DO UPDATE SET n = greatest(f.n, excluded.n);
          END IF;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
          RETURN;
        END"""
            .formatted(
                !Collections.disjoint(table.links, accounts),
                Quote.any(remaining, DeletedAccounts::hasRow),
                Quote.any(kinds, kind -> "kind = " + Quote.text(kind))));
  }

  /** The subject has no account, and no row through which the target's rows could be theirs. */
  private static String deleted(PersonalTable target, List<Link.Direct> accounts) {
    List<Link.Direct> emptied = new ArrayList<>(roots(target).toList());
    if (Collections.disjoint(emptied, accounts)) {
      emptied.addAll(accounts);
    }
    return TableFunctions.function(
        target.object("deleted") + "(text, bigint) RETURNS boolean",
        "SET jit = off",
        """
        BEGIN
          RETURN %b AND cenotaph.generation($1) > $2 AND NOT %s;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
          RETURN false;
        END"""
            .formatted(!accounts.isEmpty(), Quote.any(emptied, DeletedAccounts::hasRow)));
  }

  private static String hasRow(Link.Direct link) {
    return """
        EXISTS (SELECT FROM cenotaph_private.as_target($1 COLLATE "default", $2) w, %s t WHERE %s AND %s = $2)"""
        .formatted(
            link.table().name, OwnedRows.sameValue(link, "t"), new Claims().generation(link, "t"));
  }

  private static Stream<Link.Direct> roots(PersonalTable table) {
    return Stream.concat(
        table.directLinks().stream(),
        table.viaLinks().stream().filter(Link::listed).flatMap(link -> roots(link.target())));
  }
}
