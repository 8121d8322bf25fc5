package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Names the read replicas whose personal tables the fence closes. */
public final class StandbyCheck {
  private static final int PATIENCE_S = 10;

  /** Only a role that may read all statistics is shown the address. */
  private static final String STREAMING =
      """
      SELECT concat_ws(' ', application_name, 'at ' || host(client_addr), '(process ' || pid || ')') FROM pg_stat_replication
      WHERE application_name NOT IN ('pg_basebackup', 'pg_receivewal')
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical') ORDER BY pid""";

  /**
   * The last attach, unless every standby has replayed it. A dump can bring the position of another
   * server's WAL.
   */
  public static final String FENCED_AT =
      "SELECT fenced_at::text FROM cenotaph.state WHERE fenced_at <= pg_current_wal_insert_lsn()";

  private StandbyCheck() {}

  static List<Doctor.Finding> unsettled(Sql primary, PostgresConfig config) throws SQLException {
    String problem =
        "may not have replayed a new table's fence. No erasure completes until the agent has seen that each has";
    return config.standbys().isEmpty() || primary.texts(FENCED_AT).isEmpty()
        ? List.of()
        : List.of(new Doctor.Finding(false, "standbys", problem));
  }

  static List<Doctor.Finding> closed(Sql primary, PostgresConfig config) throws SQLException {
    List<Doctor.Finding> findings = new ArrayList<>();
    List<String> streaming = primary.texts(STREAMING);
    if (streaming.size() > config.standbys().size()) {
      String problem =
          "lists fewer than the standbys that follow this server: %s. The fence closes the personal tables of each that it leaves out";
      findings.add(
          new Doctor.Finding(false, "standbys", problem.formatted(String.join(", ", streaming))));
    }
    for (String url : config.standbys()) {
      try (Sql standby = Sql.connect(url, "doctor", PATIENCE_S)) {
        if (!standby.holds("SELECT pg_is_in_recovery()")) {
          findings.add(
              new Doctor.Finding(
                  false, Sql.address(url), "is in \"standbys\", and is not a standby"));
        }
      } catch (IOException e) {
        findings.add(
            new Doctor.Finding(
                false,
                Sql.address(url),
                "is closed while the agent cannot reach it: " + e.getMessage()));
      }
    }
    return findings;
  }
}
