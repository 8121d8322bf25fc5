package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Disk;
import dev.cenotaph.postgres.catalog.Descriptions;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * The newest rules that this agent has seen attached, kept on its own disk. A restore brings back
 * the rules of its backup, and a sweep by those would delete rows that must now be kept, or leave
 * rows that must now go. Any thread may call.
 */
final class KnownRules {
  /**
   * A description's digest is of the file, which need not list the tables that their comments
   * declare. A migration that changes ids changes whose rows are whose, as a rule does.
   */
  private static final String NEWEST =
      """
      SELECT concat(digest, (SELECT encode(sha256(convert_to(jsonb_agg(listed ORDER BY listed)::text, 'UTF8')), 'hex')
        FROM cenotaph.attached, jsonb_extract_path(rule, 'listed') listed),
        (SELECT ids_changed_at_ms FROM cenotaph.state)), attached_at_ms
      FROM cenotaph.description ORDER BY 2 DESC LIMIT 1""";

  record Attached(String digest, long atMs) {}

  private final Memo<Attached> memo;
  private final String ofTheFile;
  private Attached newest;

  /** A damaged file is written anew from the database. */
  KnownRules(Disk disk, PostgresConfig config) throws IOException {
    memo = memo(disk);
    ofTheFile = Descriptions.digest(config);
    newest = memo.read().orElse(new Attached("", 0));
  }

  private static Memo<Attached> memo(Disk disk) {
    return new Memo<>(disk, "rules", Attached.class);
  }

  /** Whether this agent has ever seen the database attached. */
  static boolean existOn(Disk disk) {
    return memo(disk).exists();
  }

  /** Remembers the database's rules if they are newer, and says whether they are the newest. */
  boolean follow(Sql sql) throws SQLException, IOException {
    // Taken first, because another thread may see a later attach while this one reads.
    Attached known = newest();
    Attached found = sql.one(NEWEST, row -> new Attached(row.getString(1), row.getLong(2)));
    remember(found);
    return found.atMs >= known.atMs || found.digest.equals(known.digest);
  }

  synchronized Attached newest() {
    return newest;
  }

  synchronized void remember(Attached found) throws IOException {
    if (found.atMs > newest.atMs) {
      memo.write(found);
      newest = found;
    }
  }

  /** The agent's own file speaks for an attach that it was not there to see. */
  List<StoreFault> faults(Sql sql) throws SQLException, IOException {
    if (!follow(sql)) {
      return fault(
          "was restored with older rules than it has had; attach again, and repeat any \"attach --after\" that it has lost",
          true);
    }
    return sql.holds("SELECT ? IN (SELECT digest FROM cenotaph.description)", ofTheFile)
        ? List.of()
        : fault(
            "has never had the rules in the agent's file; attach again, or restart the agent with the attached file",
            false);
  }

  private static List<StoreFault> fault(String problem, boolean mayHoldErasedRows) {
    return List.of(Faults.ofTheDatabase(problem, mayHoldErasedRows));
  }
}
