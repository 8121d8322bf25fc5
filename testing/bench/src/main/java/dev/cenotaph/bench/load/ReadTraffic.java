package dev.cenotaph.bench.load;

import dev.cenotaph.bench.workload.Population;
import dev.cenotaph.bench.workload.Shard;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One thread's share of the reads. They follow the mix, spread over a store and its replicas. */
public final class ReadTraffic implements OpenLoop.Sender {
  private final Run run;
  private final Clients clients;
  private final Probes probes;
  private final SplittableRandom random;
  private final Population.Draw draw;

  private ReadTraffic(Run run, Clients clients, Probes probes) {
    this.run = run;
    this.clients = clients;
    this.probes = probes;
    random = run.random();
    draw = run.population.new Draw(random);
  }

  /** Completes when the last read has been sent. */
  public static CompletableFuture<Void> start(Run run, Clients clients, Probes probes) {
    return OpenLoop.start(
        run,
        run.workload.reads().perS(),
        List.of(),
        (thread, threads) -> new ReadTraffic(run, clients, probes));
  }

  @Override
  public void send(long dueUs) {
    int[] stores = run.stores.withReplicas(run.mix.draw(random));
    int store = stores[random.nextInt(stores.length)];
    boolean aimed = random.nextDouble() < run.workload.reads().erasedShare();
    int erased = aimed ? draw.erased() : Population.NONE;
    int subject = erased == Population.NONE ? draw.live() : erased;
    Shard shard = run.owner(store, subject);
    int client = random.nextInt(run.workload.writes().clients());
    probes
        .read(clients.store(client, store), store, subject)
        .whenComplete(
            (done, failure) -> {
              if (run.clock.measured(dueUs) && !run.health.excusedSince(shard, dueUs)) {
                run.meters.reads.add(run.clock.nowUs() - dueUs);
                if (failure != null) {
                  run.failures.count(run.meters.readFailures, shard.number(), run.clock.nowUs());
                }
              }
            });
  }
}
