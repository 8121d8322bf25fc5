package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** The functions that one table's policy and triggers call. */
final class TableFunctions {
  static final String AS_OWNER =
      "SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off";

  private final Schema schema;
  private final PersonalTable table;
  private final List<Column> judged;
  private final Claims claims = new Claims();

  TableFunctions(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
    judged = List.copyOf(table.judgedColumns());
  }

  /** A call that gives the best claim to a row by any link, as JSON, or null if it has none. */
  static String bestClaim(PersonalTable table, String row) {
    return claim(table, 0, row, true);
  }

  /** The same by one link. */
  static String bestClaim(Link link, String row) {
    return claim(link.table(), link.number(), row, true);
  }

  /** The same, but it trusts no fence, so it gives the first claim and works with no lease. */
  static String anyClaim(PersonalTable table, String row) {
    return claim(table, 0, row, false);
  }

  private static String claim(PersonalTable table, int link, String row, boolean open) {
    return "%s(%d, %s, %b)"
        .formatted(
            table.object("owner"), link, Quote.list(table.judgedColumns(), c -> c.in(row)), open);
  }

  /** A call that says whether a row has a live claim, and may miss one. */
  static String plainlyShows(PersonalTable table, String row) {
    return callRowTest(table, "shows", row);
  }

  /** A call that says whether a row has a claim to show that is not in doubt, or needs none. */
  static String isDated(PersonalTable table, String row) {
    return callRowTest(table, "dated", row);
  }

  private static String callRowTest(PersonalTable table, String name, String row) {
    return "%s(%s)"
        .formatted(table.object(name), Quote.list(table.judgedColumns(), c -> c.in(row)));
  }

  /** That an update fills in a column which anonymizing sets to null. */
  static String refilled(PersonalTable table) {
    return Quote.any(
        table.nulled(),
        column -> "num_nulls(OLD.%1$s) > num_nulls(NEW.%1$s)".formatted(column.sql()));
  }

  String sql() {
    StringBuilder sql = new StringBuilder(owner() + (table.joins() > 0 ? shows() : ""));
    sql.append(new SharedRowGuard(schema, table).function());
    table.viaLinks().forEach(link -> sql.append(askOwner(link)));
    table.directLinks().stream()
        .filter(link -> link.type().caseBlind())
        .forEach(link -> sql.append(askSpelling(link)));
    // Setting the search path would slow the writes of a simple table, whose code needs none.
    sql.append(
        function(
            table.object("judge") + "() RETURNS trigger",
            table.simple() ? "SECURITY DEFINER" : AS_OWNER,
            new WriteJudge(schema, table).body()));
    return sql + spare() + carried() + dated() + (table.anonymizes() ? anonymized() : "");
  }

  /**
   * Its arguments are a link or 0 for all, the judged columns, and whether the fences can be
   * trusted. It must see a generation that the same statement has just filed.
   */
  private String owner() {
    String all =
        Quote.join(
            table.links,
            "\nUNION ALL ",
            link ->
                "SELECT * FROM (%s) c WHERE $1 IN (0, %d)"
                    .formatted(claims.of(link, "t"), link.number()));
    return function(
        "%s(integer, %s, boolean) RETURNS jsonb"
            .formatted(table.object("owner"), Quote.list(judged, TableFunctions::parameterType)),
        (table.lacksGenerations() ? "" : "STABLE ") + AS_OWNER,
        """
        DECLARE
          " claim" record;
          " best" jsonb;
        BEGIN
          IF $%1$d AND NOT (cenotaph.leased() OR cenotaph.sweeping()) THEN
            PERFORM cenotaph_private.cannot_judge();
          END IF;
          FOR " claim" IN SELECT c.* FROM (SELECT %2$s) t, LATERAL (%3$s) c LOOP
            " best" := jsonb_build_object('subject', " claim".subject, 'generation', " claim".generation,
              'live', " claim".standing AND $%1$d AND cenotaph_private.current(" claim".subject, " claim".generation));
            EXIT WHEN " best" -> 'live' = 'true';
          END LOOP;
          RETURN " best";
        END"""
            .formatted(
                judged.size() + 2,
                fields((i, column) -> "$" + (i + 2) + " AS " + column.sql()),
                all));
  }

