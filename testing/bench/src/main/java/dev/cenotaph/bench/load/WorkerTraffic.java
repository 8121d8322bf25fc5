package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.load.Writer.Draft;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.client.Job;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.WorkerListener;
import dev.cenotaph.client.WorkerOptions;
import dev.cenotaph.client.Workers;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The workers of one queue. Each takes a job, holds it, and writes a result to the queue's own
 * worker store and to the ledger, under the generation that the job came with.
 */
public final class WorkerTraffic implements WorkerListener, Workers.Handler {
  private static final Duration VISIBILITY_BEYOND_HOLD = Duration.ofSeconds(30);

  private final Run run;
  private final Clients clients;
  private final Writer writer;
  private final int queue;
  private final int[] resultStores;
  private final Set<Long> refusedAsErased = ConcurrentHashMap.newKeySet();

  private WorkerTraffic(Run run, Clients clients, Writer writer, int queue) {
    this.run = run;
    this.clients = clients;
    this.writer = writer;
    this.queue = queue;
    String ownStore = run.stores.name(queue).replaceFirst("^queue-", "worker-");
    resultStores = new int[] {run.stores.number(ownStore), run.stores.number("ledger")};
  }

  /** Runs all the workers from their start to the end of the measured time. */
  public static void run(Run run, Clients clients, Writer writer) throws InterruptedException {
    if (run.workload.workers().startAfterWarmup()) {
      run.clock.sleepUntil(run.clock.atUs(0));
    }
    int[] queues = queues(run.stores);
    Duration visibility =
        VISIBILITY_BEYOND_HOLD.plusMillis((long) run.workload.workers().holdMs().max());
    Slice slice = run.workload.subjects().slice();
    List<Workers> started = new ArrayList<>();
    for (int i = 0; i < queues.length; i++) {
      int count = (run.workload.workers().count() + i) / queues.length;
      if (count > 0) {
        WorkerTraffic traffic = new WorkerTraffic(run, clients, writer, queues[i]);
        WorkerOptions options =
            new WorkerOptions(count * slice.count(), visibility, Runnable::run, traffic);
        StoreClient queue = clients.store(traffic.client(), queues[i]);
        started.add(
            Workers.start(queue, shard -> slice.reaches(shard, queue.shards()), options, traffic));
      }
    }
    run.clock.sleepUntil(run.clock.atUs(run.workload.durationS()));
    run.tasks.awaitAll(started.stream().map(Workers::stop).toList());
  }

  static int[] queues(Stores stores) {
    return stores.primaries().filter(store -> stores.kind(store) == StoreKind.QUEUE).toArray();
  }

  @Override
  public CompletionStage<?> handle(Job job) {
    int subject = run.names.subjectNumber(job.subject());
    if (subject == Names.FOREIGN) {
      return CompletableFuture.completedFuture(null);
    }
    long askedUs = run.clock.us(job.requestedAtNanos());
    run.history.add(
        new Event.Served(
            subject, queue, Event.Via.JOB, job.generation(), askedUs, run.clock.nowUs()));
    run.history.add(
        new Event.JobTaken(subject, queue, Names.keyNumber(job.key()), job.id(), askedUs));
    double holdMs = run.workload.workers().holdMs().at(ThreadLocalRandom.current().nextDouble());
    CompletableFuture<Void> held = new CompletableFuture<>();
    run.tasks.after((long) (holdMs * 1000), () -> held.complete(null));
    return held.thenCompose(
        done ->
            CompletableFuture.allOf(
                putResult(job, resultStores[0]), putResult(job, resultStores[1])));
  }

  @Override
  public Consumer<Outcome> sending(String store, Write write) {
    long id = Names.keyNumber(write.key());
    int subject = run.names.subjectNumber(write.subject());
    Consumer<Outcome> record =
        writer.track(
            new Draft(subject, run.stores.number(store), (int) write.generation(), id, id));
    return record.andThen(
        outcome -> {
          if (Writer.erased(outcome)) {
            refusedAsErased.add(id);
          }
        });
  }

  @Override
  public void finished(Job job, Job.Result result) {
    run.meters.jobsUnacknowledged.add(result == Job.Result.FAILED ? 0 : 1);
    int subject = run.names.subjectNumber(job.subject());
    if (result == Job.Result.DONE && subject != Names.FOREIGN) {
      int digest = Values.digest(job.value().asReadOnlyByteBuffer());
      run.history.add(
          new Event.JobDone(subject, queue, job.generation(), Names.keyNumber(job.key()), digest));
      run.meters.jobsDone.add(run.clock.measured(run.clock.nowUs()) ? 1 : 0);
    }
  }

  @Override
  public void acknowledged(Job job) {
    run.meters.jobsUnacknowledged.decrement();
    int subject = run.names.subjectNumber(job.subject());
    if (subject != Names.FOREIGN) {
      long key = Names.keyNumber(job.key());
      run.history.add(new Event.JobAcked(subject, queue, key, job.id(), run.clock.nowUs()));
    }
  }

  private CompletableFuture<Void> putResult(Job job, int store) {
    long id = writer.nextId();
    long dueUs = run.clock.nowUs();
    Shard shard = run.stores.owner(store, job.subject());
    return job.put(clients.store(client(), store), Names.key(id), writer.value(id, store))
        .whenComplete(
            (done, failure) -> {
              boolean erased = refusedAsErased.remove(id);
              if (!erased && run.clock.measured(dueUs) && !run.health.excusedSince(shard, dueUs)) {
                run.meters.waited(dueUs, run.clock.nowUs() - dueUs);
                if (failure != null) {
                  run.failures.count(
                      run.meters.bystanderFailures, shard.number(), run.clock.nowUs());
                }
              }
            });
  }

  /** Each queue's workers are one app, with one client. */
  private int client() {
    return queue % run.workload.writes().clients();
  }
}
