package dev.cenotaph.postgres.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Drafts for the shapes of schema that teams have, and erasures by those drafts. */
class DiscoveryTest extends AttachedBank {
  private static final String MUSIC_SHOP =
      """
      CREATE TABLE "Agent" ("AgentId" int PRIMARY KEY, "LastName" text, "Email" text, "Boss" int REFERENCES "Agent");
      CREATE TABLE "Buyer" ("BuyerId" int PRIMARY KEY, "Email" text, "Rep" int REFERENCES "Agent");
      CREATE TABLE "Band" ("BandId" int PRIMARY KEY, "Name" text);
      CREATE TABLE "Song" ("SongId" int PRIMARY KEY, "Name" text, "BandId" int REFERENCES "Band");
      CREATE TABLE "Mix" ("MixId" int PRIMARY KEY, "Name" text);
      CREATE TABLE "MixSong" ("MixId" int REFERENCES "Mix", "SongId" int REFERENCES "Song", PRIMARY KEY ("MixId", "SongId"));
      CREATE TABLE "Bill" ("BillId" int PRIMARY KEY, "BuyerId" int NOT NULL REFERENCES "Buyer");
      CREATE TABLE "BillLine" ("BillId" int NOT NULL REFERENCES "Bill", "SongId" int REFERENCES "Song");
      INSERT INTO "Buyer" VALUES (1), (2); INSERT INTO "Bill" VALUES (10, 1), (20, 2);
      INSERT INTO "BillLine" VALUES (10), (10), (20)""";

  private static final String RENTAL_SHOP =
      """
      CREATE TABLE town (town_id int PRIMARY KEY, town text);
      CREATE TABLE address (address_id int PRIMARY KEY, street text, phone text, town_id int REFERENCES town);
      CREATE TABLE shop (shop_id int PRIMARY KEY, address_id int NOT NULL REFERENCES address);
      CREATE TABLE staff (staff_id int PRIMARY KEY, first_name text, email text, address_id int REFERENCES address);
      CREATE TABLE member (member_id int PRIMARY KEY, email text, shop_id int REFERENCES shop,
        address_id int NOT NULL REFERENCES address);
      CREATE TABLE loan (loan_id int PRIMARY KEY, member_id int NOT NULL REFERENCES member, staff_id int REFERENCES staff);
      CREATE TABLE fee (member_id int NOT NULL, loan_id int, year int) PARTITION BY LIST (year);
      CREATE TABLE fee_1 PARTITION OF fee DEFAULT;
      ALTER TABLE fee_1 ADD FOREIGN KEY (member_id) REFERENCES member, ADD FOREIGN KEY (loan_id) REFERENCES loan;
      INSERT INTO address VALUES (1), (2); INSERT INTO shop VALUES (1, 2); INSERT INTO member VALUES (7, 'a@b', 1, 1);
      INSERT INTO loan VALUES (1, 7); INSERT INTO fee VALUES (7, 1, 1)""";

  @Test
  void linesTwoJoinsAwayArePersonalAndTheStaffAreLeftToTheTeam() throws Exception {
    Draft draft = discover(MUSIC_SHOP, "\"Buyer\":BuyerId");

    assertThat(rules(draft))
        .containsExactly("Buyer [BuyerId]", "Bill [BuyerId]", "BillLine Bill{BillId=BillId}");
    assertThat(draft.impersonal())
        .map(DiscoveryTest::bare)
        .containsOnly("Band", "Song", "Mix", "MixSong");
    assertThat(draft.undecided()).containsOnlyKeys("public.\"Agent\"");
    assertThat(draft.notes()).anyMatch(note -> note.contains("public.\"Band\""));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(read(draft)).attach())
        .withMessageContaining("Agent");

