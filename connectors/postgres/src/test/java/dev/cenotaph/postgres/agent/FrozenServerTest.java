package dev.cenotaph.postgres.agent;

import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server that keeps its connections open and answers nothing. */
class FrozenServerTest extends AttachedBank {
  @Test
  @Timeout(100)
  void theAgentPassesOverOneAndNoticesWhenItsOwnFallsSilent() throws Exception {
    try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String both = config.url().replace("//", "//127.0.0.1:" + frozen.getLocalPort() + ",");
      PostgresConfig past =
          new PostgresConfig(
              both + "&sslmode=disable", config.tables(), config.impersonal(), null, true);
      try (Database database =
          new Database(past, "test", new ErasureRecord(new FolderDisk(folder)))) {
        assertThatIOException()
            .isThrownBy(() -> database.control().stepwise(sql -> sql.texts("SELECT pg_sleep(60)")));
      }
    }
  }
}
