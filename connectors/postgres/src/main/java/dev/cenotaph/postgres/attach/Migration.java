package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Declarations;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Renames;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.online.Session;
import dev.cenotaph.postgres.online.Step;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An attach in one transaction, which takes the fence off and can run the team's statements first.
 * It is the only way to change an attached table's links, since the stamps that were copied from
 * that table must change in the same moment.
 */
final class Migration {
  private static final String WRITTEN =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation)), 0)::bigint FROM tree""";

  private static final String FILES =
      """
      SELECT coalesce(string_agg(pg_relation_filenode(relation)::text, ' ' ORDER BY relation), '')
      FROM cenotaph.member WHERE root = ?::bigint""";

  /**
   * A row follows its parent, unless it is hidden or its key has passed to a stranger. Its erased
   * owners stay for their sweeps, and so do its last ones if no live owner points at it.
   */
  private static final String FOLLOWED =
      """
      (SELECT CASE WHEN NOT ${applies} THEN '{}'
          WHEN now IS NULL OR erased = was AND was <> '{}' THEN was
          WHEN ${is_referred_to} AND now <@ erased THEN was
          WHEN NOT (${is_for_ever} OR was = '{}' OR was && now) THEN was
          WHEN cenotaph_private.erased(now) = now THEN cenotaph_private.tidy(erased || now)
          ELSE cenotaph_private.tidy(erased || cenotaph_private.minus(now, cenotaph_private.erased(now))) END
        FROM (SELECT ${stamp}, cenotaph_private.erased(${stamp}), ${parent} OFFSET 0) s (was, erased, now))""";

  /** It differs once a table's rows have been written, or rewritten by a change of type. */
  private record Trace(long rows, String files) {}

  private final Session session;
  private final PostgresConfig config;
  private final String statements;

  private Migration(Session session, PostgresConfig config, String statements) {
    this.session = session;
    this.config = config;
    this.statements = statements;
  }

  static void run(Session session, PostgresConfig config, String statements) throws IOException {
    List<String> tables =
        session.transaction(
            sql -> {
              Requirements.format(sql);
              Format.requireAttached(sql);
              return Stream.concat(
                      Preparing.withAttachedTables(sql, Schema.entries(sql)).stream(),
                      config.tables().stream().map(PostgresConfig.Listed::name))
                  .toList();
            });
    session.atomically(tables, new Migration(session, config, statements)::underLocks);
    session.run(session.transaction(sql -> Preparation.validations(sql, Schema.read(sql))));
  }

  private boolean underLocks(Sql sql) throws SQLException, IOException {
    Renames renames = new Renames(sql);
    List<Schema.Entry> attached = Schema.entries(sql);
    // An entry that is not among those has a renamed column, whose name another may have taken.
    Census before =
        new Census(
            sql, renames.in(attached), entry -> mayChange(entry) || !attached.contains(entry));
    Map<Long, Trace> traces = new HashMap<>();
    for (Schema.Entry entry : attached) {
      traces.put(entry.oid(), trace(sql, entry.oid()));
    }
    sql.script(Switch.TAKE_IN + "SELECT cenotaph_private.unguard_all();\n" + Preparing.UNDO);
    for (Schema.Entry entry : before.entries()) {
      sql.script(loosen(entry));
    }
    if (!statements.isBlank()) {
      sql.script(ChangedIds.WATCH);
      sql.run("SELECT cenotaph_private.use_teams_path()");
      // Inside a function, a COMMIT is an error, and cannot leave the tables unfenced.
      sql.script("DO " + Quote.body("BEGIN EXECUTE " + Quote.body(statements) + "; END"));
      sql.script("SET LOCAL search_path = pg_catalog, pg_temp;" + ChangedIds.STOP_WATCHING);
      requireNoneDropped(sql, attached);
    }
    List<Schema.Entry> earlier = renames.in(attached);
    Change change =
        Change.of(sql, config, Format.CURRENT, earlier, Declarations.withThoseOf(sql, config));
    Set<PersonalTable> changed = new HashSet<>(change.relinked());
    for (PersonalTable table : change.schema().tables) {
      Trace was = traces.get(table.oid);
      Trace now = trace(sql, table.oid);
      if (was != null && !now.equals(was)) {
        changed.add(table);
        // The statements cannot have stated a reopened subject's generation.
        boolean written = now.rows != was.rows && !table.subjectLinks().isEmpty();
        sql.script(written ? Switch.date(table, "true") : "");
      }
    }
    List<PersonalTable> outdated = change.withThoseBelow(changed);
    sql.script(SharedScripts.functions());
    List<Step> steps = new ArrayList<>(List.of(EventTriggers.require()));
    for (PersonalTable table : change.schema().tables) {
      Preparation preparation = new Preparation(sql, change, table);
      preparation.rows().requireFit();
      steps.addAll(preparation.stepsUnderLocks());
      steps.addAll(new ReplacedLinks(sql, change, table).handOver());
      if (outdated.contains(table)) {
        steps.addAll(stampAgain(table));
      }
    }
    session.run(steps);
    for (PersonalTable table : change.schema().tables) {
      if (!change.accepts(table)) {
        before.requireNoneLostOrShown(sql, table);
        new ReplacedLinks(sql, change, table).requireNoOwnerLost(sql);
      }
      if (changed.contains(table)) {
        ChangedIds.requireNoneAhead(sql, table);
      }
    }
    sql.script(Quote.join(outdated, "", table -> Switch.verifyAgain(table, "true")));
    sql.script(Switch.script(sql, change));
    sql.script(statements.isBlank() ? "" : ChangedIds.TAKE_STAMPS_ALONG);
    return true;
  }

  private static void requireNoneDropped(Sql sql, List<Schema.Entry> attached) throws SQLException {
    for (Schema.Entry entry : attached) {
      checkArgument(
          entry.isGone()
              || sql.holds(
                  "SELECT EXISTS (SELECT FROM pg_class WHERE oid = ?::bigint)", entry.oid()),
          "The statements drop %s, and a copy of it may not say whose each row is. Alter that table in place, or"
              + " make it a partition of a new parent. If it is to go, drop it before you attach",
          entry.name());
    }
  }

  /** Whether the statements name the table, or the file gives it other links. */
  private boolean mayChange(Schema.Entry entry) {
    PostgresConfig.Listed was = entry.rule().listed();
    String bare = entry.name().substring(entry.name().lastIndexOf('.') + 1).replace("\"", "");
    return statements.toLowerCase(Locale.ROOT).contains(bare.toLowerCase(Locale.ROOT))
        || config.tables().stream().noneMatch(was::equals);
  }

  private static Trace trace(Sql sql, long oid) throws SQLException {
    checkArgument(
        sql.holds("SELECT current_setting('track_counts')::boolean"),
        "This needs the server's track_counts on, to tell which tables have been written");
    return new Trace(sql.number(WRITTEN, oid), sql.texts(FILES, oid).get(0));
  }

  /** Its constraints would stand in the way of new rows, of new types and of new stamps. */
  private static String loosen(Schema.Entry entry) {
    String block =
        """
        DECLARE
          statement text;
        BEGIN
          FOR statement IN SELECT format('ALTER TABLE %%s DROP CONSTRAINT %%I', conrelid::regclass, conname) FROM pg_constraint
              WHERE conrelid = %1$s::regclass AND contype = 'c' AND conname ~ '^cenotaph_owner_'
              UNION ALL SELECT format('ALTER TABLE %%s ALTER %%I SET DEFAULT 1', attrelid::regclass, attname) FROM pg_attribute
              WHERE attrelid = %1$s::regclass AND attname ~ '^cenotaph_generation' LOOP
            EXECUTE statement;
          END LOOP;
        END"""
            .formatted(Quote.text(entry.name()));
    return "DO " + Quote.body(block);
  }

  private static List<Step> stampAgain(PersonalTable table) {
    List<Step> steps = new ArrayList<>();
    for (Link.Subject link : table.subjectLinks()) {
      steps.add(
          BackFill.rewriting(
              "Following the ids in " + table.name,
              table,
              link.stamp().sql() + " = NULL",
              link.present("t") + " AND " + link.stamp().in("t") + " IS NOT NULL"));
    }
    for (Link.Join link : table.joins()) {
      String stamp =
          Template.of(FOLLOWED)
              .with("applies", link.applies("t"))
              .with("is_referred_to", link instanceof Link.Referrer)
              .with("is_for_ever", link.choice().reuse() == Reuse.NEVER)
              .with("stamp", link.stamp().in("t"))
              .with("parent", Owners.peek(link, "t"))
              .sql();
      steps.add(
          BackFill.rewriting(
              "Stamping the rows of " + table.name + " again",
              table,
              link.stamp().sql() + " = " + stamp,
              link.stamp().in("t") + " <> " + stamp));
    }
    return steps;
  }
}