    attachWith(draft, "");
    assertThat(erase("1")).isEqualTo(4);
  }

  @Test
  void anAddressIsItsResidentsAndWhoeverElseUsesItIsNamed() throws Exception {
    Draft draft = discover(RENTAL_SHOP, "public.member:member_id");

    assertThat(rules(draft))
        .containsExactly(
            "member [member_id]", "loan [member_id]", "address member{address_id=address_id}");
    assertThat(draft.impersonal()).containsExactly("public.town");
    assertThat(draft.undecided()).containsOnlyKeys("public.fee", "public.shop", "public.staff");
    assertThat(draft.undecided().get("public.fee")).contains("member_id; loan_id to public.loan");
    assertThat(draft.notes()).anyMatch(note -> note.contains("public.shop or public.staff"));

    attachWith(
        draft,
        """
        {"name": "public.fee", "subject": "member_id"},
        {"name": "public.address", "owned": {},
          "via": {"table": "public.member", "on": {"address_id": "address_id"}, "strangers": true}}""");
    assertThat(erase("7")).isEqualTo(4);
    assertThat(server.sql("SELECT address_id FROM address")).containsExactly("2");
  }

  @Test
  void whatItCannotKnowIsAGuessThatItNamesOrIsUndecided() throws Exception {
    Draft draft =
        discover(
            """
            CREATE TABLE currencies (code text PRIMARY KEY);
            CREATE TABLE branches (id int PRIMARY KEY, phone text);
            CREATE TABLE profiles (id int PRIMARY KEY, bio text);
            CREATE TABLE customers (id text PRIMARY KEY, email text, referrer text REFERENCES customers,
              currency text REFERENCES currencies, branch int REFERENCES branches, profile int UNIQUE REFERENCES profiles);
            CREATE TABLE transfers (sender text NOT NULL REFERENCES customers, receiver text REFERENCES customers);
            CREATE TABLE cards (id int PRIMARY KEY, customer_id text NOT NULL);
            CREATE TABLE swipes (card_id int NOT NULL);
            CREATE TABLE newsletter (email text NOT NULL);
            CREATE TABLE tickets (who text, body text, currency text REFERENCES currencies);
            CREATE TABLE changes (was jsonb);
            CREATE MATERIALIZED VIEW report AS SELECT id AS customer_id FROM customers""",
            "customers:id");

    assertThat(rules(draft))
        .containsExactly(
            "customers [id]",
            "cards [customer_id]",
            "newsletter customers{email=email}",
            "swipes cards{card_id=id}");
    assertThat(draft.notes()).filteredOn(note -> note.contains("name alone")).hasSize(3);
    assertThat(draft.notes())
        .anyMatch(
            note ->
                note.startsWith(
                    "public.customers leads to subjects in several ways: id; referrer"));
    assertThat(draft.impersonal()).containsExactly("public.currencies");
    assertThat(draft.undecided().keySet())
        .map(DiscoveryTest::bare)
        .containsOnly("branches", "profiles", "tickets", "changes", "report", "transfers");
  }

  @Test
  void whoeverIsMentionedIsNotTakenForAnOwner() throws Exception {
    Draft draft =
        discover(
            """
            CREATE TABLE users (id int PRIMARY KEY);
            CREATE TABLE profiles (id int PRIMARY KEY, user_id int REFERENCES users, referred_by_id int REFERENCES users, email text);
            CREATE TABLE photos (profile_id int NOT NULL REFERENCES profiles);
            INSERT INTO users VALUES (1), (2); INSERT INTO profiles VALUES (1, 2, 1, 'two@example.test'); INSERT INTO photos VALUES (1)""",
            "users:id");

    assertThat(draft.undecided().get("public.profiles"))
        .contains("referred_by_id; user_id", "\"reference\"");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(read(draft)).attach())
        .withMessageContaining("public.profiles");

    attachWith(
        draft,
        """
        {"name": "public.profiles", "subject": "user_id", "reference": "referred_by_id"}""");
    assertThat(export("1")).noneMatch(row -> row.contains("two@"));
    assertThat(erase("2")).isEqualTo(3);
  }

  @Test
  void aPolymorphicLinkIsLeftToTheTeam() throws Exception {
    Draft draft =
        discover(
            """
            CREATE TABLE users (id int PRIMARY KEY);
            CREATE TABLE content_types (id int PRIMARY KEY);
            CREATE TABLE comments (user_id int REFERENCES users, content_type_id int REFERENCES content_types, object_id int);
            CREATE TABLE pictures (imageable_type text, imageable_id int);
            CREATE TABLE cards (user_id int REFERENCES users, user_type text)""",
            "users:id");

    assertThat(rules(draft)).containsExactly("users [id]", "cards [user_id]");
    assertThat(draft.undecided().get("public.comments"))
        .contains("object_id", "\"where\": {\"content_type_id\"");
    assertThat(draft.undecided().get("public.pictures"))
        .contains("imageable_id", "\"where\": {\"imageable_type\"");
  }

  @Test
  void aBadRootIsNamedAndNoPasswordIsPrinted() throws Exception {
    String url = server.url("app");
    Map.of(
            "accounts", "TABLE:COLUMN",
            "nothing:id", "no table",
            "accounts:id", "only customer, name",
            "payments_old:customer", "partition")
        .forEach(
            (root, cause) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> Discovery.draft(url, List.of(root)))
                    .withMessageContaining(cause));

    assertThat(Discovery.draft(url + "&password=secret", List.of("accounts:customer")).url())
        .isEqualTo(url);
  }

  @Test
  void anAuthorsColumnWithNoForeignKeyIsAskedAbout() throws Exception {
    Draft draft =
        discover(
            """
            CREATE TABLE users (id bigint PRIMARY KEY); CREATE TABLE posts (id bigint PRIMARY KEY, user_id bigint REFERENCES users);
            CREATE TABLE comments (post_id bigint REFERENCES posts, user_id bigint)""",
            "users:id");

    assertThat(draft.undecided()).containsOnlyKeys("public.comments");
    assertThat(draft.undecided().get("public.comments")).contains("user_id");
  }

  private Draft discover(String schema, String root) throws Exception {
    server.newDatabase();
    replaceAgent();
    server.sql(schema);
    return Discovery.draft(server.url("postgres"), List.of(root));
  }

  /** The undecided tables that these entries do not place are impersonal. */
  private void attachWith(Draft draft, String entries) throws Exception {
    config = read(draft);
    List<PostgresConfig.Listed> tables = listing(entries).tables();
    List<String> impersonal = new ArrayList<>(draft.impersonal());
    impersonal.addAll(draft.undecided().keySet());
    tables.forEach(table -> impersonal.remove(table.name()));
    config = new PostgresConfig(draft.url(), tables, impersonal, null, false);
    new Attachment(config).attach();
    open();
  }

  private static PostgresConfig read(Draft draft) {
    return Json.parse(draft.json().getBytes(UTF_8), PostgresConfig.class);
  }

  private static List<String> rules(Draft draft) {
    return read(draft).tables().stream()
        .map(
            table ->
                bare(table.name())
                    + " "
                    + (table.subject().isEmpty() ? "" : table.subject())
                    + Quote.list(table.via(), via -> bare(via.table()) + via.on()))
        .toList();
  }

  private static String bare(String table) {
    return table.replace("public.", "").replace("\"", "");
  }
}
