package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that name no subject: those under a join key, and those of a foreign key's action. */
class IndirectWritesTest extends AttachedBank {
  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE SCHEMA reference; CREATE TABLE reference.clerks (id int PRIMARY KEY);
        CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE);
        CREATE TABLE letters (email text, topic text);
        CREATE TABLE checks (person text REFERENCES people ON UPDATE CASCADE, result text,
          clerk int REFERENCES reference.clerks ON DELETE SET NULL ON UPDATE CASCADE);
        INSERT INTO reference.clerks VALUES (1);
        INSERT INTO people VALUES ('pat', 'pat@x'), ('kim', 'kim@x');
        INSERT INTO letters VALUES ('pat@x', 'old');
        INSERT INTO checks VALUES ('kim', 'passed', 1)""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}, "reused": "trust"}},
        {"name": "public.checks", "subject": "person", "keep": {"for": "5 years", "why": "AML"}}""");
  }

  @Test
  void aKeyThatAReopenedSubjectTakesBackNeedsItsGeneration() throws Exception {
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    erase("pat");
    fence("pat", 3);
    sql(app, "INSERT INTO people VALUES ('pat', 'pat@x', 3)");

    assertFails("CE001", app, "INSERT INTO letters VALUES ('pat@x', 'old')");
    assertFails("40001", older, "INSERT INTO letters VALUES ('pat@x', 'old')");
    sql(older, "ROLLBACK");
    assertFails("CE001", older, "INSERT INTO letters VALUES ('pat@x', 'old')");
    sql(
        app,
        "BEGIN; SELECT cenotaph.carry('pat', 3); INSERT INTO letters VALUES ('pat@x', 'new'); COMMIT");
    assertFails("CE001", app, "UPDATE letters SET topic = 'old'");

    assertThat(refusals()).hasSize(3).containsOnly("pat STALE_GENERATION 3 1");
    assertThat(sql(app, "SELECT topic FROM letters")).containsExactly("new");
  }

  @Test
  void soDoesOneThatIsNewToIt() throws Exception {
    erase("pat");
    fence("pat", 3);
    sql(app, "INSERT INTO people VALUES ('pat', 'other@x', 3)");
    String write = "INSERT INTO letters VALUES ('other@x', 'new')";

    assertFails("CE001", app, write);
    sql(app, "SELECT cenotaph.carry('pat', 3);" + write);
    assertThat(sql(app, "SELECT topic FROM letters")).containsExactly("new");
  }

  @Test
  void aKeptRowStopsNoForeignKeysAction() throws Exception {
    erase("kim");

    server.sql("UPDATE reference.clerks SET id = 2");
    assertThat(server.sql("SELECT clerk FROM checks")).containsExactly("2");
    server.sql("DELETE FROM reference.clerks");

    assertThat(server.sql("SELECT result FROM checks WHERE clerk IS NULL"))
        .containsExactly("passed");
    assertThat(sql(app, "TABLE checks")).isEmpty();
    assertThat(refusals()).isEmpty();
  }

  @Test
  void aTriggerThatSuchAnActionSetsOffIsStillJudged() throws Exception {
    erase("kim");
    server.sql(
        """
        CREATE FUNCTION redo() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
          'BEGIN UPDATE public.people SET id = id WHERE id = NEW.person; RETURN NEW; END';
        CREATE TRIGGER redo BEFORE UPDATE ON checks FOR EACH ROW EXECUTE FUNCTION redo()""");

    assertFails("CE001", connect("postgres"), "DELETE FROM reference.clerks");
  }
}
