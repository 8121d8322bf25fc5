package dev.cenotaph.cli.moves;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/** Puts moves, splits and plans into words. */
public final class MoveText {
  private MoveText() {}

  /** A line for each. */
  public static String of(JsonNode moves) {
    return moves.valueStream().map(MoveText::line).collect(joining("\n"));
  }

  static String ofPlan(JsonNode plan) {
    Stream<String> handOvers =
        plan.path("hand_overs")
            .valueStream()
            .map(lead -> "Hand over " + passage(plan.path("store").asText(), lead) + ".");
    return Stream.concat(plan.path("moves").valueStream().map(MoveText::line), handOvers)
        .collect(joining("\n"));
  }

  static String line(JsonNode move) {
    String passage = passage(move.path("store").asText(), move);
    String doing = (move.path("abandoned").asBoolean() ? "Taking back " : "Moving ") + passage;
    return switch (move.path("state").asText()) {
      case "planned" -> "Move " + passage + ".";
      case "waiting" -> doing + ": waiting for its turn.";
      case "copying" -> doing + ": " + move.path("to").asText() + " is catching up.";
      default -> doing + ": " + move.path("from").asText() + " has yet to delete its files.";
    };
  }

  /** A line for each store. */
  public static String ofSplits(JsonNode splits) {
    return splits.valueStream().map(MoveText::ofSplit).collect(joining("\n"));
  }

  static String ofSplit(JsonNode split) {
    return "Splitting %s from %s to %s shards: %s."
        .formatted(
            split.path("store").asText(),
            split.path("from_shards").asText(),
            split.path("to_shards").asText(),
            switch (split.path("state").asText()) {
              case "preparing" -> "waiting until every copy and replica is ready";
              case "cutting" -> "its nodes are opening the new shards";
              default -> "all serve, and each is dropping its other half's rows";
            });
  }

  private static String passage(String store, JsonNode step) {
    return "shard %s of %s from %s to %s"
        .formatted(
            step.path("shard").asText(),
            store,
            step.path("from").asText(),
            step.path("to").asText());
  }
}
