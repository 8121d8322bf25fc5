package dev.cenotaph.proof;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A certificate in plain sentences, for a terminal and for the printable page alike. */
public record CertificateWords(JsonNode certificate) {
  public String summary() {
    List<JsonNode> stores = certificate.path("stores").valueStream().toList();
    List<JsonNode> verified =
        stores.stream().filter(store -> store.hasNonNull("verified")).toList();
    // A certificate from 0.1.0 does not say whether its counts are exact.
    boolean exact = verified.stream().allMatch(store -> store.path("count_exact").asBoolean(true));
    Set<String> named = new HashSet<>();
    certificate.path("stores").fieldNames().forEachRemaining(named::add);
    certificate.path("unconfirmed_stores").forEach(store -> named.add(store.asText()));
    return say(
        "Erasure %s removed %s%s rows of %s, and %s of %s stores verified that none remained.",
        certificate.path("erasure_id"),
        exact ? "" : "at least ",
        stores.stream().mapToLong(store -> store.path("rows_removed").asLong()).sum(),
        certificate.path("subject"),
        verified.size(),
        named.size());
  }

  /** What a reader must not overlook. */
  public List<String> cautions() {
    List<String> cautions = new ArrayList<>();
    if (certificate.path("nothing_found").asBoolean()) {
      cautions.add(
          say(
              "No store that was checked held a row of %s, so nothing was removed. If the id is"
                  + " mistyped, the person's data is still there.",
              certificate.path("subject")));
    }
    for (JsonNode store : certificate.path("unconfirmed_stores")) {
      cautions.add(say("%s was retired without confirming. Its data is not covered.", store));
    }
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      for (JsonNode lapse : store.getValue().path("lapses")) {
        cautions.add(
            say(
                "Lapse in %s: a %s found rows at %s. Zero was verified again: %s.",
                store.getKey(),
                lapse.path("found_by"),
                lapse.path("found_at"),
                lapse.path("verified_again_at").asText("never")));
      }
    }
    if (certificate.hasNonNull("reopened")) {
      JsonNode reopened = certificate.path("reopened");
      cautions.add(
          say(
              "%s reopened the subject at %s. Data written since then is not covered.",
              reopened.path("by"), reopened.path("at")));
    }
    return cautions;
  }

  /** What has happened since the erasure, other than the cautions. */
  public List<String> since() {
    List<String> events = new ArrayList<>(List.of(refusals()));
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      for (JsonNode restore : store.getValue().path("restores_survived")) {
        events.add(
            say(
                "%s started on older data at %s, and had verified zero again by %s.",
                store.getKey(), restore.path("noticed_at"), restore.path("verified_again_at")));
      }
      JsonNode retired = store.getValue().path("retired");
      if (retired.isObject()) {
        events.add(
            say("%s retired %s at %s.", retired.path("by"), store.getKey(), retired.path("at")));
      }
    }
    return events;
  }

  public List<String> backups() {
    List<String> backups = new ArrayList<>();
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      for (JsonNode backup : store.getValue().path("backups")) {
        JsonNode scrubbed = backup.path("scrubbed_at");
        backups.add(
            say(
                "Backup %s of %s, taken at %s, predates the %s and expires at %s.%s",
                backup.path("id"),
                store.getKey(),
                backup.path("taken_at"),
                backup.path("predates_erasure").asBoolean() ? "erasure" : "purge",
                backup.path("expires_at"),
                scrubbed.isTextual() ? say(" It was scrubbed at %s.", scrubbed) : ""));
      }
    }
    return backups;
  }

  private String refusals() {
    JsonNode refused = certificate.path("refused_writes");
    String stores =
        refused
            .path("by_store")
            .propertyStream()
            .map(store -> say("%s %s", store.getKey(), store.getValue()))
            .collect(Collectors.joining(", "));
    return say(
        "Writes refused: %s%s%s. Log records refused on replay: %s.",
        refused.path("counted_all").asBoolean() ? "" : "at least ",
        refused.path("count"),
        stores.isEmpty() ? "" : " (" + stores + ")",
        refused.path("replayed_records"));
  }

  private static String say(String pattern, Object... values) {
    Object[] texts = values.clone();
    for (int i = 0; i < texts.length; i++) {
      texts[i] = texts[i] instanceof JsonNode node ? node.asText() : texts[i];
    }
    return String.format(Locale.ROOT, pattern, texts);
  }
}
