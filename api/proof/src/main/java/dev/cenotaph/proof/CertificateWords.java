package dev.cenotaph.proof;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A certificate in plain sentences, for a terminal and for the printable page alike. */
public record CertificateWords(JsonNode certificate) {
  public String summary() {
    List<JsonNode> stores = certificate.path("stores").valueStream().toList();
    List<JsonNode> verified =
        stores.stream().filter(store -> store.hasNonNull("verified")).toList();
    boolean exact = stores.stream().allMatch(CertificateWords::countIsExact);
    long rows = stores.stream().mapToLong(store -> store.path("rows_removed").asLong()).sum();
    Set<String> named = new HashSet<>();
    certificate.path("stores").fieldNames().forEachRemaining(named::add);
    certificate.path("unconfirmed_stores").forEach(store -> named.add(store.asText()));
    return say(
        "Erasure %s removed %s rows of %s, and %s of %s stores verified that none remained.",
        certificate.path("erasure_id"),
        exact ? rows : rows > 0 ? "at least " + rows : "an uncounted number of",
        certificate.path("subject"),
        verified.size(),
        named.size());
  }

  /** What a reader must not overlook. */
  public List<String> cautions() {
    List<String> cautions = new ArrayList<>();
    for (JsonNode kept : certificate.path("retained")) {
      cautions.add(
          say(
              "The erasure is NOT complete: %s keeps %s %s of %s until %s%s. Reason: %s",
              kept.path("store"),
              kept.path("rows"),
              kept.path("rows").asLong() == 1 ? "row" : "rows",
              kept.path("table"),
              kept.path("until").asText("its owner deletes them"),
              beyondTheDate(kept),
              kept.path("why")));
    }
    for (JsonNode name : certificate.path("weaker_stores")) {
      cautions.add(
          "The erasure is NOT complete: "
              + weaker(name.asText(), certificate.path("stores").path(name.asText())));
    }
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
    certificate.path("written_off_disks").forEach(disk -> cautions.add(writtenOff(disk)));
    certificate
        .path("longest_leases_ms")
        .forEachEntry((store, leaseMs) -> cautions.add(lease(store, leaseMs)));
    for (JsonNode store : certificate.path("stores_with_unlisted_disks")) {
      cautions.add(
          say(
              "A recovery of the authority may have forgotten a disk of %s. If so, that disk is not named here, and may hold the subject's data.",
              store));
    }
    // Certificates of 0.3.0 and earlier do not say which stores are affected.
    if (certificate.path("authority_recovered").asBoolean()
        && !certificate.has("stores_with_unlisted_disks")) {
      cautions.add(
          "The authority has been recovered. A disk that joined and left in records which were lost then may be missing here.");
    }
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      for (JsonNode word : store.getValue().path("other_subjects")) {
        cautions.add(
            say(
                "%s had rows under the id %s, which this erasure did not touch. %s declared at %s that they are someone else's: %s",
                store.getKey(),
                word.path("stored_as"),
                word.path("by"),
                word.path("at"),
                word.path("reason")));
      }
      for (JsonNode withdrawal : store.getValue().path("withdrawals")) {
        cautions.add(
            say(
                "%s withdrew its confirmation at %s (%s). Confirmed again by: %s.",
                store.getKey(),
                withdrawal.path("at"),
                withdrawal.path("why"),
                withdrawal.path("verified_again_by").asText("never")));
      }
      for (JsonNode lapse : store.getValue().path("lapses")) {
        cautions.add(
            say(
                "Lapse in %s: a %s found rows at %s. Zero was verified again: %s.",
                place(store, lapse),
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
              reopened.path("by"), reopened.path("at").asText("an unknown time")));
    }
    return cautions;
  }

  /** What follows the date of one of an erasure's {@code retained}. */
  public static String beyondTheDate(JsonNode kept) {
    return kept.path("held").asBoolean() ? ", and beyond that while a legal hold lasts" : "";
  }

  private static String weaker(String name, JsonNode store) {
    if (store.hasNonNull("sealed")) {
      return say(
          "%s counted zero rows at %s, and keeps later writes out. But it showed the rows until they were removed, and a restore would show them again for a time.",
          name, store.at("/sealed/at"));
    }
    if (store.hasNonNull("counted")) {
      return say(
          "%s counted zero rows at %s, but has no fence to keep later writes out.",
          name, store.at("/counted/at"));
    }
    if (store.path("status").asText().equals("retired_unconfirmed")) {
      return say("%s was NOT checked, because it was retired before it had answered.", name);
    }
    JsonNode word = store.path("attested");
    return word.isObject()
        ? say(
            "nobody counted the rows in %s. %s attested the erasure at %s, with the reference: %s",
            name, word.path("by").asText("The store"), word.path("at"), word.path("reference"))
        : say(
            "%s was NOT checked, because the subject had been reopened or had no identifier to ask by.",
            name);
  }

