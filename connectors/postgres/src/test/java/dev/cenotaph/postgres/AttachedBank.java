package dev.cenotaph.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The bank, attached and leased, with the customers ann and bo. The test plays the agent. */
@SuppressWarnings("NullAway.Init") // Set before each test.
abstract class AttachedBank {
  @RegisterExtension static final SharedServer SHARED = new SharedServer();

  private final Closer closer = Closer.create();
  private final List<RefusalBatch> shipped = new CopyOnWriteArrayList<>();
  private long position;
  volatile boolean shipping = true;
  TestServer server;
  PostgresConfig config;
  volatile PostgresStore store;
  Connection app;

  @BeforeEach
  final void attach() throws Exception {
    server = SHARED.server();
    config = Bank.create(server);
    server.sql(Bank.customer("ann", 60) + ";" + Bank.customer("bo", 3));
    new Attachment(config).attach();
    open();
    app = connect("app");
    ScheduledExecutorService agent = Executors.newSingleThreadScheduledExecutor();
    closer.register(agent::shutdownNow);
    var unused = agent.scheduleWithFixedDelay(this::shipIfAble, 0, 5, MILLISECONDS);
  }

  @AfterEach
  final void disconnect() throws IOException {
    closer.close();
  }

  final void open() throws IOException {
    store = closer.register(PostgresStore.open(config, "test"));
    store.engine().installed();
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  final Connection connect(String role) throws SQLException {
    Connection connection = server.connect(role);
    closer.register(
        () -> {
          try {
            connection.close();
          } catch (SQLException e) {
            throw new IOException(e);
          }
        });
    return connection;
  }

  final void fence(String subject, long generation) throws IOException {
    Fence fence = Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
    store.engine().install(List.of(fence), LogHead.newBuilder().setPosition(++position).build());
  }

  final long sweep(String subject, int limit) throws IOException {
    return store.engine().sweep(List.of(new Target(subject, Long.MAX_VALUE)), limit)[0];
  }

  final long count(String subject) throws IOException {
    return store.verifier().count(List.of(new Target(subject, Long.MAX_VALUE)))[0];
  }

  private void shipIfAble() {
    try {
      if (shipping) {
        var unused = ship();
      }
    } catch (IOException lost) {
      // Until the test opens the store again.
    }
  }

  /** Takes what waits in the database, and returns all that has been taken. */
  final synchronized List<RefusalBatch> ship() throws IOException {
    for (RefusalBatch batch : store.refusals()) {
      shipped.add(batch);
      store.forget(batch);
    }
    return shipped;
  }

  /** The recorded refusals, each as "subject REASON expected observed". */
  final List<String> refusals() throws IOException {
    return ship().stream()
        .flatMap(batch -> batch.getRefusalsList().stream())
        .map(
            event ->
                "%s %s %d %d"
                    .formatted(
                        event.getSubject(),
                        event.getReason(),
                        event.getExpectedGeneration(),
                        event.getObservedGeneration()))
        .toList();
  }

  static void assertFails(String state, Connection connection, String statement) {
    assertThatThrownBy(() -> TestServer.sql(connection, statement), statement)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as("%s: %s", statement, e).isEqualTo(state));
  }
}
