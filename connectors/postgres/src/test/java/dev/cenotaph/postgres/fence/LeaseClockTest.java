package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.postgres.AttachedBank;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LeaseClockTest extends AttachedBank {
  /** The server's clock cannot be set here, so the lease is moved the other way. */
  @Test
  void aLeaseReturnsWithTheClockWhichIsItsStatedPrice() throws Exception {
    store.engine().grant(() -> Duration.ZERO);
    server.sql("SELECT setval('cenotaph.lease', pg_sequence_last_value('cenotaph.lease') + 60000)");

    Throwable closed = catchThrowable(() -> sql(app, "SELECT * FROM accounts"));

    assertThat(closed).isNull();
  }
}
