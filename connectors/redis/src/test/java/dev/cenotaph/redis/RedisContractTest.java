package dev.cenotaph.redis;

import dev.cenotaph.participant.contract.CustodyContract;
import dev.cenotaph.participant.contract.CustodyFixture;
import dev.cenotaph.participant.contract.ExternalFixture;
import dev.cenotaph.participant.contract.Residue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import redis.clients.jedis.Transaction;

/** The agent has only the rights that {@code cenotaph redis acl} prints. */
class RedisContractTest extends CustodyContract {
  @BeforeAll
  static void needsAServer() {
    TestRedis.assumeInstalled();
  }

  @Override
  protected CustodyFixture newStore(Path folder) throws IOException {
    return new Fixture(new TestRedis(folder, true, HostedServerTest.USERS));
  }

  private static final class Fixture extends ExternalFixture {
    private final TestRedis server;

    Fixture(TestRedis server) throws IOException {
      super(() -> RedisStore.open(HostedServerTest.as("agent", server), "cache-0", "test"));
      this.server = server;
    }

    @Override
    public void write(List<Row> rows) {
      server.raw(
          redis -> {
            Transaction all = redis.multi();
            for (Row row : rows) {
              all.hset(
                  name(row),
                  Map.of(
                      "cenotaph:generation", "" + row.generation(), "cenotaph:value", row.key()));
            }
            return all.exec();
          });
    }

    /** There is no index to miss, so this is a key that the library did not write. */
    @Override
    public void plantUnindexed(Row row) {
      server.raw(redis -> redis.set(name(row), row.key()));
    }

    private String name(Row row) {
      return server.config().keys().name(row.subject(), row.key());
    }

    @Override
    public List<String> filesHolding(String marker) throws IOException {
      return Residue.find(server.data(), marker, Residue.Decoder.NONE);
    }

    @Override
    protected void crashServer() throws IOException {
      server.crash();
    }

    @Override
    public void backUp() throws IOException {
      NotedBackups.note(HostedServerTest.as("agent", server), "nightly", Duration.ofDays(7));
      server.backUp();
    }

    @Override
    protected void restoreServer() throws IOException {
      server.restore();
    }

    @Override
    public void close() throws IOException {
      super.close();
      server.close();
    }
  }
}
