package dev.cenotaph.postgres.catalog;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One start of a server that takes writes. A promotion begins a higher timeline, and of two servers
 * with the same one, the agents have served that with the higher term last.
 */
public record Primary(String url, long system, String started, long timeline, long term) {
  private static final int PATIENCE_S = 5;
  private static final Pattern HOSTS = Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");

  private static final String LOOK =
      """
      SELECT system_identifier, pg_postmaster_start_time() - 'epoch', left(pg_walfile_name(pg_current_wal_insert_lsn()), 8)
      FROM pg_control_system() WHERE NOT pg_is_in_recovery()""";

  private static final String HAS_TERM =
      """
      SELECT EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('cenotaph') AND relname = 'history'
        AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT'))""";

  private static final String HAS_LOST_ITS_AGENT =
      """
      SELECT agent_pid IS NOT NULL AND NOT EXISTS (
        SELECT FROM pg_stat_activity WHERE pid = agent_pid AND datname = current_database()) FROM cenotaph.state""";

  /** A URL for each server that this one names. */
  public static List<String> hosts(String url) {
    Matcher parts = HOSTS.matcher(url);
    return parts.matches()
        ? Splitter.on(',')
            .splitToStream(parts.group(2))
            .map(host -> parts.group(1) + host + parts.group(3))
            .toList()
        : List.of(url);
  }

  /** The driver would take the URL's first primary, which may be one that was deposed. */
  static String newestOf(String url) {
    return hosts(url).size() == 1 ? url : newestOf(url, among(hosts(url)));
  }

  /** A URL that leads only to its newest of these primaries, if it has any of them. */
  public static String newestOf(String url, List<Primary> seen) {
    return seen.stream()
        .filter(primary -> hosts(url).contains(primary.url))
        .max(Comparator.comparingLong(Primary::timeline).thenComparingLong(Primary::term))
        .map(Primary::url)
        .orElse(url);
  }

  /** Asks all these servers at once. */
  public static List<Primary> among(List<String> urls) {
    return urls.stream()
        .map(
            url ->
                CompletableFuture.supplyAsync(
                    () -> ask(url), task -> new Thread(task, "postgres-primary").start()))
        .toList()
        .stream()
        .flatMap(answer -> answer.join().stream())
        .toList();
  }

  private static List<Primary> ask(String url) {
    try (Sql connection = Sql.connect(url, "primaries", PATIENCE_S)) {
      return connection.stepwise(sql -> behind(sql, url));
    } catch (IOException downOrAStandby) {
      return List.of();
    }
  }

  /**
   * For a command that changes an attached database. A server that is silent may have been promoted
   * in this one's place, and only an agent would remember that.
   */
  public static boolean requireUndisputed(Sql sql, String url) throws SQLException, IOException {
    if (hosts(url).size() > 1 && Format.isUpToDate(sql) && sql.holds(HAS_LOST_ITS_AGENT)) {
      for (String host : hosts(url)) {
        try {
          Sql.connect(
                  host + (host.contains("?") ? "&" : "?") + "targetServerType=any",
                  "primaries",
                  PATIENCE_S)
              .close();
        } catch (IOException e) {
          throw new IOException(
              Sql.address(host)
                  + " does not answer, and may be the real primary. Start it or the agent, or take it out of the \"url\"",
              e);
        }
      }
    }
    return true;
  }

  /** It is empty for a standby. */
  public static List<Primary> behind(Sql sql, String url) throws SQLException {
    long term = sql.holds(HAS_TERM) ? sql.number("SELECT max(term) FROM cenotaph.history") : 0;
    return sql.list(
        LOOK,
        row ->
            new Primary(
                url, row.getLong(1), row.getString(2), Long.parseLong(row.getString(3), 16), term));
  }

  public String address() {
    return Sql.address(url);
  }

  public boolean rivals(Primary other) {
    return system == other.system && !started.equals(other.started) && timeline >= other.timeline;
  }
}
