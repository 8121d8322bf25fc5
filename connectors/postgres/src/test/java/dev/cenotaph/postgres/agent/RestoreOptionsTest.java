package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restores that leave out the rights or the owners of the fence's own objects. */
class RestoreOptionsTest extends AttachedBank {
  @Test
  void theAgentGivesBackTheRightsThatAppsNeedOfTheFence() throws Exception {
    erase("ann");
    server.dump();
    server.restoreDumpWith("--no-acl");
    server.sql("GRANT ALL ON notes TO app");

    open();
    assertThat(faultDetails()).isEmpty();

    app = connect("app");
    assertThat(sql(app, "SELECT body FROM notes")).containsExactly("note on bo");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann')");
  }

  @Test
  void anAgentThatDoesNotOwnTheFenceNamesTheWayOn() throws Exception {
    server.dump();
    server.restoreDumpWith("--no-owner");
    server.sql("CREATE ROLE dispossessed LOGIN BYPASSRLS PASSWORD 'secret'");
    config =
        new PostgresConfig(
            server.url("dispossessed") + "&password=secret",
            config.tables(),
            List.of(),
            null,
            false);

    assertThatIOException()
        .isThrownBy(this::open)
        .withMessageContainingAll("belongs to postgres", "--no-owner");
  }
}
