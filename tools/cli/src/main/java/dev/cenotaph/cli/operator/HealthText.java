package dev.cenotaph.cli.operator;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** The authority's account of the cluster's health, in words. */
final class HealthText {
  private static final int TROUBLES_SHOWN = 20;
  private static final int TAKEOVERS_SHOWN = 5;

  private HealthText() {}

  /** {@code health} is empty if the authority gave none. */
  static String of(JsonNode health) {
    if (health.isEmpty()) {
      return "The authority gave no account of the cluster's health, so it may be OUT.";
    }
    List<String> lines = new ArrayList<>();
    health
        .path("takeovers")
        .valueStream()
        .limit(TAKEOVERS_SHOWN)
        .map(HealthText::takeover)
        .forEach(lines::add);
    List<String> states = health.path("shards").findValuesAsText("state");
    lines.add(
        String.format(
            Locale.ROOT,
            "Shards: %,d whole, %,d short of a copy, %,d out.",
            Collections.frequency(states, "whole"),
            Collections.frequency(states, "short"),
            Collections.frequency(states, "out")));
    JsonNode troubles = health.path("troubles");
    troubles
        .valueStream()
        .limit(TROUBLES_SHOWN)
        .forEach(
            trouble ->
                lines.add(
                    (trouble.path("outage").asBoolean() ? "OUTAGE: " : "Warning: ")
                        + trouble.path("text").asText()));
    if (troubles.size() > TROUBLES_SHOWN) {
      lines.add("\"cenotaph alerts\" lists all " + troubles.size() + ".");
    }
    return String.join("\n", lines);
  }

  /** A line for each of these nodes that does not serve. */
  static String ofNodes(JsonNode health, List<String> nodes) {
    return health
        .path("troubles")
        .valueStream()
        .filter(trouble -> nodes.contains(trouble.path("node").asText()))
        .map(trouble -> "\n  " + trouble.path("text").asText())
        .collect(joining());
  }

  private static String takeover(JsonNode one) {
    return "At %s, %s took shard %s over from %s."
        .formatted(
            one.path("at").asText(),
            one.path("to").asText(),
            one.path("shard").asText(),
            one.path("from").asText());
  }
}
