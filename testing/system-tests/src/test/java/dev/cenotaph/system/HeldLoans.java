package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.postgres.TestServer;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Loans that PostgreSQL keeps for an hour. The subject "held" has one alone, one with the live
 * "cy", and one with "bo", who is erased too. No hold covers the loan of "free".
 */
record HeldLoans(TestCluster cluster) {
  static final String TABLE =
      "CREATE TABLE loans (id int PRIMARY KEY, lender text, borrower text, at timestamptz)";

  static final String RULE =
      """
      {"name": "public.loans", "subject": ["lender", "borrower"], "owned": {},
        "keep": {"for": "1 hour", "from": "at", "why": "law"}}""";

  static final String ROWS =
      """
      INSERT INTO loans (id, lender, borrower, at) VALUES (1, 'held', NULL, now()),
        (2, 'held', 'cy', now()), (3, 'held', 'bo', now()), (4, 'free', 'cy', now())""";

  /** Leaves the database as it would be an hour later. */
  static final String AN_HOUR_PASSES =
      """
      BEGIN; SELECT cenotaph_private.hush(); UPDATE loans SET at = at - interval '1 hour';
      UPDATE cenotaph.reminder SET due_ms = cenotaph.now_ms(); COMMIT""";

  private static final List<String> ERASED = List.of("bo", "held", "free");

  void erase() {
    ERASED.forEach(cluster::erase);
    // Release 0.5.0 does not call that "settled".
    for (String subject : ERASED) {
      soon().until(() -> erasure(subject).required("pending_stores").isEmpty());
      assertThat(erasure(subject).required("retained")).isNotEmpty();
    }
  }

  TestCluster.Answer hold() {
    return cluster.operate("POST", "/v1/holds", Map.of("subject", "held", "reason", "A court"));
  }

  /** For once the loans are past their date. */
  void checkThatOnlyTheHeldStayUntilTheHoldIsLifted(TestServer... servers) throws SQLException {
    awaitState("free", "complete");
    awaitSweepPastTheDate("held");
    awaitSweepPastTheDate("bo");
    for (TestServer server : servers) {
      assertThat(in(server)).containsExactly("held>", "held>cy", "held>bo", ">cy");
    }

    String hold = cluster.look("/v1/holds").items().get(0).get("id").asText();
    cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of()).expect(200);
    ERASED.forEach(subject -> awaitState(subject, "complete"));
    for (TestServer server : servers) {
      assertThat(in(server)).containsExactly(">cy", ">cy");
    }
  }

  /** Such a sweep reports the time of the next question, which is minutes away at most. */
  void awaitSweepPastTheDate(String subject) {
    soon()
        .untilAsserted(
            () -> {
              JsonNode erasure = erasure(subject);
              assertThat(erasure.path("retained").findValuesAsText("until"))
                  .as("%s", erasure)
                  .isNotEmpty()
                  .allMatch(until -> Instant.parse(until).isBefore(Instant.now().plusSeconds(600)));
            });
  }

  static List<String> in(TestServer server) throws SQLException {
    return server.sql("SELECT concat(lender, '>', borrower) FROM loans ORDER BY id");
  }

  private void awaitState(String subject, String state) {
    soon()
        .untilAsserted(
            () -> {
              JsonNode erasure = erasure(subject);
              assertThat(erasure.get("state").asText()).as("%s", erasure).isEqualTo(state);
            });
  }

  /** A recovery may give it a new id. */
  private JsonNode erasure(String subject) {
    return cluster.erasure(
        cluster.look("/v1/erasures?subject=" + subject).items().get(0).get("id").asText());
  }
}
