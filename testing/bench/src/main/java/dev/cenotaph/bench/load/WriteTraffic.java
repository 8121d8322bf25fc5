package dev.cenotaph.bench.load;

import dev.cenotaph.bench.load.Writer.Draft;
import dev.cenotaph.bench.measure.BurstMeter;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.workload.Population;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.client.Outcome;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * One thread's share of the clients' writes. It sends to its own clients in turn, but an overwrite
 * goes to the client that wrote the key, whose order the checker can then hold the store to.
 */
public final class WriteTraffic implements OpenLoop.Sender {
  private static final int SEND_DELAY_SAMPLED_EVERY = 64;

  private final Run run;
  private final Writer writer;
  private final BiConsumer<Draft, Shard> acknowledged;
  private final Workload.Writes writes;
  private final SplittableRandom random;
  private final Population.Draw draw;
  private final WrittenKeys[] written;
  private final Writer.Ending measure = this::measure;
  private final int[] clients;
  private long sent;

  private WriteTraffic(
      Run run, Writer writer, BiConsumer<Draft, Shard> acknowledged, int thread, int threads) {
    this.run = run;
    this.writer = writer;
    this.acknowledged = acknowledged;
    writes = run.workload.writes();
    random = run.random();
    draw = run.population.new Draw(random);
    written = run.stores.all().mapToObj(store -> new WrittenKeys()).toArray(WrittenKeys[]::new);
    // Threads that shared clients would wait for each other's locks inside them.
    clients =
        IntStream.iterate(thread % writes.clients(), c -> c < writes.clients(), c -> c + threads)
            .toArray();
  }

  /** Completes when the last write has been sent. */
  public static CompletableFuture<Void> start(
      Run run, Writer writer, BiConsumer<Draft, Shard> acknowledged) {
    Workload.Writes writes = run.workload.writes();
    return OpenLoop.start(
        run,
        writes.perS(),
        writes.bursts(),
        (thread, threads) -> new WriteTraffic(run, writer, acknowledged, thread, threads));
  }

  @Override
  public void send(long dueUs) {
    int client = clients[(int) (sent++ % clients.length)];
    int store = run.mix.draw(random);
    if (sent % SEND_DELAY_SAMPLED_EVERY == 0 && run.clock.measured(dueUs)) {
      run.meters.sendDelay.add(run.clock.nowUs() - dueUs);
    }
    int erased = random.nextDouble() < writes.staleShare() ? draw.erased() : Population.NONE;
    if (erased == Population.NONE) {
      sendLive(client, store, dueUs);
    } else {
      writer.send(client, writer.draft(erased, store, 1), dueUs, Writer.IGNORE);
    }
  }

  private void sendLive(int client, int store, long dueUs) {
    WrittenKeys keys = written[store];
    boolean overwrites = writes.overwriteShare() > 0 && !run.stores.appends(store);
    if (overwrites && keys.size > 0 && random.nextDouble() < writes.overwriteShare()) {
      int at = random.nextInt(keys.size);
      if (run.population.generation(keys.subjects[at]) == keys.generations[at]) {
        Draft draft =
            new Draft(
                keys.subjects[at], store, keys.generations[at], writer.nextId(), keys.keys[at]);
        writer.send(keys.clients[at], draft, dueUs, measure);
        return;
      }
    }
    int subject;
    int generation;
    do {
      subject = draw.live();
      generation = run.population.generation(subject);
    } while (generation % 2 == 0);
    Draft draft = writer.draft(subject, store, generation);
    if (overwrites) {
      keys.add(draft, client, random);
    }
    writer.send(client, draft, dueUs, measure);
  }

  private void measure(Draft draft, Shard shard, long dueUs, Outcome outcome, long doneUs) {
    Meters meters = run.meters;
    boolean accepted = outcome instanceof Outcome.Accepted;
    if (accepted) {
      meters.accepted.increment();
      if (run.clock.measured(doneUs)) {
        meters.acknowledged.increment();
        meters.acknowledgedBySecond.add(run.clock.elapsedUs(doneUs), 1);
        for (BurstMeter burst : meters.bursts) {
          burst.acknowledged(run.clock.elapsedUs(doneUs));
        }
      }
      acknowledged.accept(draft, shard);
    } else if (Writer.erased(outcome)) {
      return;
    }
    boolean measured = run.clock.measured(dueUs);
    Meters its = measured ? meters : run.unmeasured;
    if (run.health.excusedSince(shard, dueUs)) {
      its.excusedFailures.add(accepted ? 0 : 1);
      return;
    }
    its.wrote(shard, dueUs, measured ? run.clock.elapsedUs(dueUs) : 0, doneUs - dueUs, accepted);
    if (measured && !accepted) {
      run.failures.count(meters.bystanderFailures, shard.number(), doneUs);
    }
  }

  /**
   * A random sample of the keys written to one store. Drawing from it picks subjects with the skew
   * of the writes, with no memory for each subject.
   */
  private static final class WrittenKeys {
    private static final int CAPACITY = 1 << 14;

    private final int[] subjects = new int[CAPACITY];
    private final byte[] generations = new byte[CAPACITY];
    private final long[] keys = new long[CAPACITY];
    private final int[] clients = new int[CAPACITY];
    private int size;

    void add(Draft draft, int client, SplittableRandom random) {
      int at = size < CAPACITY ? size++ : random.nextInt(CAPACITY);
      subjects[at] = draft.subject();
      generations[at] = (byte) draft.generation();
      keys[at] = draft.key();
      clients[at] = client;
    }
  }
}
