package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Columns that mention a subject who does not own the row, and links that apply to some rows. */
class ReferencesTest extends AttachedBank {
  private static final String PROFILES = "SELECT concat(mail, ' by ', referred_by) FROM profiles";
  private static final String COMMENTS = "SELECT body FROM comments";

  @Test
  void aMentionNeitherKeepsARowNorPutsItInAnExport() throws Exception {
    addProfiles();
    assertThat(export("ann").toString()).doesNotContain("bo@x");

    erase("bo");

    assertThat(server.sql(PROFILES)).isEmpty();
  }

  @Test
  void itIsClearedAndCannotBeWrittenAgain() throws Exception {
    addProfiles();
    fence("ann", 2);
    assertThat(sql(app, "UPDATE profiles SET mail = mail RETURNING mail")).containsExactly("bo@x");
    assertThat(left("ann")).isEqualTo(63);

    assertThat(erase("ann")).isEqualTo(63);

    assertThat(sql(app, PROFILES)).containsExactly("bo@x by ");
    assertFails("CE001", app, "UPDATE profiles SET referred_by = 'ann'");
  }

  @Test
  void aLateSweepSparesAMentionOfTheReopenedSubject() throws Exception {
    addProfiles();
    erase("ann");
    fence("ann", 3);
    sql(
        app,
        "INSERT INTO accounts VALUES ('ann', 'back', 3); UPDATE profiles SET referred_by = 'ann'");

    assertThat(store.engine().sweep(List.of(new Target("ann", 2)), 9)).containsExactly(0);

    assertThat(sql(app, PROFILES)).containsExactly("bo@x by ann");
  }

  @Test
  void aJoinMayBeAMentionToo() throws Exception {
    add(
        """
        CREATE TABLE posts (id int PRIMARY KEY, who text); CREATE TABLE quotes (who text, post int REFERENCES posts);
        INSERT INTO posts VALUES (1, 'cy'); INSERT INTO quotes VALUES ('di', 1)""",
        """
        {"name": "public.posts", "subject": "who"},
        {"name": "public.quotes", "subject": "who", "via": {"table": "public.posts", "on": {"post": "id"}, "reference": true}}""");
    assertThat(export("cy")).hasSize(1);

    erase("cy");

    assertThat(sql(app, "SELECT concat(who, post) FROM quotes")).containsExactly("di");
  }

  @Test
  void aRowThatOutlivesAnOwnerLosesThatOwnersColumnsAlone() throws Exception {
    add(
        """
        CREATE TABLE wires (sender text, receiver text, sender_iban text, receiver_iban text);
        INSERT INTO wires VALUES ('cy', 'di', 'of cy', 'of di')""",
        """
        {"name": "public.wires", "subject": ["sender", "receiver"],
         "owned": {"sender": ["sender_iban"], "receiver": ["receiver_iban"]}}""");

    erase("cy");

    assertThat(sql(app, "SELECT concat(sender, sender_iban, receiver_iban) FROM wires"))
        .containsExactly("of di");
    assertFails("CE001", app, "UPDATE wires SET sender_iban = 'of cy'");
    sql(app, "UPDATE wires SET receiver_iban = 'new'");
    assertThat(erase("di")).isOne();
    assertThat(server.sql("TABLE wires")).isEmpty();
  }

  @Test
  void aCommentOnCurrencyFiveIsNotUserFives() throws Exception {
    addComments();

    assertThat(erase("5")).isEqualTo(2);

    assertThat(sql(app, COMMENTS)).containsExactly("on a currency");
    assertFails("CE001", app, "INSERT INTO comments VALUES ('user', 5)");
    sql(app, "INSERT INTO comments VALUES ('currency', 5)");
  }

  @Test
  void aRowThatComesToMeetTheConditionGetsItsOwner() throws Exception {
    addComments();

    sql(app, "UPDATE comments SET kind = 'user'");

    assertThat(erase("5")).isEqualTo(3);
  }

  private void addProfiles() throws Exception {
    add(
        """
        CREATE TABLE profiles (who text REFERENCES accounts, referred_by text REFERENCES accounts, mail text);
        INSERT INTO profiles VALUES ('bo', 'ann', 'bo@x')""",
        "{\"name\": \"public.profiles\", \"subject\": \"who\", \"reference\": [\"referred_by\"]}");
  }

  private void addComments() throws Exception {
    add(
        """
        CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE comments (kind text, object int, body text);
        INSERT INTO users VALUES (5); INSERT INTO comments VALUES ('user', 5, 'on a user'), ('currency', 5, 'on a currency')""",
        """
        {"name": "public.users", "subject": "id"},
        {"name": "public.comments", "via": {"table": "public.users", "on": {"object": "id"}, "where": {"kind": "user"}}}""");
  }
}
