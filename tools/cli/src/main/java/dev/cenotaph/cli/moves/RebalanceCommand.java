package dev.cenotaph.cli.moves;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ShardStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rebalance",
    description =
        "Even out a store's copies among its nodes, and then its primaries, while it serves.",
    footer = "  cenotaph store rebalance ledger --wait --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RebalanceCommand extends MovingCommand {
  /** A hand-over takes milliseconds, unless the copy is not fit to lead. */
  private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(30);

  @Parameters(paramLabel = "STORE", description = "A store's name.")
  String store;

  @Override
  protected void run() throws IOException, InterruptedException {
    HttpApi api = httpApi();
    String path = storePath(store, "rebalance");
    JsonNode plan = preview(api, path);
    boolean even = MoveText.ofPlan(plan).isEmpty();
    if (!even) {
      outwaitCleaning(api, store);
      plan = orderOnceConfirmed(api, path, "Rebalance " + store + "?");
    }
    if (waits) {
      awaitMoves(api, store);
      if (!preview(api, path).path("moves").isEmpty()) {
        throw new Failure(
            Failure.Kind.REFUSED,
            "The copies of "
                + store
                + " are not even yet, as after an abandoned move. Run this again.");
      }
      spreadPrimaries(api, path);
    }
    print(
        plan,
        store
            + (even || waits
                ? " needs no further move."
                : " is being rebalanced. \"cenotaph status\" shows the moves."));
  }

  private void spreadPrimaries(HttpApi api, String path) throws IOException, InterruptedException {
    Stopwatch waited = Stopwatch.createStarted();
    while (waited.elapsed().compareTo(HAND_OVER_PATIENCE) < 0) {
      List<ShardStatus> before = ShardStatus.of(api, store);
      if (before.stream().allMatch(shard -> shard.primary() != null)) {
        if (!preview(api, path).path("hand_overs").isEmpty()) {
          order(api, path);
        } else if (ShardStatus.of(api, store).equals(before)) {
          return;
        }
      }
      Thread.sleep(POLL.toMillis());
    }
    throw new Failure(
        Failure.Kind.UNAVAILABLE,
        "The copies are even, but a copy that should lead has not taken over. See \"cenotaph nodes\".");
  }
}
