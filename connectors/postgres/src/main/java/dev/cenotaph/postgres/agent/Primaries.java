package dev.cenotaph.postgres.agent;

import com.google.common.base.Splitter;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The other servers that the file names. After a failover the old primary can come back as a
 * primary, and a sweep of that one says nothing of the server that apps use. Any thread may call.
 */
final class Primaries implements Closeable {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
  private static final int PATIENCE_S = 5;
  private static final Pattern HOSTS = Pattern.compile("(jdbc:postgresql://)([^/?]*)(.*)");

  /** A promotion begins a higher timeline. */
  private static final String LOOK =
      """
      SELECT system_identifier, pg_postmaster_start_time() - 'epoch', left(pg_walfile_name(pg_current_wal_insert_lsn()), 8)
      FROM pg_control_system() WHERE NOT pg_is_in_recovery()""";

  private record Primary(String url, long system, String started, long timeline) {
    boolean rivals(Primary other) {
      return system == other.system && !started.equals(other.started) && timeline >= other.timeline;
    }
  }

  private final PostgresConfig config;
  private final List<String> hosts;
  private final ThreadLoop loop = new ThreadLoop("postgres-primaries");
  private volatile List<Primary> seen = List.of();
  private volatile List<Primary> ours = List.of();

  /** It has asked every server once before it returns. */
  Primaries(PostgresConfig config) {
    this.config = config;
    Matcher url = HOSTS.matcher(config.url());
    hosts =
        url.matches()
            ? Splitter.on(',')
                .splitToStream(url.group(2))
                .map(host -> url.group(1) + host + url.group(3))
                .toList()
            : List.of(config.url());
    if (hosts.size() > 1 || !config.standbys().isEmpty()) {
      lookAround();
    }
  }

  private void lookAround() {
    seen =
        Stream.concat(hosts.stream(), config.standbys().stream())
            .map(
                url ->
                    CompletableFuture.supplyAsync(
                        () -> ask(url), task -> new Thread(task, "postgres-primary").start()))
            .toList()
            .stream()
            .flatMap(answer -> answer.join().stream())
            .toList();
    loop.schedule(BETWEEN_LOOKS, this::lookAround);
  }

  private static List<Primary> ask(String url) {
    try (Sql connection = Sql.connect(url, "primaries", PATIENCE_S)) {
      return connection.stepwise(sql -> look(sql, url));
    } catch (IOException downOrAStandby) {
      return List.of();
    }
  }

  private static List<Primary> look(Sql sql, String url) throws SQLException {
    return sql.list(
        LOOK,
        row ->
            new Primary(
                url, row.getLong(1), row.getString(2), Long.parseLong(row.getString(3), 16)));
  }

  /** The file, with a URL that leads only to the newest of its primaries. */
  PostgresConfig choose() {
    return seen.stream()
        .filter(primary -> hosts.contains(primary.url))
        .max(Comparator.comparingLong(Primary::timeline))
        .map(
            primary ->
                new PostgresConfig(
                    primary.url,
                    config.tables(),
                    config.impersonal(),
                    config.accept(),
                    config.purgeByRewriting(),
                    config.standbys()))
        .orElse(config);
  }

  /** Notes which server the agent has reached. */
  boolean serve(Sql sql) throws SQLException {
    ours = hosts.size() > 1 || !config.standbys().isEmpty() ? look(sql, config.url()) : List.of();
    return true;
  }

  /** Throws if the agent should start again on another server. */
  void requireNewest() throws IOException {
    for (Primary other : rivals()) {
      if (hosts.contains(other.url) && other.timeline > ours.get(0).timeline) {
        throw new IOException(Sql.address(other.url) + " is a newer primary");
      }
    }
  }

  List<StoreFault> faults() {
    String problem =
        "is a primary too, and may be the one that apps use; stop one of the two, or correct the agent's \"url\" and \"standbys\"";
    return rivals().stream()
        .map(other -> Sql.address(other.url))
        .distinct()
        .map(address -> Faults.of(StoreFault.Kind.COPY, address, problem, true))
        .toList();
  }

  private List<Primary> rivals() {
    return seen.stream().filter(other -> ours.stream().anyMatch(other::rivals)).toList();
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
