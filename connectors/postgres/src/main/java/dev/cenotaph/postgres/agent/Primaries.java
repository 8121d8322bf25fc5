package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Disk;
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
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The other servers that the file names. After a failover the old primary can come back as a
 * primary, and a sweep of that one says nothing of the server that apps use. Any thread may call.
 */
final class Primaries implements Closeable {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

  /** The primary that the agent served last. */
  record Served(String address, long system, long timeline) {}

  private final Memo<Served> memo;
  private final PostgresConfig config;
  private final List<String> hosts;
  private final ThreadLoop loop = new ThreadLoop("postgres-primaries");
  private volatile List<Primary> seen = List.of();
  private volatile List<Primary> ours = List.of();

  /** If the file names several servers, it has asked each once before it returns. */
  Primaries(PostgresConfig config, Disk disk) {
    this.config = config;
    memo = new Memo<>(disk, "primary", Served.class);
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

  /** Notes which server the agent has reached by this URL. Throws if that one has been deposed. */
  boolean serve(Sql sql, String url) throws SQLException, IOException {
    ours = Primary.behind(sql, url);
    if (!hosts.contains(url)) {
      // Each connection could reach another server.
      throw new IOException("No server of the url was a primary a moment ago");
    }
    for (Primary primary : ours) {
      Optional<Served> newer = memo.read().filter(served -> deposed(served, primary));
      if (newer.isPresent()) {
        throw new IOException(
            "%s was promoted in the place of %s, and does not answer as a primary. Start it, or take it out of the agent's \"url\""
                .formatted(newer.get().address, primary.address()));
      }
      memo.write(new Served(primary.address(), primary.system(), primary.timeline()));
    }
    return true;
  }

  /** A lower timeline at the same address is a restore. */
  private boolean deposed(Served served, Primary primary) {
    return served.system == primary.system()
        && served.timeline > primary.timeline()
        && !served.address.equals(primary.address())
        && hosts.stream().map(Sql::address).anyMatch(served.address::equals);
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
