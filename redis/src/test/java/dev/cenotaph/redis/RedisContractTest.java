package dev.cenotaph.redis;

import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.contract.CustodyContract;
import dev.cenotaph.participant.contract.CustodyFixture;
import dev.cenotaph.participant.contract.Residue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import redis.clients.jedis.Transaction;

class RedisContractTest extends CustodyContract {
  @BeforeAll
  static void needsAServer() {
    TestRedis.assumeInstalled();
  }

  @Override
  protected CustodyFixture newStore(Path folder) throws IOException {
    return new Fixture(new TestRedis(folder, true));
  }

  private static final class Fixture implements CustodyFixture {
    private final TestRedis server;
    private RedisStore store;

    Fixture(TestRedis server) throws IOException {
      this.server = server;
      store = RedisStore.open(server.config(), "cache-0", "test");
    }

    @Override
    public Engine engine() {
      return store.engine();
    }

    @Override
    public Verifier verifier() {
      return store.verifier();
    }

    @Override
    public Custody custody() {
      return store.custody();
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
    public void crash() throws IOException {
      server.crash();
      reopen();
    }

    @Override
    public void backUp() throws IOException {
      NotedBackups.note(server.config(), "nightly", Duration.ofDays(7));
      server.backUp();
    }

    @Override
    public void restore() throws IOException {
      server.restore();
      reopen();
    }

    private void reopen() throws IOException {
      store.close();
      store = RedisStore.open(server.config(), "cache-0", "test");
    }

    @Override
    public void close() {
      store.close();
      server.close();
    }
  }
}
