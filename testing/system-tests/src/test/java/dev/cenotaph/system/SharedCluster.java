package dev.cenotaph.system;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One {@link TestCluster#ledgerAndCopy} for a class, whose nodes all serve as each test begins. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedCluster {
  TestCluster cluster;

  @BeforeAll
  void create(@TempDir Path dir) throws IOException {
    cluster = new TestCluster(dir, TestCluster.ledgerAndCopy());
  }

  @BeforeEach
  void up() throws IOException {
    cluster.processes.up();
    cluster.awaitWitnesses("ledger-0", "copy-0");
  }

  @AfterAll
  void down() {
    cluster.close();
  }
}
