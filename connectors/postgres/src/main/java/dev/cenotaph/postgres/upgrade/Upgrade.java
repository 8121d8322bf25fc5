package dev.cenotaph.postgres.upgrade;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.online.NewIndex;
import dev.cenotaph.postgres.online.Session;
import dev.cenotaph.postgres.online.Step;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The steps that take a database from format 1, 2 or 3 to the point where the fence is replaced.
 */
public final class Upgrade {
  /**
   * Comes before any change to Cenotaph's own tables. A running agent locks the state first too, so
   * it waits here, and holds nothing that the upgrade will need.
   */
  public static final String HOLD_THE_AGENT = "LOCK cenotaph.state;\n";

  private static final String TAKE_OWNERS =
      """
      WITH taken AS (DELETE FROM cenotaph.upgrade_owners WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM cenotaph.upgrade_owners LIMIT 10000)) RETURNING owner)
      SELECT DISTINCT owner FROM taken""";

  private static final String WATCH_RECORDS =
      """
      CREATE OR REPLACE TRIGGER upgrade AFTER INSERT OR UPDATE OR DELETE ON cenotaph.key
      FOR EACH ROW EXECUTE FUNCTION cenotaph_rules.upgrade_record();""";

  private static final String PUBLISHED =
      """
      SELECT DISTINCT format('The publication %I will carry the new columns, and an update of each stamped row', pubname)
      FROM pg_publication_tables JOIN cenotaph.member ON relation = format('%I.%I', schemaname, tablename)::regclass""";

  private final int format;
  private final Schema schema;
  private final List<String> undated;
  private final List<Restamping> work = new ArrayList<>();

  /** Those of them whose first pass is yet to be finished, with the parts that it has left. */
  private final Map<Restamping, Map<String, String>> unstamped = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if the upgrade would have to guess. */
  public Upgrade(Sql sql, int format, Schema schema, List<String> accept, boolean anyErased)
      throws SQLException {
    this.format = format;
    this.schema = schema;
    List<OldTable> old = OldTable.all(sql, format);
    Obstacles.requireNoRowsCutLoose(sql, format, accept);
    undated =
        format == 1 ? List.of() : sql.texts("SELECT DISTINCT attached::text FROM cenotaph.dating");
    List<Mapping> mappings = new ArrayList<>();
    Mapping.Context context = new Mapping.Context(format, schema, accept, anyErased, old, mappings);
    for (PersonalTable table : schema.tables) {
      OldTable was = old.stream().filter(each -> each.oid() == table.oid).findAny().orElse(null);
      checkArgument(was != null, Obstacles.DAMAGED, table.name);
      Obstacles.requireChoices(table, was);
      if (format == 1) {
        Obstacles.requireSameSubject(table, was);
      } else {
        mappings.add(new Mapping(context, table, was, new OldCode(sql, was)));
      }
    }
    Map<PersonalTable, Mapping> byTable = Maps.uniqueIndex(mappings, mapping -> mapping.table);
    for (Mapping mapping : mappings) {
      if (mapping.hasWork()) {
        work.add(new Restamping(mapping, table -> requireNonNull(byTable.get(table))));
      }
    }
    for (Restamping table : work) {
      // A new partition can give owners to the rows that join it.
      boolean belowNewRows =
          unstamped.keySet().stream()
              .anyMatch(
                  above -> table.joins().stream().anyMatch(join -> join.target() == above.table()));
      Map<String, String> parts = belowNewRows ? table.allParts(sql) : table.partsToPass(sql);
      if (!parts.isEmpty()) {
        unstamped.put(table, parts);
      }
    }
  }

  /** Refuses a database whose old fence cannot say whose its rows are. */
  public static void requirePossible(Sql sql, int format) throws SQLException {
    Obstacles.requireNone(sql, format, OldTable.all(sql, format));
  }

  /** The same for format 4, whose rules are put back in force by the names that they have. */
  public static void requireSameNames(Sql sql) throws SQLException {
    Obstacles.requireSameNames(sql);
  }

  /** The attached tables, with those of their columns that the new format takes over. */
  public static List<Schema.Entry> entries(Sql sql, int format) throws SQLException {
    return OldTable.all(sql, format).stream().map(OldTable::entry).toList();
  }

  /** Reads the tables, and refuses any row whose owner is in doubt. */
  public void requireNoDoubt(Sql sql) throws SQLException {
    for (Restamping table : unstamped.keySet()) {
      table.requireNoDoubtAhead(sql);
    }
  }

  /** The indexes that only the upgrade needs, since the team's tables lack them. */
  public List<NewIndex> lookUpIndexes(Sql sql) throws SQLException {
    Set<NewIndex> indexes = new LinkedHashSet<>();
    for (Restamping table : work) {
      for (Link.Join join : table.joins()) {
        NewIndex.ifMissing(sql, join.table(), join.columns()).ifPresent(indexes::add);
        NewIndex.ifMissing(sql, join.target(), join.targetColumns()).ifPresent(indexes::add);
      }
    }
    return List.copyOf(indexes);
  }

