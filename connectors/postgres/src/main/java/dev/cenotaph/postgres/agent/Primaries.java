package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Primary;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The other servers that the file names. After a failover the old primary can come back as a
 * primary, and a sweep of that one says nothing of the server that apps use. Any thread may call.
 */
final class Primaries implements Closeable {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

  private final PostgresConfig config;
  private final List<String> hosts;
  private final ThreadLoop loop = new ThreadLoop("postgres-primaries");
  private volatile List<Primary> seen = List.of();
  private volatile List<Primary> ours = List.of();

  /** If the file names several servers, it has asked each once before it returns. */
  Primaries(PostgresConfig config) {
    this.config = config;
    hosts = Primary.hosts(config.url());
    if (hosts.size() > 1 || !config.standbys().isEmpty()) {
      lookAround();
    } else {
      // A failover may point the one address at another server, and leave open connections as they
      // are.
      loop.schedule(BETWEEN_LOOKS, this::lookAround);
    }
  }

  private void lookAround() {
    seen = Primary.among(Stream.concat(hosts.stream(), config.standbys().stream()).toList());
    loop.schedule(BETWEEN_LOOKS, this::lookAround);
  }

  /** The file, with a URL that leads only to the newest of its primaries. */
  PostgresConfig choose() {
    return new PostgresConfig(
        Primary.newestOf(config.url(), seen),
        config.tables(),
        config.impersonal(),
        config.accept(),
        config.purgeByRewriting(),
        config.standbys());
  }

  /** Notes which server the agent has reached by this URL. */
  boolean serve(Sql sql, String url) throws SQLException, IOException {
    ours = Primary.behind(sql, url);
    if (!hosts.contains(url)) {
      // Each connection could reach another server.
      throw new IOException("No server of the url was a primary a moment ago");
    }
    return true;
  }

  /** Throws if the agent should start again on another server. */
  void requireNewest() throws IOException {
    for (Primary other : rivals()) {
      if (hosts.contains(other.url()) && other.timeline() > ours.get(0).timeline()) {
        throw new IOException(other.address() + " is a newer primary");
      }
    }
  }

  List<StoreFault> faults() {
    String problem =
        "is a primary too, and may be the one that apps use; stop one of the two, or correct the agent's \"url\" and \"standbys\"";
    return rivals().stream()
        .map(Primary::address)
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
