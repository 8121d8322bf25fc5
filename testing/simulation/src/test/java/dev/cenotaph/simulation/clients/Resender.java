package dev.cenotaph.simulation.clients;

import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.World;
import java.util.List;
import java.util.function.Function;

/** A client that sends one batch at a time, again and again until some copy has judged it. */
public final class Resender {
  private static final int ATTEMPTS = 8;

  private final World world;
  private final Apps apps;
  private final Function<String, SimShard> shardOf;
  private final long id;
  private long nextWrite = 1;
  private List<Row> unsettled;
  private StoreHost lastAccepted;

  public Resender(World world, Apps apps, Function<String, SimShard> shardOf) {
    this.world = world;
    this.apps = apps;
    this.shardOf = shardOf;
    id = world.nextId();
  }

  /** Does nothing while an earlier batch is unsettled. The rows must share a subject. */
  public void write(List<Row> batch) {
    if (unsettled == null) {
      unsettled = batch;
      send(batch, nextWrite, 0);
      nextWrite += batch.size();
    }
  }

  public void stop() {
    unsettled = null;
  }

  private void send(List<Row> batch, long firstId, int attempt) {
    if (!batch.equals(unsettled)) {
      return;
    }
    if (attempt == ATTEMPTS) {
      unsettled = null;
      return;
    }
    var sender = Sender.newBuilder().setId(id).setSettledBelow(firstId).setResent(attempt > 0);
    StoreHost node =
        attempt == 0 && lastAccepted != null
            ? lastAccepted
            : shardOf.apply(batch.get(0).subject()).guessPrimary();
    apps.send(node, batch, sender.build(), verdicts -> answered(node, batch, verdicts));
    world.after(world.between(20, 1000), () -> send(batch, firstId, attempt + 1));
  }

  private void answered(StoreHost by, List<Row> batch, List<Verdict> verdicts) {
    Verdict verdict = verdicts.get(0);
    if (verdict instanceof Verdict.Accepted) {
      lastAccepted = by;
    }
    if (verdict instanceof Verdict.Accepted && world.chance(0.3)) {
      // A primary that has been replaced would not show the write.
      shardOf.apply(batch.get(0).subject()).copies().stream()
          .filter(copy -> copy != by)
          .forEach(copy -> apps.read(copy, batch.get(0).subject(), () -> {}));
    }
    if (batch.equals(unsettled)
        && (verdict instanceof Verdict.Accepted || verdict instanceof Verdict.Declined)) {
      unsettled = null;
    }
  }
}
