package dev.cenotaph.postgres;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The triggers of a table that others join, which follow its keys as they change hands.
 *
 * <p>The rows under a key stay with its last holder until someone else takes it. Nobody can take it
 * while that would give them an erased subject's rows.
 */
final class KeyHolders {
  private static final String NEW = "\" new\"";
  private static final String OLD = "\" old\"";

  private final Schema schema;
  private final PersonalTable table;
  private final List<Link.Via> links;
  private final Set<Column> deciding;
  private final Claims claims = new Claims();

  KeyHolders(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
    links = schema.linksTo(table);
    deciding = new LinkedHashSet<>(schema.joinedColumns(table));
    deciding.addAll(table.judgedColumns());
  }

  /** By name. Those that run before the write come after the judge, which may drop the row. */
  Map<String, String> triggers(String member) {
    Map<String, String> triggers = new LinkedHashMap<>();
    if (!links.isEmpty()) {
      String each =
          " ON %s FOR EACH ROW WHEN (%%sNOT cenotaph.sweeping()) EXECUTE FUNCTION %s()"
              .formatted(member, table.object("holders"));
      String changed = "NOT " + WriteJudge.same(deciding) + " AND ";
      triggers.put("zzz_cenotaph_key", "BEFORE INSERT OR DELETE" + each.formatted(""));
      triggers.put("zzz_cenotaph_rekey", "BEFORE UPDATE" + each.formatted(changed));
      triggers.put("zzz_cen_keyed", "AFTER INSERT OR DELETE" + each.formatted(""));
      triggers.put("zzz_cen_rekeyed", "AFTER UPDATE" + each.formatted(changed));
    }
    return triggers;
  }

  String truncateTrigger() {
    return links.isEmpty()
        ? ""
        : FenceScript.statementTrigger("zzz_cen_truncate", "TRUNCATE", table.object("emptied"));
  }

  /**
   * A statement that records the keys of a row which a subscriber drops, as its sweep would have.
   */
  String noteDropped() {
    return links.isEmpty() ? "" : "PERFORM " + table.object("dropped") + "(NEW);";
  }

  String functions() {
    if (links.isEmpty()) {
      return "";
    }
    return Quote.join(
            links, "", link -> rowTests(link) + isHeld(link) + isTaken(link) + askInUse(link))
        + TableFunctions.function(
            table.object("dropped") + "(" + NEW + " record) RETURNS void",
            TableFunctions.AS_OWNER,
            "BEGIN\n" + forEachLink(this::record) + "END")
        + TableFunctions.function(
            table.object("leave_all") + "(\" part\" regclass, \" dropped\" boolean) RETURNS void",
            "SET jit = off",
            "BEGIN\n" + forEachLink(this::leaveAll) + "END")
        + TableFunctions.function(
            table.object("emptied") + "() RETURNS trigger",
            TableFunctions.AS_OWNER,
            "BEGIN\nPERFORM %s(TG_RELID, false);\nRETURN NULL;\nEND"
                .formatted(table.object("leave_all")))
        + TableFunctions.function(
            table.object("holders") + "() RETURNS trigger",
            TableFunctions.AS_OWNER,
            """
            DECLARE
              %1$s ALIAS FOR new;
              %2$s ALIAS FOR old;
            BEGIN
              IF TG_WHEN = 'AFTER' THEN
                IF TG_OP <> 'INSERT' THEN
            %3$s    END IF;
                IF TG_OP <> 'DELETE' THEN
            %4$s    END IF;
                RETURN NULL;
              END IF;
              IF TG_OP <> 'DELETE' AND cenotaph.leased() THEN
            %5$s  END IF;
              IF TG_OP <> 'INSERT' THEN
            %6$s  END IF;
              IF TG_OP = 'DELETE' THEN
                RETURN OLD;
              END IF;
              RETURN NEW;
            END"""
                .formatted(
                    NEW,
                    OLD,
                    forEachLink(link -> forget(link, OLD, call("is_held", link))),
                    forEachLink(link -> forget(link, NEW, claims.joinsLiveRow(link, "k")))
                        + forEachLink(this::noteRetaken)
                        + DeletedAccounts.afterUpdate(table, OLD, NEW),
                    forEachLink(this::refuseIfInUse),
                    forEachLink(this::leave)));
  }