  /** Once the tables have their columns. All triggers stand before any row is stamped. */
  public List<Step> stamping() {
    List<Step> steps = new ArrayList<>();
    if (format > 1) {
      steps.add(
          Step.plain(
              "Letting the upgrade past the old fence", Sql.resource("upgrade/let-pass.sql")));
      steps.add(
          Step.locked("Following the old agent's sweeps", List.of("cenotaph.key"), WATCH_RECORDS));
    }
    for (Restamping table : unstamped.keySet()) {
      String name = table.table().name;
      steps.add(
          Step.locked(
              "Following writes to " + name,
              List.of(name),
              table.markingTrigger(requireNonNull(unstamped.get(table)))));
      for (Link.Join join : table.joins()) {
        String target = join.target().name;
        steps.add(
            Step.locked(
                "Following the keys of " + target + " for " + name,
                List.of(target),
                table.queueingTrigger(join)));
      }
    }
    unstamped.forEach((table, parts) -> steps.add(table.firstPass(parts)));
    return steps;
  }

  /**
   * Stamps the rows that writes have outdated, until one round finds little. It needs the stamps'
   * indexes.
   */
  public void catchUp(Session session) throws IOException {
    for (int round = 1; !work.isEmpty(); round++) {
      boolean behind = false;
      for (Sql.Work<Boolean> chore : session.transaction(this::chores)) {
        while (session.givingWay(chore).orElse(true)) {
          behind = true;
          session.report("catching up with the apps' writes, in round " + round);
        }
      }
      if (!behind) {
        return;
      }
    }
  }

  public Step catchingUp() {
    return new Step(
        "Stamping the rows that apps have written since",
        "",
        session -> {
          catchUp(session);
          session.transaction(
              sql -> {
                for (Restamping table : work) {
                  table.requireNoDoubt(sql);
                }
                return true;
              });
        });
  }

  /** Parents come first, so with no writer, one round leaves nothing. */
  private List<Sql.Work<Boolean>> chores(Sql sql) throws SQLException {
    List<Sql.Work<Boolean>> chores = new ArrayList<>(List.of(this::markOwners));
    for (Restamping table : work) {
      chores.addAll(table.chores(sql));
    }
    return chores;
  }

  private boolean markOwners(Sql sql) throws SQLException {
    List<String> owners = sql.texts(TAKE_OWNERS);
    if (!owners.isEmpty()) {
      String array = "ARRAY[" + Quote.list(owners, Quote::text) + "]";
      sql.script(Quote.join(work, "", table -> table.markOwners(array)));
    }
    return !owners.isEmpty();
  }

  /** With every table locked: stamps the last rows, or throws if one is in doubt. */
  public void finish(Sql sql) throws SQLException, IOException {
    if (work.isEmpty()) {
      return;
    }
    for (Sql.Work<Boolean> chore : chores(sql)) {
      boolean more = true;
      while (more) {
        more = chore.run(sql);
      }
    }
    for (Restamping table : work) {
      checkArgument(
          table.partsToPass(sql).isEmpty(),
          "%s has gained a partition since its rows were stamped. Attach again",
          table.table().name);
      table.requireNoMark(sql);
    }
    sql.script(
        """
        RESET session_replication_role; RESET cenotaph.upgrading;
        RESET enable_seqscan; RESET enable_hashjoin; RESET enable_mergejoin""");
  }

  /** Takes the old fence off, and keeps the fences, progress and refusals. */
  public String leave() {
    return HOLD_THE_AGENT
        + undo()
        + Sql.resource(format == 1 ? "upgrade/leave-format-1.sql" : "upgrade/leave-format-3.sql")
        + Sql.resource("upgrade/drop-old-code.sql");
  }

  /**
   * Once Cenotaph's own tables have the new format. It shuts the old agent out, and passes on the
   * searches for undated rows that it had not finished. Format 1 cannot date a new reference.
   */
  public String carryOver() {
    Stream<String> mentioning =
        schema.tables.stream()
            .filter(table -> format == 1 && table.links.size() > 1)
            .map(table -> Integer.toString(table.id));
    return Sql.resource("upgrade/carry-over.sql")
        + Stream.concat(undated.stream(), mentioning)
            .map(id -> "INSERT INTO cenotaph.dating (attached) VALUES (" + id + ");\n")
            .collect(joining());
  }

  /** Takes away what an upgrade that was cut short has added, but for the columns. */
  public static String undo() {
    return Sql.resource("upgrade/undo.sql");
  }

  /** What apps could do under the older release, and now need a setting for. */
  public List<String> notes(Sql sql) throws SQLException {
    List<String> notes = new ArrayList<>(sql.texts(PUBLISHED));
    List<String> fixed =
        schema.tables.stream().filter(table -> !table.moves()).map(table -> table.name).toList();
    if (!fixed.isEmpty()) {
      notes.add(
          "An update that gives a row to another owner will get CE006 in "
              + String.join(", ", fixed)
              + ". Give a table \"moves\": true if apps do that");
    }
    for (Link.Join join : schema.joins()) {
      if (!schema.enforced(join) && !join.via().strangers()) {
        notes.add(
            "A row of %s will get CE005 unless its row of %s is there when it commits%s"
                .formatted(
                    join.table().name,
                    join.target().name,
                    join instanceof Link.Referrer
                        ? ". Give that via \"strangers\": true if apps write it first"
                        : ""));
      }
    }
    return notes;
  }
}
