package dev.cenotaph.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.agent.PostgresStore;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The bank, attached and leased, with the customers ann and bo. The test plays the agent. */
@SuppressWarnings("NullAway.Init") // Set before each test.
public abstract class AttachedBank {
  @RegisterExtension static final SharedServer SHARED = new SharedServer();

  private final Closer closer = Closer.create();
  private final List<RefusalBatch> shipped = new CopyOnWriteArrayList<>();
  private long position;

  /** As the authority would keep it. */
  public volatile ByteString history = ByteString.EMPTY;

  public volatile boolean shipping = true;
  @TempDir protected Path folder;
  public TestServer server;
  public PostgresConfig config;
  public volatile PostgresStore store;
  public Connection app;

  @BeforeEach
  public final void attach() throws Exception {
    start(SHARED.server(), folder);
  }

  /** Attaches a new bank on this server. A test may start a second one by hand. */
  public final void start(TestServer on, Path agentsFolder) throws Exception {
    server = on;
    folder = agentsFolder;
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
  public final void disconnect() throws IOException {
    closer.close();
  }

  public final void open() throws IOException {
    claim();
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  /** Opens the store, and grants no lease. */
  public final void claim() throws IOException {
    PostgresStore opened =
        closer.register(PostgresStore.open(config, "test", new FolderDisk(folder)));
    opened.engine().shutOutEarlierWriters();
    opened.engine().requireHeir(history);
    opened
        .engine()
        .inherit(
            history,
            newest -> {
              history = newest;
              return CompletableFuture.completedFuture(null);
            });
    store = opened;
    store.engine().installed();
  }

  public final Connection connect(String role) throws SQLException {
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

  /** For a database that has the fence log up to this position. */
  public final void goOnFrom(long installed) {
    position = installed;
  }

  /** After a crash or a restore, a row of nobody's may have had a claim that was lost. */
  public final void assertNoSweepUntilLostMovesAreAccepted(String subject) throws SQLException {
    assertThatThrownBy(() -> sweep(subject, 1)).hasMessageContaining("accept_lost_moves");
    server.sql("SELECT cenotaph.accept_lost_moves(max(lost_ms)) FROM cenotaph.move_group");
  }

  /** For another database than the bank. The bank's agent would take it for a restore. */
  public final void replaceAgent() throws IOException {
    folder = Files.createTempDirectory(folder, "agent");
    history = ByteString.EMPTY;
  }

  /** The position of the newest fence. */
  public final long logPosition() {
    return position;
  }

  public final void fence(String subject, long generation) throws IOException {
    Fence fence = Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
    store.engine().install(List.of(fence), LogHead.newBuilder().setPosition(++position).build());
  }

  public final long sweep(String subject, int limit) throws IOException {
    return store.engine().sweep(List.of(new Target(subject, Long.MAX_VALUE)), limit)[0];
  }

  public final long count(String subject) throws IOException {
    return store.verifier().count(List.of(new Target(subject, Long.MAX_VALUE)))[0];
  }

  /** Creates more tables, which the app may use, and attaches them by these entries of a file. */
  public final void add(String schema, String entries) throws Exception {
    server.sql(schema + "; GRANT ALL ON ALL TABLES IN SCHEMA public TO app");
    PostgresConfig more = listing(entries);
    new Attachment(more).attach();
    config = more;
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  /** Puts these names in the file's {@code accept}, as an attach would. */
  public final void accept(String... names) throws SQLException {
    List<String> all = Stream.concat(config.accept().stream(), Stream.of(names)).toList();
    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), all, true, config.standbys());
    for (String name : names) {
      server.sql(
          "INSERT INTO cenotaph.accepted VALUES (" + Quote.text(name) + ") ON CONFLICT DO NOTHING");
    }
  }

  /** The present file, with these entries added or in place of those with the same names. */
  public final PostgresConfig listing(String entries) {
    Map<String, PostgresConfig.Listed> tables = new LinkedHashMap<>();
    config.tables().forEach(table -> tables.put(table.name(), table));
    for (var table :
        Json.parse(("[" + entries + "]").getBytes(UTF_8), PostgresConfig.Listed[].class)) {
      tables.put(table.name(), table);
    }
    return new PostgresConfig(
        config.url(),
        List.copyOf(tables.values()),
        config.impersonal(),
        config.accept(),
        true,
        config.standbys());
  }

  public static Target all(String subject) {
    return new Target(subject, Long.MAX_VALUE);
  }

  /** Fences, sweeps and verifies, and returns how many rows that changed. */
  public final long erase(String subject) throws IOException {
    fence(subject, 2);
    long changed = sweep(subject, 10_000);
    assertThat(left(subject)).as("rows of %s left", subject).isZero();
    return changed;
  }

  public final Finding inspect(String subject) throws IOException {
    return store.verifier().inspect(List.of(all(subject))).get(0);
  }

  public final long left(String subject) throws IOException {
    return inspect(subject).getRows();
  }

  /** Each table as its name and the counts that are not zero. */
  public final List<String> preview(String subject) throws IOException {
    return store.verifier().preview(subject).getTablesList().stream()
        .map(
            table ->
                String.format(
                        Locale.ROOT,
                        "%s deleted %s anonymized %s kept %s shared %s blocking %s",
                        table.getTable(),
                        table.getDeleted(),
                        table.getAnonymized(),
                        table.getKept(),
                        table.getShared(),
                        table.getBlocking())
                    .replaceAll(" \\w+ 0\\b", ""))
        .toList();
  }

  /** The rows of a subject that one pass of the patrol reports. */
  public final List<RowScan.Row> patrol(String subject) throws IOException {
    List<RowScan.Row> rows = new ArrayList<>();
    String cursor = "";
    do {
      RowScan.Stretch stretch = store.custody().scan().scan(cursor, 2048);
      stretch.rows().stream().filter(row -> row.subject().equals(subject)).forEach(rows::add);
      cursor = stretch.next();
    } while (!cursor.isEmpty());
    return rows;
  }

  /** Starts statements, and returns once they wait for a lock. */
  public final Future<?> waiting(Connection connection, String statements) {
    FutureTask<?> task = new FutureTask<>(() -> TestServer.sql(connection, statements));
    new Thread(task).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .failFast("They did not wait", task::isDone)
        .until(() -> !server.sql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
    return task;
  }

  /** Inserts rows behind the fence's back. They must have their generations and stamps. */
  public final void plant(String table, String values) throws SQLException {
    behindTheFence("INSERT INTO " + table + " VALUES " + values);
  }

  /** Runs statements that no trigger sees. */
  public final void behindTheFence(String statements) throws SQLException {
    server.sql("BEGIN; SELECT cenotaph_private.hush(); " + statements + "; COMMIT");
  }

  /** The text of each fault, after the agent's repairs. */
  public final List<String> faultDetails() throws IOException {
    return store.verifier().survey().getFaultsList().stream().map(StoreFault::getDetail).toList();
  }

  /** Each row of a subject's export, as JSON. */
  public final List<String> export(String subject) throws IOException {
    return store.list(subject, "", 1000).getRowsList().stream()
        .map(row -> row.getValue().toStringUtf8())
        .toList();
  }

  /** Runs statements as on a server that has no event trigger. */
  public final void unwatched(String statements) throws SQLException {
    server.sql("SET cenotaph.changing = on; " + statements);
  }

  /** Returns once no refusal is being taken, so none that is made afterwards is. */
  public final synchronized void stopShipping() {
    shipping = false;
  }

  private synchronized void shipIfAble() {
    try {
      if (shipping) {
        var unused = ship();
      }
    } catch (IOException lost) {
      // Until the test opens the store again.
    }
  }

  /** Takes what waits in the database, and returns all that has been taken. */
  public final synchronized List<RefusalBatch> ship() throws IOException {
    for (RefusalBatch batch : store.refusals()) {
      shipped.add(batch);
      store.forget(batch);
    }
    return shipped;
  }

  /** The recorded refusals, each as "subject REASON expected observed". */
  public final List<String> refusals() throws IOException {
    return ship().stream()
        .flatMap(batch -> batch.getRefusalsList().stream())
        .map(
            event ->
                String.format(
                    Locale.ROOT,
                    "%s %s %s %s",
                    event.getSubject(),
                    event.getReason(),
                    event.getExpectedGeneration(),
                    event.getObservedGeneration()))
        .toList();
  }

  public static void assertFails(String state, Connection connection, String statement) {
    assertThatThrownBy(() -> TestServer.sql(connection, statement), statement)
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as("%s: %s", statement, e).isEqualTo(state));
  }

  /** The authority's answer about the subject of the log's first fence. */
  protected void heedHolds(String subject, boolean held) throws Exception {
    Fence erasure = Fence.newBuilder().setSubject(subject).setGeneration(2).build();
    store.engine().heedHolds(Map.of(1L, erasure), held ? Positions.of(1) : Positions.NONE, 0);
  }
}
