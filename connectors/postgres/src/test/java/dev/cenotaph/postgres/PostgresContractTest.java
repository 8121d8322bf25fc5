package dev.cenotaph.postgres;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.contract.CustodyContract;
import dev.cenotaph.participant.contract.CustodyFixture;
import dev.cenotaph.participant.contract.ExternalFixture;
import dev.cenotaph.participant.contract.Residue;
import dev.cenotaph.postgres.agent.PostgresStore;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;

class PostgresContractTest extends CustodyContract {
  @RegisterExtension static final SharedServer SHARED = new SharedServer();

  @Override
  protected CustodyFixture newStore(Path folder) throws Exception {
    TestServer server = SHARED.server();
    server.newDatabase();
    server.sql(
        """
        CREATE TABLE t (subject text, key text, PRIMARY KEY (subject, key)) PARTITION BY HASH (key);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1)""");
    List<PostgresConfig.Listed> tables = List.of(PostgresConfig.Listed.of("public.t", "subject"));
    PostgresConfig config =
        new PostgresConfig(server.url("postgres"), tables, List.of(), null, true);
    new Attachment(config).attach();
    return new Fixture(server, config, folder);
  }

  private static final class Fixture extends ExternalFixture {
    private final TestServer server;

    Fixture(TestServer server, PostgresConfig config, Path folder) throws Exception {
      super(() -> PostgresStore.open(config, "test", new FolderDisk(folder.resolve("agent"))));
      this.server = server;
    }

    @Override
    public void write(List<Row> rows) throws Exception {
      try (Connection connection = server.connect("postgres");
          PreparedStatement insert =
              connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?)")) {
        connection.setAutoCommit(false);
        TestServer.sql(connection, "SELECT cenotaph_private.hush()");
        for (Row row : rows) {
          insert.setString(1, row.subject());
          insert.setString(2, row.key());
          insert.setLong(3, row.generation());
          insert.addBatch();
        }
        insert.executeBatch();
        // The planner's samples are one more place where a row's bytes can stay.
        TestServer.sql(connection, "ANALYZE t");
        connection.commit();
      }
    }

    /** An index that is not ready gets no new entries, but is still used for look-ups. */
    @Override
    public void plantUnindexed(Row row) throws Exception {
      String ready = "UPDATE pg_index SET indisready = %s WHERE indrelid::regclass IN ('t0', 't1')";
      server.sql(ready.formatted(false));
      write(List.of(row));
      server.sql(ready.formatted(true));
    }

    @Override
    public List<String> filesHolding(String marker) throws Exception {
      return Residue.find(server.data(), marker, Residue.Decoder.NONE);
    }

    @Override
    protected void crashServer() throws Exception {
      server.kill();
      server.boot();
    }

    @Override
    public void backUp() throws Exception {
      server.sql("SELECT cenotaph.note_backup('nightly', '7 days')");
      server.dump();
    }

    @Override
    protected void restoreServer() throws Exception {
      server.restoreDump();
    }
  }
}
