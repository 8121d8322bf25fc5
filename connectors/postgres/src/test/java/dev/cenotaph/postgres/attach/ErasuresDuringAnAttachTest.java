package dev.cenotaph.postgres.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.core.Io;
import dev.cenotaph.postgres.AttachedBank;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table is added below one whose rows stay, while the agent goes on working. */
class ErasuresDuringAnAttachTest extends AttachedBank {
  private static final String SLIPS =
      """
      {"name": "public.slips", "via": {"table": "public.orders", "on": {"of": "id"}}, "anonymize": ["wording"]}""";

  @BeforeEach
  void createTables() throws Exception {
    add(
        "CREATE TABLE orders (id int PRIMARY KEY, a text, b text); INSERT INTO orders VALUES (1, 'cy', 'di')",
        """
        {"name": "public.orders", "subject": ["a", "b"], "anonymize": []}""");
    server.sql(
        "CREATE TABLE slips (of int REFERENCES orders, wording text); INSERT INTO slips VALUES (1, 'From Cy')");
  }

  @Test
  void aSweepAfterTheFirstCheckIsMetByTheSecond() throws Exception {
    Attachment attachment =
        new Attachment(
            listing(SLIPS),
            line -> {
              if (line.startsWith("[1/")) {
                var unused = Io.call(() -> erase("cy"));
              }
            });

    assertThatIllegalArgumentException()
        .isThrownBy(attachment::attach)
        .withMessageContaining("has been swept since");
    assertThat(erase("bo")).isPositive();
  }

  @Test
  void noOwnerLeavesASharedRowWhileATableIsHalfAttached() throws Exception {
    Crashes.before("Stamping the rows", listing(SLIPS));
    fence("cy", 2);

    store.engine().conceal(Duration.ofSeconds(30));
    assertThatIOException()
        .isThrownBy(() -> sweep("cy", 9))
        .withMessageContaining("being attached");
    assertThat(server.sql("SELECT a FROM orders")).containsExactly("cy");

    add("", SLIPS);
    sweep("cy", 9);
    assertThat(server.sql("SELECT concat(wording) FROM slips")).containsExactly("");
  }
}
