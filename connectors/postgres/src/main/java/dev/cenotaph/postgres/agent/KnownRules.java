package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.postgres.catalog.Descriptions;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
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
  private static final String FILE = "postgres-rules";
  private static final String FORMAT = "postgres rules";

  /**
   * A description's digest is of the file, which need not list the tables that their comments
   * declare.
   */
  private static final String NEWEST =
      """
      SELECT concat(digest, (SELECT encode(sha256(convert_to(jsonb_agg(listed ORDER BY listed)::text, 'UTF8')), 'hex')
        FROM cenotaph.attached, jsonb_extract_path(rule, 'listed') listed)), attached_at_ms
      FROM cenotaph.description ORDER BY 2 DESC LIMIT 1""";

  record Attached(String digest, long atMs) {}

  private final Disk disk;
  private final String ofTheFile;
  private Attached newest = new Attached("", 0);

  /** A damaged file is written anew from the database. */
  KnownRules(Disk disk, PostgresConfig config) throws IOException {
    this.disk = disk;
    ofTheFile = Descriptions.digest(config);
    Io.checked(this::load);
  }

  private void load() {
    try (Disk.File file = disk.openExisting(FILE)) {
      byte[] record = file == null ? null : RecordFile.readOne(file, FORMAT, 1);
      if (record != null) {
        newest = Json.parse(record, Attached.class);
      }
    }
  }

  /** Whether this agent has ever seen the database attached. */
  static boolean existOn(Disk disk) {
    return disk.exists(FILE);
  }

  /** Remembers the database's rules if they are newer, and says whether they are the newest. */
  boolean follow(Sql sql) throws SQLException, IOException {
    // Taken first, because another thread may see a later attach while this one reads.
    Attached known = newest();
    Attached found = sql.one(NEWEST, row -> new Attached(row.getString(1), row.getLong(2)));
    remember(found);
    return found.atMs >= known.atMs || found.digest.equals(known.digest);
  }

  private synchronized Attached newest() {
    return newest;
  }

  private synchronized void remember(Attached found) throws IOException {
    if (found.atMs > newest.atMs) {
      byte[] contents = RecordFile.ofOne(FORMAT, 1, Json.MAPPER.writeValueAsBytes(found));
      Io.checked(() -> disk.replace(FILE, contents));
      newest = found;
    }
  }

  /** The agent's own file speaks for an attach that it was not there to see. */
  List<StoreFault> faults(Sql sql) throws SQLException, IOException {
    if (!follow(sql)) {
      return fault("was restored with older rules than it has had; attach again", true);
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
