package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.Row;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows with several owners. */
class SharedRowsTest extends AttachedBank {
  private static final String TRANSFERS =
      "SELECT concat_ws(' ', id, sender, '>', receiver) FROM transfers ORDER BY id";

  @BeforeEach
  void addTransfers() throws Exception {
    add(
        """
        CREATE TABLE transfers (id int PRIMARY KEY, sender text REFERENCES accounts,
          receiver text REFERENCES accounts, memo text);
        CREATE TABLE receipts (transfer int REFERENCES transfers);
        INSERT INTO transfers VALUES (1, 'ann', 'bo'), (2, 'bo', 'ann'), (3, 'ann', 'ann'), (4, 'ann', NULL);
        INSERT INTO receipts VALUES (1), (3)""",
        """
        {"name": "public.transfers", "subject": ["sender", "receiver"], "owned": {}},
        {"name": "public.receipts", "via": {"table": "public.transfers", "on": {"transfer": "id"}}, "owned": {}}""");
  }

  @Test
  void aCoOwnerKeepsTheRowThroughoutAndItGoesWithTheLastOwner() throws Exception {
    assertThat(preview("ann"))
        .contains("public.transfers deleted 2 shared 2", "public.receipts deleted 1 shared 1")
        .noneMatch(table -> table.contains("blocking"));
    fence("ann", 2);

    assertThat(sql(app, TRANSFERS)).containsExactly("1 ann > bo", "2 bo > ann");
    assertThat(sql(app, "UPDATE transfers SET memo = 'settled' RETURNING id")).hasSize(2);
    assertFails("CE001", app, "INSERT INTO transfers VALUES (5, 'bo', 'ann')");

    erase("ann");
    assertThat(server.sql(TRANSFERS)).containsExactly("1 > bo", "2 bo >");
    assertThat(sql(app, "TABLE receipts")).containsExactly("1");
    assertFails("CE001", app, "UPDATE transfers SET sender = 'ann' WHERE id = 1");

    erase("bo");
    assertThat(server.sql(TRANSFERS)).isEmpty();
    assertThat(server.sql("TABLE receipts")).isEmpty();
  }

  @Test
  void erasingAllOwnersAtOnceLeavesNone() throws Exception {
    fence("ann", 2);
    fence("bo", 2);
    assertThat(sql(app, TRANSFERS)).isEmpty();

    store.engine().sweep(List.of(all("ann"), all("bo")), 100);

    assertThat(server.sql(TRANSFERS)).isEmpty();
    assertThat(List.of(left("ann"), left("bo"))).containsOnly(0L);
  }

  @Test
  void aSharedRowCountsForEachOwnerThoughAllAreErasedBeforeAnySweep() throws Exception {
    add(
        """
        CREATE TABLE gifts (giver text, taker text);
        CREATE TABLE reviews (author text, body text);
        INSERT INTO gifts VALUES ('cy', 'di'), ('ed', 'flo'), ('gus', 'bo');
        INSERT INTO reviews VALUES ('hal', 'Fine')""",
        """
        {"name": "public.gifts", "subject": ["giver", "taker"], "owned": {}},
        {"name": "public.reviews", "subject": "author", "anonymize": ["author"]}""");
    for (String subject : List.of("cy", "di", "ed", "flo")) {
      fence(subject, 2);
    }

    assertThat(store.engine().sweep(List.of(all("cy"), all("di")), 100)).containsExactly(1, 1);
    assertThat(List.of(sweep("ed", 100), sweep("flo", 100), erase("gus"), erase("hal")))
        .containsOnly(1L);
    assertThat(server.sql("SELECT taker FROM gifts")).containsExactly("bo");
  }

