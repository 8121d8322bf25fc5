package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann is reopened while a kept invoice holds her hidden account. */
class HiddenParentsTest extends AttachedBank {
  private static final String CARRY = "SELECT cenotaph.carry('ann', 3);";

  @BeforeEach
  void reopenAnn() throws Exception {
    add(
        """
        CREATE TABLE invoices (who text REFERENCES accounts); CREATE TABLE wallets (who text REFERENCES accounts);
        INSERT INTO invoices VALUES ('ann'); INSERT INTO wallets VALUES (NULL)""",
        """
        {"name": "public.invoices", "subject": "who", "keep": {"for": "5 years", "why": "tax"}},
        {"name": "public.wallets", "subject": "who"}""");
    erase("ann");
    fence("ann", 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO wallets VALUES ('ann')", "UPDATE wallets SET who = 'ann'"})
  void noRowOfHersComesToReferToIt(String write) throws Exception {
    assertFails("CE004", app, CARRY + write);
    assertThat(refusals()).containsExactly("ann KEY_IN_USE 3 3");
  }

  @Test
  void oneMayOnceItHasGoneAndSheHasANewOne() throws Exception {
    server.sql("DELETE FROM invoices; DELETE FROM accounts WHERE customer = 'ann'");
    sql(app, CARRY + "INSERT INTO accounts VALUES ('ann'); INSERT INTO wallets VALUES ('ann')");
    assertThat(export("ann")).hasSize(2);
  }
}