  /** Takes a written-off disk, in the form that certificates and the HTTP API share. */
  public static String writtenOff(JsonNode disk) {
    return say(
        "The disk of %s with shard %s was written off by %s at %s (%s). %s",
        disk.path("node"),
        disk.path("shard"),
        disk.path("by"),
        disk.path("at"),
        disk.path("reason"),
        disk.hasNonNull("wiped_at")
            ? say("The node reported at %s that it had wiped it.", disk.path("wiped_at"))
            : unwiped(disk.path("destroyed")));
  }

  private static String unwiped(JsonNode destroyed) {
    return destroyed.isObject()
        ? say(
            "%s stated at %s that it was destroyed (%s), which Cenotaph has NOT checked.",
            destroyed.path("by"), destroyed.path("at"), destroyed.path("reason"))
        : "It is NOT covered, and may still hold data.";
  }

  /** A line for each copy, in the stores that have had more than one. */
  public List<String> copies() {
    List<String> lines = new ArrayList<>();
    for (JsonNode store : certificate.path("stores")) {
      if (store.path("copies").size() > 1) {
        store.path("copies").forEach(copy -> lines.add(copy(copy)));
      }
    }
    return lines;
  }

  private static String copy(JsonNode copy) {
    String counted =
        copy.hasNonNull("verified")
            ? say(
                "verified zero at %s. Bytes purged: %s.",
                copy.at("/verified/at"), copy.path("purged_at").asText("not yet"))
            : "has NOT confirmed.";
    String standing =
        switch (copy.path("status").asText()) {
          case "written_off" ->
              say(" Its disk was written off at %s.", copy.path("written_off_at"));
          case "moved" -> " Its shard has moved to another node, and its files were deleted.";
          case "joining" -> " It is a new copy, and sweeps before it serves.";
          default -> "";
        };
    return say("%s, shard %s, %s%s", copy.path("node"), copy.path("shard"), counted, standing);
  }

  /** The store, or the node of one of its records if it has had several copies. */
  private static String place(Map.Entry<String, JsonNode> store, JsonNode record) {
    return store.getValue().path("copies").size() > 1
        ? record.path("node").asText()
        : store.getKey();
  }

  public static String lease(String store, JsonNode leaseMs) {
    return say(
        "%s has used a lease of up to %s ms. A call that relied on it could reach erased rows before their sweep only if the store's clocks stopped or went back.",
        store, leaseMs);
  }

  /** What has happened since the erasure, other than the cautions. */
  public List<String> since() {
    List<String> events = new ArrayList<>(List.of(refusals()));
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      for (JsonNode restore : store.getValue().path("restores_survived")) {
        events.add(
            say(
                "%s started on older data at %s, and had verified %s again by %s.",
                place(store, restore),
                restore.path("noticed_at"),
                keptRows(store.getValue()) ? "the erasure" : "zero",
                restore.path("verified_again_at")));
      }
      JsonNode ended = store.getValue().path("retention_ended_at");
      if (ended.isTextual()) {
        events.add(
            say(
                "%s kept some rows by rule, and had removed the last by %s.",
                store.getKey(), ended));
      }
      JsonNode retired = store.getValue().path("retired");
      if (retired.isObject()) {
        events.add(
            say("%s retired %s at %s.", retired.path("by"), store.getKey(), retired.path("at")));
      }
    }
    return events;
  }

  /** For each store that names its tables, a line for each rule, and its own words. */
  public List<String> coverage() {
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, JsonNode> store : certificate.path("stores").properties()) {
      JsonNode coverage = store.getValue().path("coverage");
      Map<String, List<String>> byRule = new TreeMap<>();
      coverage
          .path("tables")
          .forEach(
              table ->
                  byRule
                      .computeIfAbsent(table.path("rule").asText(), rule -> new ArrayList<>())
                      .add(owned(table)));
      byRule.forEach(
          (rule, tables) ->
              lines.add(
                  say(
                      "Rule %s in %s, as of %s: %s.",
                      rule, store.getKey(), coverage.path("as_of"), String.join(", ", tables))));
      if (coverage.hasNonNull("evidence")) {
        lines.add(say("What %s proved: %s", store.getKey(), coverage.path("evidence")));
      }
    }
    return lines;
  }

  private static String owned(JsonNode table) {
    List<String> ways = new ArrayList<>();
    if (table.path("direct").asBoolean()) {
      ways.add("direct");
    }
    table.path("via").forEach(parent -> ways.add("via " + parent.asText()));
    return table.path("table").asText()
        + (ways.isEmpty() ? "" : " (" + String.join(", ", ways) + ")");
  }

  static boolean retains(JsonNode store) {
    return store.path("status").asText().equals("retained");
  }

  /** A store's removed rows, for a table's cell. */
  public static String rowsRemoved(long rows, boolean exact) {
    return exact ? Long.toString(rows) : rows > 0 ? "at least " + rows : "not counted";
  }

  /** A certificate from 0.1.0 does not say. */
  static boolean countIsExact(JsonNode store) {
    return store.path("count_exact").asBoolean(true);
  }

  private static boolean keptRows(JsonNode store) {
    return retains(store) || store.hasNonNull("retention_ended_at");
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
                place(store, backup),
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
