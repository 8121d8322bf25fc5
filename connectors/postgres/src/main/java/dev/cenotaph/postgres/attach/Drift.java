package dev.cenotaph.postgres.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.online.Session;
import dev.cenotaph.postgres.rules.LinkCheck;
import dev.cenotaph.postgres.rules.RuleCheck;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Holds the rules in force against the tables as migrations have left them. A change is harmless if
 * attach's own checks still pass, and attach would still make the same fence.
 */
public final class Drift {
  private static final String NOTE =
      "INSERT INTO cenotaph.made_by VALUES (%s, %s) ON CONFLICT (attached) DO UPDATE SET digest = excluded.digest;\n";

  private Drift() {}

  /** What breaks the fence, or else why attach would now refuse the rules in force. */
  public static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults = new ArrayList<>(Faults.ofTheFence(sql));
    if (faults.stream().noneMatch(StoreFault::getMayHoldErasedRows)) {
      misfit(sql, table -> true).ifPresent(faults::add);
    }
    return faults;
  }

  /** Those faults, and all the store's others that the catalogue shows. */
  public static List<StoreFault> withAllOthers(Sql sql, PostgresConfig config) throws SQLException {
    List<StoreFault> faults = new ArrayList<>(faults(sql));
    Copies.suspects(sql).forEach(suspect -> faults.add(Copies.fault(suspect)));
    return Faults.ofTheStore(sql, config, faults);
  }

  /** It is empty for a table that has been dropped, which is a fault of its own. */
  public static Optional<StoreFault> misfit(Sql sql, Predicate<PersonalTable> matters)
      throws SQLException {
    List<Schema.Entry> entries = Schema.entries(sql);
    if (entries.stream().anyMatch(Schema.Entry::isGone)) {
      return Optional.empty();
    }
    try {
      sql.aside(
          () -> {
            Schema schema = new Schema(sql, entries);
            List<PersonalTable> tables = schema.tables.stream().filter(matters).toList();
            // A new key to a subject is harmless: its rows keep only that subject's erasure
            // partial.
            LinkCheck.require(sql, schema, tables, table -> true);
            RuleCheck.require(sql, schema, tables);
            return true;
          });
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      if (e.getCause() instanceof SQLException cause && Session.isConflict(cause)) {
        throw cause;
      }
      String problem =
          "no longer fit the tables; undo that migration, or change the file and attach again. ";
      return Optional.of(
          Faults.of(StoreFault.Kind.BROKEN_FENCE, "The rules", problem + e.getMessage(), false));
    }
  }

  /** The statements by which an attach records what it has made these tables' fences by. */
  static String note(Sql sql, Schema schema, List<PersonalTable> fenced) throws SQLException {
    List<Schema.Entry> stored = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      // The server reorders an object's keys.
      Rule rule = Rule.parse(sql.texts("SELECT ?::jsonb::text", table.rule.json()).get(0));
      stored.add(new Schema.Entry(table.id, table.oid, table.name, rule));
    }
    stored.sort(Comparator.comparing(Schema.Entry::id));
    Schema asRead = new Schema(sql, stored);
    List<Integer> ids = fenced.stream().map(table -> table.id).toList();
    return Quote.join(
        asRead.tables.stream().filter(table -> ids.contains(table.id)).toList(),
        "",
        table -> note(table.id, Quote.text(digest(asRead, table))));
  }

  static String note(int id, String digestSql) {
    return NOTE.formatted(id, digestSql);
  }

  /**
   * The tables whose fence would now be made otherwise, as after a new foreign key. Parents come
   * first. It is empty during a fault.
   */
  public static List<PersonalTable> outdated(Sql sql) throws SQLException {
    if (!faults(sql).isEmpty()) {
      return List.of();
    }
    Schema schema = Schema.read(sql);
    List<String> known = sql.texts("SELECT digest FROM cenotaph.made_by");
    return schema.tables.stream().filter(table -> !known.contains(digest(schema, table))).toList();
  }

  /** Makes one table's fence anew, unless an attach is running or something else is wrong. */
  public static boolean renew(Sql sql, PersonalTable outdated) throws SQLException {
    if (!sql.holds("SELECT pg_try_advisory_xact_lock(" + Session.TURN + ")")) {
      return false;
    }
    // This mode stops no app, and is waited for until the server has cancelled any autovacuum.
    sql.script(
        "SET LOCAL lock_timeout = '2s'; LOCK " + outdated.name + " IN SHARE UPDATE EXCLUSIVE MODE");
    sql.script("SET LOCAL lock_timeout = '100ms'; SET LOCAL cenotaph.changing = on");
    if (!faults(sql).isEmpty()) {
      return false;
    }
    Schema schema = Schema.read(sql);
    for (PersonalTable table : schema.tables) {
      if (table.id == outdated.id) {
        FenceScript fence = new FenceScript(schema, table);
        sql.script(
            (sql.holdsPlain(fence.canBeExtended())
                    ? fence.extend()
                    : "LOCK " + table.name + ";" + fence.enforceAlone())
                + note(table.id, Quote.text(digest(schema, table)))
                + "SELECT cenotaph_private.number_columns();"
                + SharedScripts.privileges());
      }
    }
    return true;
  }

  private static String digest(Schema schema, PersonalTable table) {
    return Hashing.sha256()
        .hashString(new FenceScript(schema, table).enforceAlone(), UTF_8)
        .toString();
  }
}
