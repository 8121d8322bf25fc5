package dev.cenotaph.postgres.subscriber;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Subscriber;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The publisher gained a mention after its first attach, and its file lists that link first. */
@SuppressWarnings("NullAway.Init") // Set before each test.
class PublishedLinksTest extends AttachedBank {
  private static final String TABLES =
      "CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE gifts (id int PRIMARY KEY, payer int, payee int)";
  private static final String PAYER = "{\"table\": \"public.pots\", \"on\": {\"payer\": \"id\"}}";
  private static final String PAYEE =
      "{\"table\": \"public.pots\", \"on\": {\"payee\": \"id\"}, \"reference\": true}";
  private static final String RULES =
      "{\"name\": \"public.pots\", \"subject\": \"who\"}, {\"name\": \"public.gifts\", \"via\": [%s]}";

  private Subscriber copy;

  @BeforeEach
  void subscribe() throws Exception {
    add(TABLES, RULES.formatted(PAYER));
    add("", RULES.formatted(PAYEE + "," + PAYER));
    sql(
        app,
        "INSERT INTO pots VALUES (1, 'cy'), (2, 'di'); INSERT INTO gifts VALUES (1, 1, NULL), (2, 2, NULL)");
    copy = new Subscriber(this, TABLES, RULES.formatted(PAYEE + "," + PAYER));
    copy.subscribe();
  }

  @AfterEach
  void unsubscribe() throws Exception {
    copy.close();
  }

  @Test
  void theSubscribersTableIsClosedUntilAnAttachTakesThePublishersNames() throws Exception {
    copy.fence("cy", 2);
    assertThat(copy.faultDetails()).singleElement().asString().contains("gifts is closed");
    assertFails("CE002", copy.app, "TABLE gifts");

    copy.add("", "");

    assertThat(copy.faultDetails()).isEmpty();
    assertThat(sql(copy.app, "SELECT id FROM gifts")).containsExactly("2");
  }

  @Test
  void itIsClosedEvenBeforeTheAgentsNextSurvey() throws Exception {
    copy.fence("cy", 2);

    assertFails("CE002", copy.app, "TABLE gifts");
  }

  @Test
  void neitherSideMayChangeTheLinksWhileRowsFlow() {
    for (AttachedBank side : List.of(this, copy)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> side.add("", RULES.formatted(PAYER)))
          .withMessageContaining("subscribe again");
    }
  }

  @Test
  void itIsClosedWhileThePublishersNamesHaveYetToBeCopied() throws Exception {
    copy.add("", "");
    String read = "SET LOCAL ROLE app; TABLE gifts";
    assertThat(sql(copy.app, "TABLE gifts")).hasSize(2);

    assertFails(
        "CE002",
        copy.connect("postgres"),
        "UPDATE pg_subscription_rel SET srsubstate = 'd' WHERE srrelid = 'cenotaph.swept'::regclass;"
            + read);
  }
}