  @Test
  void aRowCountsForEachOwnerWhicheverKindOfLinkNamesThem() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, manager text);
        CREATE TABLE holders (pot int NOT NULL REFERENCES pots, who text NOT NULL);
        INSERT INTO pots VALUES (1, 'di'), (2, 'di'), (3, 'di'), (4, 'cy');
        INSERT INTO holders VALUES (1, 'cy'), (2, 'cy'), (3, 'cy'), (4, 'cy')""",
        """
        {"name": "public.holders", "subject": "who"},
        {"name": "public.pots", "subject": "manager",
          "via": {"table": "public.holders", "on": {"id": "pot"}}, "owned": {}}""");
    fence("di", 2);

    assertThat(erase("cy")).isEqualTo(8);

    assertThat(sql(app, "TABLE pots")).isEmpty();
    assertThat(List.of(sweep("di", 2), sweep("di", 2), sweep("di", 2))).containsExactly(2L, 1L, 0L);
    assertThat(server.sql("TABLE pots")).isEmpty();
  }

  @Test
  void eachOwnerHasAGenerationOfItsOwn() throws Exception {
    erase("ann");
    fence("ann", 3);
    sql(app, "INSERT INTO accounts VALUES ('ann', 'back', 3)");

    assertFails("CE001", app, "INSERT INTO transfers VALUES (5, 'bo', 'ann', 'stale')");
    sql(
        app,
        "INSERT INTO transfers (id, sender, receiver, cenotaph_generation_receiver) VALUES (5, 'bo', 'ann', 3)");
    assertThat(store.list("ann", "", 100).getRowsList())
        .extracting(Row::getGeneration)
        .containsExactly(3L, 3L);

    erase("bo");
    assertThat(sql(app, TRANSFERS)).containsExactly("5 > ann");
  }

  @Test
  void aJointAccountAndItsMovesStayWhileAnyHolderDoes() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY);
        CREATE TABLE holders (pot int NOT NULL REFERENCES pots, who text NOT NULL);
        CREATE TABLE moves (source int REFERENCES pots, sink int REFERENCES pots);
        INSERT INTO pots VALUES (1), (2), (3);
        INSERT INTO holders VALUES (1, 'cy'), (2, 'cy'), (2, 'di'), (3, 'di');
        INSERT INTO moves VALUES (1, 1), (1, 2), (2, 3)""",
        """
        {"name": "public.holders", "subject": "who"},
        {"name": "public.pots", "via": {"table": "public.holders", "on": {"id": "pot"}}, "owned": {}},
        {"name": "public.moves", "via": [{"table": "public.pots", "on": {"source": "id"}},
          {"table": "public.pots", "on": {"sink": "id"}}], "owned": {}}""");
    String moves = "SELECT concat(source, '>', sink) FROM moves";
    fence("cy", 2);
    assertThat(sql(app, moves)).containsOnly("1>2", "2>3");
    assertFails("CE001", app, "INSERT INTO moves VALUES (1, 3)");

    erase("cy");
    assertThat(server.sql(moves)).containsOnly(">2", "2>3");
    assertThat(server.sql("TABLE pots")).containsOnly("2", "3");

    erase("di");
    assertThat(server.sql("SELECT 1 FROM moves UNION ALL SELECT id FROM pots")).isEmpty();
  }

  @Test
  void aSharedRowCanBeReturnedFromAPartitionAndMovedToAnother() throws Exception {
    add(
        """
        CREATE TABLE gifts (id int, giver text, taker text) PARTITION BY LIST (id);
        CREATE TABLE gifts_1 PARTITION OF gifts FOR VALUES IN (1); CREATE TABLE gifts_2 PARTITION OF gifts DEFAULT""",
        """
        {"name": "public.gifts", "subject": ["giver", "taker"], "owned": {}}""");

    assertThat(sql(app, "INSERT INTO gifts VALUES (1, 'ann', 'bo') RETURNING id"))
        .containsExactly("1");
    assertThat(sql(app, "UPDATE gifts SET id = 2 WHERE id = 1 RETURNING id")).containsExactly("2");
  }
}