  private String shows() {
    return rowTest("shows", Claims.forPolicy().anyLive(table.links, "t"));
  }

  /** A function of the judged columns, which the condition reads as the row {@code t}. */
  private String rowTest(String name, String condition) {
    return function(
        "%s(%s) RETURNS boolean"
            .formatted(table.object(name), Quote.list(judged, TableFunctions::parameterType)),
        "STABLE " + AS_OWNER,
        "BEGIN\n  RETURN (SELECT %s FROM (SELECT %s) t);\nEND"
            .formatted(condition, fields((i, column) -> "$" + (i + 1) + " AS " + column.sql())));
  }

  /** Whether a row may show though the table has undated rows. See undated.sql. */
  private String dated() {
    return rowTest("dated", UndatedRows.shows(table, "t"));
  }

  /**
   * Plain "character" would mean one character in a cast. The widest integer lets a script that was
   * planned before a column is widened run after it.
   */
  static String parameterType(Column column) {
    return switch (column.type()) {
      case "character" -> "bpchar";
      case "smallint", "integer" -> "bigint";
      default -> column.type();
    };
  }

  /** The same for one link, in the form that the link to the database can ask. */
  private String askOwner(Link.Via link) {
    return question(
        "owner",
        link,
        "%s(%d, %s, ($1 -> -1)::boolean)"
            .formatted(
                table.object("owner"),
                link.number(),
                fields((i, column) -> "($1 ->> %d)::%s".formatted(i, parameterType(column)))));
  }

  /** A fenced subject whose id the column takes for the given one, unless that has a fence too. */
  private String askSpelling(Link.Direct link) {
    return "CREATE INDEX %s ON cenotaph_private.fence ((%s));\n"
            .formatted("spelling_%d_%d".formatted(table.id, link.number()), folded(link, "subject"))
        + question(
            "spelling",
            link,
            """
            (SELECT CASE WHEN NOT bool_or(subject = $1 ->> 0) THEN min(subject) END
              FROM cenotaph.fence WHERE %s = %s)"""
                .formatted(folded(link, "subject"), folded(link, "($1 ->> 0)")));
  }

  /** An id in a form that a plain index can compare as the column does. */
  static String folded(Link.Direct link, String id) {
    return link.type().isCitext()
        ? "lower(" + id + " COLLATE \"C\")"
        : id + " COLLATE " + link.type().blindCollation();
  }

  static String questionName(String topic, Link link) {
    return "%s_%d_%d".formatted(topic, link.table().id, link.number());
  }

  static String question(String topic, Link link, String answer) {
    return function(
        "cenotaph_rules.ask_" + questionName(topic, link) + "(jsonb) RETURNS text",
        "",
        "BEGIN\n  RETURN " + answer + ";\nEND");
  }

  /**
   * Stops a trigger, rule or key of the team's, set off by a sweep, from doing what the sweep
   * itself may not. An update of a kept row is left out, or a running total would block the
   * erasure.
   */
  private String spare() {
    Claims sparing = Claims.sparingUndated();
    String anonymized =
        table.anonymizes()
            ? """
            EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = %s
              AND (NOT " live" OR k.xmin = pg_current_xact_id()::xid))"""
                .formatted(KeyedHash.of(table.anonymizedKey("OLD")))
            : "false";
    return function(
        table.object("spare") + "() RETURNS trigger",
        AS_OWNER,
        """
        DECLARE
          " live" boolean := %s;
          " erased" boolean := %s;
          " kept" boolean := CASE WHEN " erased" THEN %s ELSE false END;
        BEGIN
          IF TG_OP = 'DELETE' AND " erased" AND NOT (%b OR " live" OR " kept") THEN
            RETURN OLD;
          ELSIF TG_OP = 'UPDATE' AND " kept" THEN
            RETURN NULL;
          ELSIF TG_OP = 'UPDATE' AND (" erased" OR %s) THEN
            PERFORM cenotaph_private.note_move(to_jsonb(NEW));
            RETURN NEW;
          END IF;
          RAISE 'a trigger, rule or key would %% a row of %% that this erasure must leave as it is',
            lower(TG_OP), TG_RELID::regclass;
        END"""
            .formatted(
                sparing.anyLive(table.links, "OLD"),
                Quote.any(
                    table.links,
                    link ->
                        link instanceof Link.Via via && Shares.anonymizes(via)
                            ? "%s OR EXISTS (%s)"
                                .formatted(
                                    sparing.dead(link, "OLD"), Shares.of(sparing, via, "OLD"))
                            : sparing.dead(link, "OLD")),
                new Retention(schema, sparing, false).kept(table, "OLD"),
                table.anonymizes(),
                anonymized));
  }

