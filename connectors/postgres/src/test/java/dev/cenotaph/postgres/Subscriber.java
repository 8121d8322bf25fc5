package dev.cenotaph.postgres;

import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** A second attached bank, on a server of its own, that the subscription s feeds from the first. */
public final class Subscriber extends AttachedBank implements AutoCloseable {
  private final AttachedBank publisher;

  /** It has the publisher's rules for these tables, which must be empty. It does not subscribe. */
  public Subscriber(AttachedBank publisher, String tables, String entries) throws Exception {
    this.publisher = publisher;
    start(
        TestServer.start("wal_retrieve_retry_interval = 100"),
        Files.createTempDirectory(publisher.folder, "subscriber"));
    try {
      server.sql("TRUNCATE accounts, payments, notes");
      add(tables, entries);
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  /** Subscribes to a new publication of what is named, as after {@code FOR}. */
  public void subscribe(String published) throws Exception {
    PostgresConfig was = publisher.config;
    publisher.config =
        new PostgresConfig(was.url(), was.tables(), was.impersonal(), List.of("p"), true);
    publisher.add("", "");
    server.subscribeTo(publisher.server, published);
  }

  /** Subscribes as the manual says, and waits for the first copy. */
  public void subscribe() throws Exception {
    subscribe("TABLES IN SCHEMA public, TABLE cenotaph.swept");
    catchUp();
  }

  public void pause() throws Exception {
    server.sql("ALTER SUBSCRIPTION s DISABLE");
    awaitNone(server, "SELECT pid FROM pg_stat_subscription WHERE pid > 0");
  }

  /** Ends a pause, and returns once all that the publisher has committed has been applied. */
  public void catchUp() throws Exception {
    server.sql("ALTER SUBSCRIPTION s ENABLE");
    awaitNone(server, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'");
    String end = publisher.server.sql("SELECT pg_current_wal_insert_lsn()").get(0);
    awaitNone(
        publisher.server,
        "SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 's' AND replay_lsn >= '%s')"
            .formatted(end));
  }

  /** It keeps the publisher's log moving, since an idle one reports its position seldom. */
  private void awaitNone(TestServer on, String query) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(20))
        .until(
            () -> {
              publisher.server.sql("SELECT pg_logical_emit_message(true, 'stir', '')");
              return on.sql(query).isEmpty();
            });
  }

  @Override
  public void close() throws IOException, SQLException {
    try (TestServer own = server) {
      disconnect();
      own.sql("DROP SUBSCRIPTION IF EXISTS s");
    }
  }
}
