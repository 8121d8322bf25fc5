package dev.cenotaph.bench.load;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import dev.cenotaph.bench.load.Writer.Draft;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.protocol.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sees from outside how far a replica node is behind: it writes a marker to the primary, and reads
 * the replica until the marker is there.
 */
public final class ReplicaWatch {
  private static final long SAMPLE_GAP_US = 100_000;

  /** Each poll is a read with its own barrier. Waiting between them can only overstate a lag. */
  private static final long SHORTEST_POLL_GAP_US = 20_000;

  private static final long NOTABLE_LAG_S = 5;
  private static final int POLLS_PER_WAIT = 8;
  private static final long LONGEST_LAG_US = 5 * Tasks.PATIENCE.toNanos() / 1000;

  private final Run run;
  private final Clients clients;
  private final Writer writer;
  private final Shard shard;
  private final int store;
  private final int subject;
  private volatile long waitingSinceUs = NEVER;

  private ReplicaWatch(Run run, Clients clients, Writer writer, Shard shard, int part) {
    this.run = run;
    this.clients = clients;
    this.writer = writer;
    this.shard = shard;
    store = shard.store();
    int unused = run.population.count() + run.workload.preload().whales().size();
    ShardMap table = new ShardMap(run.finalShards(store));
    while (table.shardOf(run.names.subject(unused)) != part) {
      unused++;
    }
    subject = unused;
  }

  /** One for each shard that a replica has by the end of the run. */
  public static List<ReplicaWatch> all(Run run, Clients clients, Writer writer) {
    return run.shards().stream()
        .filter(shard -> !run.stores.source(shard).equals(shard))
        .flatMap(
            shard ->
                run.finalParts(shard)
                    .mapToObj(part -> new ReplicaWatch(run, clients, writer, shard, part)))
        .toList();
  }

  /** Samples the lag. It begins with the warm-up, as the other reads do. */
  public void sample() throws InterruptedException {
    long endUs = run.clock.atUs(run.workload.durationS());
    for (long dueUs = run.clock.nowUs(); dueUs < endUs; ) {
      run.clock.sleepUntil(dueUs);
      Draft marker = writer.draft(subject, run.stores.primary(store), 1);
      if (run.tasks.await(write(marker))) {
        long lagUs = awaitMarker(marker);
        if (run.clock.nowUs() >= run.clock.atUs(0) && !run.health.excusedSince(shard, dueUs)) {
          run.meters.replicaLag.addSample(lagUs, SAMPLE_GAP_US);
        }
      }
      dueUs = Math.max(dueUs + SAMPLE_GAP_US, run.clock.nowUs());
    }
  }

  /**
   * Returns once each replica holds all that its primary has acknowledged. That includes the
   * markers that were written for the primary's other replicas.
   */
  public static void catchUp(List<ReplicaWatch> replicas) throws InterruptedException {
    List<Draft> markers = new ArrayList<>();
    for (ReplicaWatch replica : replicas) {
      markers.add(replica.writeLastMarker());
    }
    for (ReplicaWatch replica : replicas) {
      for (int i = 0; i < markers.size(); i++) {
        if (replicas.get(i).source().equals(replica.source())) {
          replica.awaitMarker(markers.get(i));
        }
      }
    }
  }

  private Shard source() {
    return run.stores.source(shard);
  }

  private Draft writeLastMarker() throws InterruptedException {
    for (int tries = 0; tries < 4; tries++) {
      Draft marker = writer.draft(subject, run.stores.primary(store), 1);
      if (run.tasks.await(write(marker))) {
        return marker;
      }
    }
    throw new IllegalStateException("The primary of " + name() + " takes no writes");
  }

  /** For the progress line, since a replica that is far behind holds up the end of the run. */
  public Optional<String> delay() {
    long waitedS = (run.clock.nowUs() - waitingSinceUs) / US_PER_S;
    return waitedS < NOTABLE_LAG_S
        ? Optional.empty()
        : Optional.of(String.format(Locale.ROOT, "; %s is %d s behind", name(), waitedS));
  }

  private CompletableFuture<Boolean> write(Draft marker) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    writer.send(
        0,
        marker,
        run.clock.nowUs(),
        (draft, to, dueUs, outcome, doneUs) ->
            accepted.complete(outcome instanceof Outcome.Accepted));
    return accepted;
  }

  /** How long the marker took to show. A wait that a fault cuts into ends when the node is back. */
  private long awaitMarker(Draft marker) throws InterruptedException {
    long fromUs = run.clock.nowUs();
    waitingSinceUs = fromUs;
    while (!run.tasks.await(shows(marker))) {
      long waitedUs = run.clock.nowUs() - fromUs;
      if (waitedUs > LONGEST_LAG_US
          && !run.health.excusedSince(shard, run.clock.nowUs() - LONGEST_LAG_US)) {
        throw new IllegalStateException(name() + " does not catch up with its primary");
      }
      long gapUs =
          Math.min(SAMPLE_GAP_US, Math.max(SHORTEST_POLL_GAP_US, waitedUs / POLLS_PER_WAIT));
      run.clock.sleepUntil(run.clock.nowUs() + gapUs);
    }
    waitingSinceUs = NEVER;
    return run.clock.nowUs() - fromUs;
  }

  private CompletableFuture<Boolean> shows(Draft marker) {
    return clients
        .checking(store)
        .get(run.names.subject(marker.subject()), Names.key(marker.key()))
        .handle((row, failure) -> failure == null && row.isPresent());
  }

  private String name() {
    return run.stores.name(shard);
  }
}
