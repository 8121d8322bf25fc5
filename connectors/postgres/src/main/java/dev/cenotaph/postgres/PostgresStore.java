package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.agent.Agent;
import dev.cenotaph.agent.SharedStore;
import dev.cenotaph.http.Node;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** An attached PostgreSQL database, as its agent sees it. */
public final class PostgresStore implements SharedStore {
  private static final String REFUSALS =
      "SELECT boot_id, id, subject, reason, expected, observed, at_ms FROM cenotaph.refusal"
          + " ORDER BY id LIMIT 4096";

  private final Database database;
  private final PostgresEngine engine;
  private final Inspector verifier;
  private final RowReader reader;
  private final Custody custody;
  private final String address;

  private PostgresStore(PostgresConfig config, Database database) throws IOException {
    this.database = database;
    address = config.url().replaceFirst("[?].*", "");
    engine = new PostgresEngine(database, config);
    Unnameable unnameable = new Unnameable();
    verifier = new PostgresVerifier(database, new Doctor(config), unnameable);
    reader = new RowReader(database);
    custody =
        new Custody(
            new HeapScan(database, engine.sweeps(), unnameable),
            new Rewrite(database, config.purgeByRewriting()),
            new Backups(database.control()));
  }

  /** Starts a node's agent for the database. */
  public static Closeable startAgent(Node node, PostgresConfig config) throws IOException {
    checkArgument(node.config().self().store() != null, "That is an authority node's node.json");
    Identity self = Identity.of(node.config());
    checkArgument(
        self.store().shards() == 1,
        "A PostgreSQL store has one shard; list each database as a store of its own");
    return Agent.start(node, () -> open(config, self.node() + " of cluster " + self.clusterId()));
  }

  static PostgresStore open(PostgresConfig config, String node) throws IOException {
    Database database = new Database(config, node);
    try {
      return new PostgresStore(config, database);
    } catch (IOException e) {
      database.close();
      throw e;
    }
  }

  @Override
  public PostgresEngine engine() {
    return engine;
  }

  @Override
  public Inspector verifier() {
    return verifier;
  }

  @Override
  public Custody custody() {
    return custody;
  }

  @Override
  public void check() throws IOException {
    try {
      database.check();
    } finally {
      if (database.rewound()) {
        engine.revoke();
      }
    }
  }

  @Override
  public RowPage list(String subject, String cursor, int limit) throws IOException {
    return reader.list(subject, cursor, limit);
  }

  @Override
  public Optional<Row> get(String subject, String key) throws IOException {
    return reader.get(subject, key);
  }

  @Override
  public List<RefusalBatch> refusals() throws IOException {
    Map<Long, RefusalBatch.Builder> batches = new HashMap<>();
    database
        .control()
        .transaction(
            sql ->
                sql.list(
                    REFUSALS,
                    row ->
                        batches
                            .computeIfAbsent(
                                row.getLong(1), boot -> RefusalBatch.newBuilder().setBootId(boot))
                            .addRefusals(
                                Refusal.newBuilder()
                                    .setSequence(row.getLong(2))
                                    .setSubject(row.getString(3))
                                    .setReason(
                                        Reason.valueOf(row.getString(4).toUpperCase(Locale.ROOT)))
                                    .setExpectedGeneration(row.getLong(5))
                                    .setObservedGeneration(row.getLong(6))
                                    .setAtMs(row.getLong(7)))));
    return batches.values().stream().map(RefusalBatch.Builder::build).toList();
  }

  @Override
  public void forget(RefusalBatch shipped) throws IOException {
    long[] ids = shipped.getRefusalsList().stream().mapToLong(Refusal::getSequence).toArray();
    String delete = "DELETE FROM cenotaph.refusal WHERE boot_id = ? AND id = ANY (?) RETURNING id";
    database.control().transaction(sql -> sql.texts(delete, shipped.getBootId(), ids));
  }

  @Override
  public void beat() throws IOException {
    database.control().transaction(sql -> sql.number("SELECT nextval('cenotaph.heartbeat')"));
  }

  @Override
  public String lastBeat() throws IOException {
    String read = "SELECT concat(pg_sequence_last_value('cenotaph.heartbeat'))";
    return database.control().stepwise(sql -> sql.texts(read)).get(0);
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public Optional<String> lineage() {
    return Optional.of(database.lineage());
  }

  @Override
  public void close() throws IOException {
    database.close();
  }
}