  private String forEachLink(Function<Link.Via, String> statement) {
    return Quote.join(links, "", link -> statement.apply(link) + ";\n");
  }

  /**
   * An erased subject's own write is left to the judge, which audits it. So is a subscriber's
   * update that hands on a row with its key.
   */
  private String refuseIfInUse(Link.Via link) {
    String question = TableFunctions.questionName("in_use", link);
    String key =
        "jsonb_build_array(" + Quote.list(link.pairs(), pair -> pair.other().in(NEW)) + ")";
    return """
        IF (CASE WHEN cenotaph.sees_all() THEN cenotaph_rules.ask_%1$s(%2$s)
            ELSE cenotaph_private.newest('%1$s', %2$s) END)::boolean THEN
          IF NOT cenotaph_private.dead(%3$s)
              AND NOT (TG_OP = 'UPDATE' AND %5$s AND cenotaph_private.replicating() AND cenotaph_private.dead(%6$s)) THEN
            %7$s
            PERFORM cenotaph_private.key_in_use(TG_RELID, %3$s, %4$s);
          END IF;
        END IF"""
        .formatted(
            question,
            key,
            TableFunctions.bestClaim(table, NEW),
            Quote.text(link.table().name),
            sameKey(link),
            TableFunctions.bestClaim(table, OLD),
            Subscriptions.stall(
                """
                SELECT c.subject FROM (SELECT %s) k, LATERAL (
                  SELECT subject FROM (%s) c UNION SELECT subject FROM cenotaph.key r WHERE %s) c"""
                    .formatted(link.keyOf(NEW), claims.byJoin(link, "k"), link.files("r", "k"))));
  }

  private static String sameKey(Link.Via link) {
    return WriteJudge.same(link.pairs().stream().map(Link.Pair::other).toList());
  }

  /**
   * Until a sweep has recorded the key, a write that was sent before the erasure may yet add rows
   * under it. After that, a row's stamp keeps it from the next holder, if it has one.
   */
  private String askInUse(Link.Via link) {
    return TableFunctions.question(
        "in_use",
        link,
        """
        (SELECT CASE WHEN EXISTS (SELECT FROM (%1$s) c WHERE c.standing AND NOT (%2$s) AND NOT EXISTS (
              SELECT FROM cenotaph.key r WHERE (%3$s OR %4$s) AND r.subject = c.subject AND r.generation = c.generation))
            THEN NOT %5$s
          WHEN NOT EXISTS (SELECT FROM cenotaph.key r WHERE %3$s) OR %5$s THEN false
          ELSE %6$s END
        FROM (SELECT %7$s FROM (SELECT %8$s) j) k)"""
            .formatted(
                claims.byJoin(link, "k"),
                claims.isLive("c"),
                link.files("r", "k"),
                KeyForm.matches(Shares.forms(link), "r.hash", "k"),
                claims.joinsLive(link, "k"),
                call("has_erased_rows", link),
                link.keyOf("j"),
                Quote.list(
                    link.pairs().stream().map(Link.Pair::other).distinct().toList(),
                    column ->
                        "($1 ->> %d)::%s AS %s"
                            .formatted(
                                link.pairs().stream()
                                    .map(Link.Pair::other)
                                    .toList()
                                    .indexOf(column),
                                TableFunctions.parameterType(column),
                                column.sql()))));
  }

  /** It runs before the write, so that the rows which a cascade reaches still have their owners. */
  private String leave(Link.Via link) {
    return dropTaken(link, "", OLD)
        + ";\n"
        + noteFormer(
            link,
            "",
            OLD,
            "CASE WHEN TG_OP = 'DELETE' OR NOT %s THEN %s ELSE %s IS NULL END"
                .formatted(
                    sameKey(link),
                    schema.enforced(link) ? hasRows(link) : "true",
                    TableFunctions.bestClaim(table, NEW)));
  }

