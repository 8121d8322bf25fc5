package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.SavedProgress;
import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which rows under a shared key an erasure anonymizes, as rows are copied, moved and restored. */
class OwedRowsTest extends AttachedBank {
  private static final String MEMOS = "SELECT concat(id, memo) FROM bills ORDER BY id";
  private static final String KEEP = ", \"keep\": {\"for\": \"1 year\", \"why\": \"law\"}";
  private static final String RELOAD =
      "WITH moved AS (DELETE FROM bills RETURNING *) INSERT INTO bills TABLE moved";
  private static final String FALL_DUE = "UPDATE cenotaph.erasure SET at = at - interval '2 years'";

  private void addBills(String rule) throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, holder text, partner text);
        CREATE TABLE bills (id int, state text, pot int REFERENCES pots ON UPDATE CASCADE, memo text, PRIMARY KEY (id, state))
          PARTITION BY LIST (state);
        CREATE TABLE open_bills PARTITION OF bills FOR VALUES IN ('open');
        CREATE TABLE paid_bills PARTITION OF bills FOR VALUES IN ('paid');
        INSERT INTO pots VALUES (1, 'ann', 'bo'), (2, 'bo', NULL); INSERT INTO bills VALUES (1, 'open', 1, 'Ann')""",
        """
        {"name": "public.pots", "subject": ["holder", "partner"], "owned": {}},
        {"name": "public.bills", "via": {"table": "public.pots", "on": {"pot": "id"}}, "anonymize": ["memo"], "moves": true%s}"""
            .formatted(rule));
  }

  @Test
  void aTriggersCopyOfWhatTheSweepClearsIsDropped() throws Exception {
    addBills("");
    server.sql(
        """
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO bills VALUES (2, 'open', OLD.id, OLD.holder); RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER UPDATE ON pots FOR EACH ROW EXECUTE FUNCTION audit()""");
    accept("public.bills.id", "public.bills.state");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();

    erase("ann");

    assertThat(server.sql(MEMOS)).containsExactly("1");
  }

  @Test
  void rowsThatAreLoadedIntoAFuturePartitionAreNewerThanEarlierErasures() throws Exception {
    addBills("");
    erase("ann");
    server.sql(
        """
        CREATE TABLE new_bills (LIKE bills INCLUDING ALL); INSERT INTO new_bills VALUES (2, 'new', 1, 'Bo', '{1:bo}');
        ALTER TABLE bills ATTACH PARTITION new_bills FOR VALUES IN ('new')""");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();

    assertThat(sweep("ann", 100)).isZero();
    assertThat(sql(app, MEMOS)).containsExactly("1", "2Bo");
  }

  @Test
  void aKeptRowIsStillOwedInAnotherPartitionAndUnderAnotherKey() throws Exception {
    addBills(KEEP);
    erase("ann");
    sql(app, "INSERT INTO bills VALUES (2, 'open', 1, 'Bo'), (3, 'open', 1, 'Bo')");

    sql(app, "UPDATE bills SET state = 'paid'; UPDATE bills SET pot = 2 WHERE id = 3");
    sql(app, "INSERT INTO pots VALUES (3, 'cy'); UPDATE bills SET pot = 2 WHERE id = 1");
    assertFails("CE001", app, "UPDATE bills SET pot = 3 WHERE id = 1");
    assertThat(sql(app, MEMOS)).containsExactly("1Ann", "2Bo", "3Bo");
    server.sql(FALL_DUE);
    sweep("ann", 100);

    assertThat(sql(app, MEMOS)).containsExactly("1", "2Bo", "3Bo");
    assertThat(sql(app, "UPDATE bills SET pot = 2 RETURNING id")).hasSize(3);
  }

  @Test
  void aKeptRowIsStillOwedAfterARenumberingAndCannotBeReloaded() throws Exception {
    addBills(KEEP);
    erase("ann");
    sql(app, "INSERT INTO bills VALUES (2, 'open', 1, 'Bo')");

    sql(app, "UPDATE pots SET id = 7 WHERE id = 1; UPDATE bills SET state = 'paid'");
    assertFails("CE001", app, RELOAD);

    assertThat(sql(app, MEMOS)).containsExactly("1Ann", "2Bo");
    server.sql(FALL_DUE);
    sweep("ann", 100);
    assertThat(sql(app, MEMOS)).containsExactly("1", "2Bo");
    assertThat(left("ann")).isZero();
    sql(app, "DELETE FROM bills; INSERT INTO bills VALUES (1, 'open', 7, 'Bo')");
    assertThat(sweep("ann", 100)).isZero();
  }

  @Test
  void aNewRowMayTakeAnAnonymizedOnesKeyWhileAnotherIsKept() throws Exception {
    addBills("");
    add(
        """
        CREATE TABLE slips (id int PRIMARY KEY, pot int REFERENCES pots, memo text, at timestamptz DEFAULT now());
        INSERT INTO slips VALUES (1, 1, 'Ann'), (2, 1, 'Ann')""",
        """
        {"name": "public.slips", "via": {"table": "public.pots", "on": {"pot": "id"}}, "anonymize": ["memo"],
         "keep": {"for": "1 year", "from": "at", "why": "law"}}""");
    erase("ann");
    server.sql(
        "ALTER TABLE slips ALTER at TYPE timestamptz USING at - (2 - id) * interval '2 years'");
    assertThat(sweep("ann", 100)).isOne();

    sql(app, "DELETE FROM slips WHERE id = 1; INSERT INTO slips VALUES (1, 1, 'Bo', '2001-01-01')");
    sweep("ann", 100);

    assertThat(sql(app, "SELECT concat(memo) FROM slips ORDER BY id")).containsExactly("Bo", "Ann");
  }

  @Test
  void orAKeptOnesKey() throws Exception {
    addBills(KEEP);
    erase("ann");
    sql(app, "DELETE FROM bills; INSERT INTO bills VALUES (1, 'open', 1, 'Bo')");
    server.sql(FALL_DUE);
    sweep("ann", 100);
    assertThat(sql(app, MEMOS)).containsExactly("1Bo");
  }

  @Test
  void aKeptRowWithNoPrimaryKeyIsStillOwedInANewPartition() throws Exception {
    addBills("");
    add(
        """
        CREATE TABLE slips (pot int REFERENCES pots, memo text, day int) PARTITION BY LIST (day);
        CREATE TABLE old_slips PARTITION OF slips DEFAULT; INSERT INTO slips VALUES (1, 'Ann')""",
        """
        {"name": "public.slips", "via": {"table": "public.pots", "on": {"pot": "id"}}, "anonymize": ["memo"]%s}"""
            .formatted(KEEP));
    erase("ann");
    server.sql("CREATE TABLE new_slips (LIKE slips INCLUDING ALL)");

    assertFails("23514", connect("postgres"), "INSERT INTO new_slips SELECT pot, memo FROM slips");
    server.sql(
        "INSERT INTO new_slips TABLE slips; DROP TABLE old_slips; ALTER TABLE slips ATTACH PARTITION new_slips DEFAULT");

    server.sql(FALL_DUE);
    sweep("ann", 100);
    assertThat(sql(app, "SELECT concat(memo) FROM slips")).containsExactly("");
  }

  @Test
  void theNextVersionOfAnUpdatedRowIsANewRow() throws Exception {
    addBills("");
    erase("ann");
    sql(
        app,
        """
        DO $$ DECLARE b bills; BEGIN UPDATE bills SET state = state RETURNING * INTO b;
        b.id := 2; b.memo := 'Bo'; INSERT INTO bills SELECT b.*; END $$""");

    assertThat(sweep("ann", 100)).isZero();
    assertThat(sql(app, MEMOS)).containsExactly("1", "2Bo");
  }

  @Test
  void aRowThatStatesAnErasedOwnerIsRefusedForEveryRole() throws Exception {
    addBills("");
    erase("ann");

    for (Connection client : List.of(app, connect("postgres"))) {
      assertFails(
          "CE001", client, "INSERT INTO bills VALUES (2, 'open', 1, 'Ann', '{1:ann,1:bo}')");
    }
    sql(app, "INSERT INTO bills VALUES (2, 'open', 1, 'Bo', '{1:bo}')");

    assertThat(sweep("ann", 100)).isZero();
    assertThat(sql(app, MEMOS)).containsExactly("1", "2Bo");
  }

  @Test
  void aRestoredPartitionIsAnonymizedAgain() throws Exception {
    addBills("");
    server.sql("CREATE SCHEMA reference; CREATE TABLE reference.dump AS TABLE bills");
    fence("ann", 2);
    sweep("ann", 100);
    server.sql(
        """
        DROP TABLE open_bills; CREATE TABLE open_bills (LIKE bills INCLUDING ALL);
        INSERT INTO open_bills TABLE reference.dump; DROP TABLE reference.dump;
        ALTER TABLE bills ATTACH PARTITION open_bills FOR VALUES IN ('open')""");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();

    assertThat(sweep("ann", 100)).isOne();
    assertThat(sql(app, MEMOS)).containsExactly("1");
  }

  @Test
  void itShowsNothingMeanwhileWithNoEventTrigger() throws Exception {
    addBills("");
    erase("ann");
    store.engine().refuseUnconcealed();
    unwatched(
        """
        DROP TABLE open_bills; CREATE TABLE open_bills (LIKE bills INCLUDING ALL);
        INSERT INTO open_bills VALUES (1, 'open', 1, 'Ann', '{1:ann,1:bo}');
        ALTER TABLE bills ATTACH PARTITION open_bills FOR VALUES IN ('open')""");
    List<String> seen = new ArrayList<>();
    var unused = catchThrowable(() -> seen.addAll(sql(app, MEMOS)));

    assertThat(seen).doesNotContain("1Ann");
  }

  private void addPages(String ruleOfMembers) throws Exception {
    add(
        """
        CREATE TABLE teams (id int PRIMARY KEY); CREATE TABLE members (team int REFERENCES teams, who text);
        CREATE TABLE projects (id int PRIMARY KEY, team int);
        CREATE TABLE pages (id int PRIMARY KEY, project int REFERENCES projects, shown_to int, body text);
        INSERT INTO teams VALUES (1), (2); INSERT INTO members VALUES (1, 'ann'), (1, 'bo'), (2, 'bo');
        INSERT INTO projects VALUES (2, 2); INSERT INTO pages VALUES (2, 2, NULL, 'Bo')""",
        """
        {"name": "public.members", "subject": "who"%s},
        {"name": "public.teams", "via": {"table": "public.members", "on": {"id": "team"}}, "owned": {}},
        {"name": "public.projects", "via": {"table": "public.teams", "on": {"team": "id"}}, "owned": {}, "moves": true},
        {"name": "public.pages", "anonymize": ["body"], "via": [
          {"table": "public.projects", "on": {"project": "id"}}, {"table": "public.teams", "on": {"shown_to": "id"}}]}"""
            .formatted(ruleOfMembers));
  }

  @Test
  void anOldRowThatJoinsASharedKeyAfterTheErasureIsSpared() throws Exception {
    addPages("");
    erase("ann");
    sql(app, "UPDATE pages SET shown_to = 1");

    sweep("ann", 100);

    assertThat(sql(app, "SELECT body FROM pages")).containsExactly("Bo");
  }

  @Test
  void soIsOneWhoseParentDoes() throws Exception {
    addPages(KEEP);
    erase("ann");
    long repair = store.verifier().survey().getRepairedAtMs();
    store.engine().commit(SavedProgress.afterRepair(Positions.of(1), repair));
    sql(app, "UPDATE projects SET team = 1");

    store.engine().remind(Map.of(1L, 1L));
    store.engine().refuseUnconcealed();
    assertThat(sql(app, "SELECT body FROM pages")).containsExactly("Bo");
    server.sql(FALL_DUE);
    heedHolds("ann", false);
    sweep("ann", 100);

    assertThat(sql(app, "SELECT body FROM pages")).containsExactly("Bo");
  }

  @Test
  void evenBeforeTheFirstSweep() throws Exception {
    addPages("");
    fence("ann", 2);
    store.engine().conceal(Duration.ofMinutes(1));
    sql(app, "UPDATE projects SET team = 1");
    sweep("ann", 100);
    assertThat(sql(app, "SELECT body FROM pages")).containsExactly("Bo");
  }

  @Test
  void aSecondJoinDoesNotFreeARowOfItsErasedOwner() throws Exception {
    addPages("");
    sql(app, "UPDATE projects SET team = 1");
    fence("ann", 2);
    sql(app, "UPDATE pages SET shown_to = 2");

    sweep("ann", 100);

    assertThat(sql(app, "SELECT concat(body) FROM pages")).containsExactly("");
  }

  @Test
  void anAnonymizedRowThatHasAnOwnerFollowsAParentWhichGainsOne() throws Exception {
    add(
        """
        CREATE TABLE boxes (id int PRIMARY KEY, who text); INSERT INTO boxes VALUES (1, NULL);
        CREATE TABLE cards (sender text, receiver text, box int, text text); INSERT INTO cards VALUES ('cy', 'di', 1, 'Cy')""",
        """
        {"name": "public.boxes", "subject": "who"},
        {"name": "public.cards", "subject": ["sender", "receiver"], "anonymize": ["text"],
         "via": {"table": "public.boxes", "on": {"box": "id"}}}""");
    erase("cy");

    sql(app, "UPDATE boxes SET who = 'ed'");

    assertThat(export("ed")).hasSize(2);
    assertThat(erase("di")).isOne();
  }
}
