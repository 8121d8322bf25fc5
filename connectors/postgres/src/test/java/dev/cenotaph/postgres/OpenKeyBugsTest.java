package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The right behaviour, where the README's known issues say that join keys and events lack it. */
class OpenKeyBugsTest extends AttachedBank {
  @BeforeEach
  void addLetters() throws Exception {
    add(
        "CREATE TABLE letters (name text, body text); INSERT INTO letters VALUES ('name of ann', 'of ann')",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}}}""");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowUnderAKeyThatIsNobodysOutlastsItsLastHolder(boolean besideAWriter) throws Exception {
    sql(app, "INSERT INTO letters VALUES ('name of bo', 'of bo')");
    sql(app, "UPDATE accounts SET name = NULL WHERE customer = 'ann'");
    sql(app, "DELETE FROM letters WHERE body = 'of ann'");
    Connection other = besideAWriter ? connect("app") : app;
    sql(other, "BEGIN; DELETE FROM letters WHERE body = 'of bo'");
    sql(app, "INSERT INTO letters VALUES ('name of ann', 'of a guest')");
    sql(other, "COMMIT");

    erase("ann");
    List<String> left = server.sql("SELECT body FROM letters");

    assertThat(left).containsExactly("of a guest");
  }

  @Test
  void anErasedKeyIsRefusedThoughTheAgentsDiskWasLostWithTheDatabase() throws Exception {
    server.dump();
    sql(app, Bank.customer("cy", 0));
    erase("cy");

    store.close();
    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    server.restoreDump();
    open();
    erase("cy");
    Connection late = connect("app");
    Throwable refusal =
        catchThrowable(() -> sql(late, "INSERT INTO letters VALUES ('name of cy', 'late')"));

    expectedToFail("conn-1", () -> assertThat(refusal).isNotNull());
  }

  @Test
  void theEventOfAWriteToAClosedDatabaseNamesItsSubject() throws Exception {
    sql(app, "INSERT INTO notes VALUES ('bo', 'new')");
    store.engine().revoke();
    assertFails("CE002", app, "UPDATE notes SET body = 'x' WHERE upper(customer) = 'BO'");
    List<String> events = refusals();

    expectedToFail("known-16", () -> assertThat(events).containsExactly("bo UNVERIFIED 1 1"));
    assertThat(events).singleElement().asString().startsWith("(unknown)");
  }
}