  /**
   * For a part that is truncated, dropped or detached. A foreign key leaves no rows under it, but
   * the team may have dropped that key since, and a DROP may take it along.
   */
  private String leaveAll(Link.Via link) {
    String part = "ONLY " + FenceScript.MEMBER + " t,";
    return """
        IF " dropped" OR NOT %s THEN
          EXECUTE format(%s, " part");
          EXECUTE format(%s, " part");
          %s
        END IF"""
        .formatted(
            Quote.any(schema.enforcing(link), key -> key.stands(link.table().name)),
            FenceScript.format(dropTaken(link, part, "t")),
            FenceScript.format(noteFormer(link, part, "t", hasRows(link))),
            LeftBehind.noteUnseen(table));
  }

  /** Those who left before this row's owner must not share the key with it afterwards. */
  private static String dropTaken(Link.Via link, String from, String row) {
    return """
        DELETE FROM cenotaph.former f USING %s LATERAL (SELECT %s) k
        WHERE %s AND CASE WHEN f.left_by <> pg_current_xact_id() THEN %s END"""
        .formatted(from, link.keyOf(row), link.files("f", "k"), taken(link, "k", "f"));
  }

  private String noteFormer(Link.Via link, String from, String row, String leaves) {
    return """
        INSERT INTO cenotaph.former SELECT DISTINCT ON (1, 2, 3) %s, c.subject, c.generation, %s, %s,
            (SELECT coalesce(cenotaph_private.newest('position', NULL)::bigint, 0))
          FROM %s LATERAL (SELECT %s) k, LATERAL (%s) c
          WHERE %s AND c.standing AND %s ON CONFLICT (hash, subject, generation)
          DO UPDATE SET n = excluded.n, position = excluded.position, left_by = excluded.left_by, checked = false,
            check_at = excluded.check_at"""
        .formatted(
            link.form().hash("k"),
            Quote.text(link.form().kind()),
            link.form().texts("k"),
            from,
            link.keyOf(row),
            claims.all(table, row),
            leaves,
            link.present("k"));
  }

  /** A key has no former holders if it is held, or if foreign keys show that no row has it. */
  private String forget(Link.Via link, String row, String held) {
    List<Link.Via> alike =
        links.stream().filter(other -> other.form().kind().equals(link.form().kind())).toList();
    return """
        DELETE FROM cenotaph.former f USING (SELECT %s) k
        WHERE %s AND CASE WHEN f.subject IS NOT NULL THEN %s OR NOT %s END"""
        .formatted(
            link.keyOf(row),
            link.files("f", "k"),
            held,
            !alike.stream().allMatch(schema::enforced)
                ? "true"
                : Quote.any(
                    alike,
                    other ->
                        "(SELECT %s FROM (SELECT %s) k)"
                            .formatted(hasRows(other), other.keyOf(row))));
  }

  private String noteRetaken(Link.Via link) {
    return schema.enforced(link)
        ? "NULL"
        : """
        IF current_setting('transaction_isolation') <> 'read committed' THEN
          INSERT INTO cenotaph.retaken SELECT %s FROM (SELECT %s) k WHERE %s AND %s;
        END IF"""
            .formatted(
                link.form().hash("k"),
                link.keyOf(NEW),
                link.present("k"),
                claims.anyLive(table.links, NEW));
  }

  /**
   * A function that says whether a live subject has the key in a row that nobody is changing. Two
   * holders who leave at once would otherwise each leave it to the other. The error ends the lock.
   * In doubt it says no, as for an old snapshot or a renamed table, since readers look again.
   */
  private String isHeld(Link.Via link) {
    return keyFunction(
        "is_held",
        link,
        """
        BEGIN
          IF NOT cenotaph.sees_all() THEN
            RETURN false;
          ELSIF NOT EXISTS (SELECT FROM (SELECT %s) k, %s t WHERE %s AND %s FOR SHARE OF t SKIP LOCKED) THEN
            RETURN false;
          END IF;
          RAISE no_data_found;
        EXCEPTION WHEN no_data_found THEN
          RETURN true;
        WHEN serialization_failure OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
          RETURN false;
        END"""
            .formatted(
                arguments(link),
                table.name,
                Claims.on(link, "k", "t"),
                claims.anyLive(table.links, "t")));
  }

