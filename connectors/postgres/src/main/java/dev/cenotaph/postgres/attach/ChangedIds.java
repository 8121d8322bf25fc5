package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.online.Pages;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The ids that a {@link Migration} changes, while no judge looks. A live subject's row takes the
 * present generation of its new id.
 */
final class ChangedIds {
  static final String WATCH = Sql.resource("attach/changed-ids.sql");
  static final String STOP_WATCHING = "DROP FUNCTION cenotaph_private.follow_id CASCADE";

  /**
   * Once the fence is back. If an id has left every subject column for one other, so do the stamps
   * that no join leads to any more.
   */
  static final String TAKE_STAMPS_ALONG =
      """
      DO $$
      DECLARE
        changed record;
        attached integer;
        remains boolean;
      BEGIN
        UPDATE cenotaph.state SET ids_changed_at_ms = cenotaph.now_ms() WHERE EXISTS (TABLE pg_temp.cenotaph_changed_id);
        <<ids>>
        FOR changed IN SELECT was, min(now) AS now FROM pg_temp.cenotaph_changed_id GROUP BY was HAVING count(*) = 1 LOOP
          FOR attached IN SELECT id FROM cenotaph.attached LOOP
            EXECUTE format('SELECT cenotaph_rules.has_id_%s($1, $2)', attached) INTO remains
              USING cenotaph_private.subject_of(changed.was), cenotaph_private.generation_of(changed.was);
            CONTINUE ids WHEN remains;
          END LOOP;
          FOR attached IN SELECT id FROM cenotaph.attached LOOP
            EXECUTE format('SELECT cenotaph_rules.replace_owner_%s($1, $2)', attached) USING changed.was, changed.now;
          END LOOP;
        END LOOP;
      END $$""";

  private static final String AHEAD =
      "%s t WHERE %s AND %s > 1 AND %3$s > coalesce((SELECT f.generation FROM cenotaph.fence f WHERE f.subject = %s), 1)";

  private ChangedIds() {}

  /** No erasure looks for a generation that its subject has yet to reach. */
  static void requireNoneAhead(Sql sql, PersonalTable table) throws SQLException {
    for (Link.Subject link : table.subjectLinks()) {
      Optional<String> row =
          Pages.anyRow(
              sql,
              AHEAD.formatted(
                  table.name, link.present("t"), link.generation().in("t"), link.subject("t")));
      checkArgument(
          row.isEmpty(),
          "%s has rows of a generation that their subject has never had, such as %s. Leave an erased subject's rows under their id",
          table.name,
          row.orElse(""));
    }
  }
}