  /** A delete, or a write of a joined row, has no column that would show it to be stale. */
  private String carried() {
    return function(
        table.object("carried") + "() RETURNS trigger",
        AS_OWNER,
        """
        BEGIN
          PERFORM cenotaph_private.admit_carried(c.subject, c.generation)
          FROM (%s UNION %s) c WHERE c.standing AND %s;
          RETURN NULL;
        END"""
            .formatted(claims.all(table, "OLD"), claims.all(table, "NEW"), claims.isLive("c")));
  }

  /**
   * Refuses to fill in an anonymized row again, and follows the row if its identity changes. A row
   * can go with no trigger, as by TRUNCATE, so a new one with its identity clears the mark.
   */
  private String anonymized() {
    return function(
        table.object("anonymized") + "() RETURNS trigger",
        AS_OWNER,
        """
        DECLARE
          " hash" bytea := CASE TG_OP WHEN 'INSERT' THEN %s ELSE %s END;
          " was" cenotaph.key := (SELECT k FROM cenotaph.key k WHERE k.hash = " hash" LIMIT 1);
        BEGIN
          IF " was" IS NULL THEN
            RETURN NEW;
          ELSIF TG_OP = 'INSERT' THEN
            DELETE FROM cenotaph.key WHERE hash = " hash" AND xmin <> pg_current_xact_id()::xid
              AND " hash"::text IS DISTINCT FROM current_setting('cenotaph.moving_mark', true)
              AND NOT EXISTS (SELECT FROM %s t WHERE %s);
            RETURN NEW;
          ELSIF TG_OP = 'DELETE' THEN
            -- An update that moves a row to another partition deletes it here.
            DELETE FROM cenotaph.key WHERE hash = " hash" AND NOT EXISTS (SELECT FROM %s t WHERE %s);
            RETURN NULL;
          ELSIF %s AND NOT cenotaph_private.admit(" was".subject, " was".generation) THEN
            -- The rest of the update may be a live owner's.
            %s
          END IF;
          %s;
          RETURN NEW;
        END"""
            .formatted(
                KeyedHash.of(table.anonymizedKey("NEW")),
                KeyedHash.of(table.anonymizedKey("OLD")),
                table.name,
                Quote.all(table.identity(), c -> ValueType.of(c).equal(c, "t", c.in("NEW"))),
                table.name,
                Quote.all(table.identity(), c -> ValueType.of(c).equal(c, "t", c.in("OLD"))),
                refilled(table),
                Quote.join(
                    table.nulled(),
                    " ",
                    c ->
                        "IF num_nulls(OLD.%1$s) = 1 THEN NEW.%1$s := NULL; END IF;"
                            .formatted(c.sql())),
                table.identity().contains(Rule.ROW_ID)
                    ? "NEW.%1$s := OLD.%1$s".formatted(Rule.ROW_ID.sql())
                    : """
                    PERFORM set_config('cenotaph.moving_mark', %1$s::text, true);
                    INSERT INTO cenotaph.key SELECT %1$s, subject, generation, kind, position
                    FROM cenotaph.key WHERE hash = " hash" ON CONFLICT DO NOTHING"""
                        .formatted(KeyedHash.of(table.anonymizedKey("NEW")))));
  }

  private String fields(BiFunction<Integer, Column, String> each) {
    return Quote.list(
        IntStream.range(0, judged.size()).boxed().toList(), i -> each.apply(i, judged.get(i)));
  }

  static String function(String signature, String options, String body) {
    return "CREATE FUNCTION %s LANGUAGE plpgsql %s AS %s;\n"
        .formatted(signature, options, Quote.body(body));
  }
}