  /** That a former holder's key is in the row of someone who was live when the former one left. */
  static String taken(Link.Via link, String row, String former) {
    return "cenotaph_rules.%s(%s, %s.position)"
        .formatted(
            TableFunctions.questionName("is_taken", link),
            Quote.list(link.pairs(), pair -> pair.type().cast(pair.own().in(row))),
            former);
  }

  /** A leaver cannot see a transaction that takes the key meanwhile, so readers have to look. */
  private String isTaken(Link.Via link) {
    return TableFunctions.function(
        "cenotaph_rules.%s(%s, bigint) RETURNS boolean"
            .formatted(
                TableFunctions.questionName("is_taken", link),
                Quote.list(link.pairs(), pair -> pair.type().name())),
        "STABLE SET jit = off",
        """
        BEGIN
          RETURN EXISTS (SELECT FROM (SELECT %s) k, %s t, LATERAL (%s) c WHERE %s AND c.standing AND (%s
            OR EXISTS (SELECT FROM cenotaph.fence f
              WHERE f.subject = c.subject AND f.generation = c.generation + 1 AND f.position > $%d)));
        END"""
            .formatted(
                arguments(link),
                table.rows(),
                claims.all(table, "t"),
                Claims.on(link, "k", "t"),
                claims.isLive("c"),
                link.pairs().size() + 1));
  }

  /** That some row of the link's table has the key {@code k}. */
  static String hasRows(Link.Via link) {
    return call("has_rows", link);
  }

  private static String call(String test, Link.Via link) {
    return "cenotaph_rules.%s(%s)"
        .formatted(
            TableFunctions.questionName(test, link),
            Quote.list(link.columns(), column -> column.in("k")));
  }

  /** The function that {@link #hasRows} calls. */
  static String defineHasRows(Link.Via link) {
    return rowTest("has_rows", link, "true");
  }

  private String rowTests(Link.Via link) {
    return defineHasRows(link)
        + rowTest(
            "has_erased_rows", link, claims.pending(link, "t") + Claims.newerThanKey(link, "t"));
  }

  /**
   * A function that says whether a key leads to such a row {@code t}. A joined table that is being
   * renamed or restored may have one, and must not stop the writes to this table.
   */
  private static String rowTest(String name, Link.Via link, String condition) {
    return keyFunction(
        name,
        link,
        """
        BEGIN
          RETURN EXISTS (SELECT FROM (SELECT %s) k, %s t WHERE %s AND %s);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
          RETURN true;
        END"""
            .formatted(arguments(link), link.table().name, link.sameKey("t", "k"), condition));
  }

  private static String keyFunction(String name, Link.Via link, String body) {
    return TableFunctions.function(
        "cenotaph_rules.%s(%s) RETURNS boolean"
            .formatted(
                TableFunctions.questionName(name, link),
                Quote.list(link.pairs(), pair -> pair.type().name())),
        "SET jit = off",
        body);
  }

  /** A select list with such a function's arguments, named as the link's own columns. */
  private static String arguments(Link.Via link) {
    List<Link.Pair> pairs = link.pairs();
    return Quote.list(
        pairs,
        pair -> pair.type().cast("$" + (pairs.indexOf(pair) + 1)) + " AS " + pair.own().sql());
  }

  private String record(Link.Via link) {
    return """
        INSERT INTO cenotaph.key AS r SELECT DISTINCT %s, c.subject, c.generation, %s, f.position, false, NULL::bigint
        FROM (SELECT %s) k, LATERAL (%s) c JOIN cenotaph.fence f USING (subject) WHERE %s AND NOT %s
        ON CONFLICT (hash, subject, generation) DO UPDATE SET released = false"""
        .formatted(
            link.form().hash("k"),
            Quote.text(link.form().kind()),
            link.keyOf(NEW),
            claims.all(table, NEW),
            link.present("k"),
            claims.joinsLive(link, "k"));
  }
}
