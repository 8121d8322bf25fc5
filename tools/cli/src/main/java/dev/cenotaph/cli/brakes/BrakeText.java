package dev.cenotaph.cli.brakes;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.stream.Stream;

/** Policies and batches in words, from the HTTP API's forms of them. */
public final class BrakeText {
  static final String SEND_AGAIN =
      " Send again those that should stand. The audit trail lists those of other tokens or tickets as erasure_repeated.";

  private BrakeText() {}

  public static String policy(JsonNode policy) {
    String text = "In force: " + terms(policy);
    if (policy.path("lacks_second_operator").asBoolean()) {
      text +=
          "\nWarning: there is only one operator. The next operator's token that is created counts as the second person, so create it now and hand it over.";
    }
    for (JsonNode lone : policy.path("lone_operators")) {
      text += "\n" + lone(lone.asText());
    }
    JsonNode proposal = policy.path("proposal");
    return proposal.isObject()
        ? "%s\nProposed by %s, and NOT in force: %s Another operator must run \"cenotaph approve %s\"."
            .formatted(
                text,
                proposal.path("proposed_by").asText(),
                terms(proposal),
                proposal.path("id").asText())
        : text;
  }

  public static String lone(String operator) {
    return "Warning: a revocation left nobody but %s who could cancel a request, so each of their requests needs an approval. Add another operator's token to the \"grants\" in each authority node's node.json."
        .formatted(operator);
  }

  public static String batch(JsonNode batch) {
    String id = batch.path("id").asText();
    String counts =
        Stream.of("waiting", "moved", "held", "cancelled", "erased")
            .filter(state -> batch.path(state).asLong() > 0)
            .map(state -> String.format(Locale.ROOT, "%,d %s", batch.path(state).asLong(), state))
            .collect(joining(", "));
    String head =
        "Batch %s, from %s: %s.".formatted(id, batch.path("requested_by").asText(), counts);
    String grace =
        batch.hasNonNull("starts_at")
            ? " Its grace period ends at " + batch.path("starts_at").asText() + "."
            : "";
    String cancel = " \"cenotaph cancel " + id + "\" withdraws what still waits.";
    return head
        + (batch.path("growing").asBoolean() && batch.path("waiting").asLong() > 0
            ? " Its file has not been sent to its end, so MORE may join it."
            : "")
        + switch (batch.path("state").asText()) {
          case "needs_approval" ->
              " Another operator must run \"cenotaph approve " + id + "\"." + grace + cancel;
          case "waiting" -> (grace.isEmpty() ? " It is starting." : grace) + cancel;
          case "cancelled" ->
              (batch.path("erased").asLong() == 0
                      ? ""
                      : String.format(
                          Locale.ROOT,
                          " Warning: the cancellation came too late for %,d, and an erasure cannot be undone.",
                          batch.path("erased").asLong()))
                  + (batch.path("repeats").asLong() == 0
                      ? ""
                      : " Warning: later calls asked for some of these subjects too, and are cancelled with it."
                          + SEND_AGAIN)
                  + (batch.path("shared").asLong() == 0
                      ? ""
                      : " Warning: other operators have asked for some of these subjects too, and their requests are NOT cancelled with it.");
          default -> "";
        };
  }

  private static String terms(JsonNode policy) {
    long graceS = policy.path("grace_s").asLong();
    return (graceS == 0 ? "no grace period" : "a grace period of " + graceS + " s")
        + (policy.hasNonNull("approve_above")
            ? ", and a second approver above "
                + policy.path("approve_above").asLong()
                + " subjects an hour."
            : ", and no second approver.");
  }
}
