package dev.cenotaph.bench.load;

import static dev.cenotaph.bench.history.Event.NEVER;

import com.google.common.collect.Lists;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.workload.Plan.Origin;
import dev.cenotaph.bench.workload.Plan.Target;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.protocol.v1.EraseResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Carries out the plan's erasures, follows each to its end, and looks for rows at each step. */
public final class ErasureTraffic {
  private static final int TOMBSTONE = 2;
  private static final int SUBJECTS_PER_REQUEST = 1000;
  private static final int READ_BACK_PER_REQUEST = 2;
  private static final long LOOK_AFTER_US = 300_000;

  private final Run run;
  private final AuthorityClient authority;
  private final Writer writer;
  private final Probes probes;
  private final Throttle counting;
  private final List<Erasure> erasures;
  private final AtomicInteger sent = new AtomicInteger();
  private final AtomicInteger completed = new AtomicInteger();
  private final AtomicInteger reopening = new AtomicInteger();
  private volatile boolean stopped;

  /** One erasure as its client saw it. */
  public static final class Erasure {
    public final Target target;
    private final AtomicInteger openRequests = new AtomicInteger();
    public volatile long sentUs = NEVER;
    public volatile long ackedUs = NEVER;
    public volatile long completeUs = NEVER;

    /** For a whale, every write that was due from its request until it was complete. */
    public volatile Meters.@Nullable Window meanwhile;

    private Erasure(Target target) {
      this.target = target;
    }
  }

  public ErasureTraffic(Run run, Clients clients, Writer writer, Probes probes) {
    this.run = run;
    this.writer = writer;
    this.probes = probes;
    authority = clients.authority();
    counting = new Throttle(run.tasks, Probes.SUBJECTS_COUNTED_AT_ONCE);
    erasures = run.plan.targets().stream().map(Erasure::new).toList();
  }

  /** In the order in which they are due. */
  public List<Erasure> all() {
    return erasures;
  }

  public int completed() {
    return completed.get();
  }

  public int pending() {
    return sent.get() - completed.get();
  }

  /**
   * When the last of the erasures requested before the given time was complete; 0 if there is none,
   * and {@code NEVER} while one is pending.
   */
  public long olderCompleteUs(long timeUs) {
    long lastUs = 0;
    for (int i = 0;
        i < erasures.size() && erasures.get(i).sentUs < timeUs && lastUs != NEVER;
        i++) {
      lastUs = Math.max(lastUs, erasures.get(i).completeUs);
    }
    return lastUs;
  }

  /** Whether no more erasures will be seen to complete. */
  public boolean settled() {
    return stopped;
  }

  /** Sends every request at its time. */
  public void send() throws InterruptedException {
    for (int from = 0, to = 0; from < erasures.size(); from = to) {
      Target first = erasures.get(from).target;
      do {
        to++;
      } while (to < erasures.size() && sameBurst(first, erasures.get(to).target));
      run.clock.sleepUntil(run.clock.atUs(first.atS()));
      for (List<Erasure> batch :
          Lists.partition(erasures.subList(from, to), SUBJECTS_PER_REQUEST)) {
        long nowUs = run.clock.nowUs();
        batch.forEach(erasure -> erasure.sentUs = nowUs);
        batch.stream().filter(e -> e.target.origin() == Origin.WHALE).forEach(this::watchWrites);
        sent.addAndGet(batch.size());
        batch.forEach(erasure -> erasure.openRequests.set(erasure.target.twice() ? 2 : 1));
        request(batch);
        List<Erasure> repeated = batch.stream().filter(erasure -> erasure.target.twice()).toList();
        if (!repeated.isEmpty()) {
          request(repeated);
        }
      }
    }
  }

  /**
   * Waits until every erasure is complete, or none has completed for a minute, and then for the
   * checks and reopenings that follow them.
   */
  public void settle() throws InterruptedException {
    int before;
    do {
      before = completed();
    } while (!run.tasks.await(() -> pending() == 0, Duration.ofMinutes(1)) && completed() > before);
    stopped = true;
    counting.drain();
    run.tasks.await(() -> reopening.get() == 0, Tasks.PATIENCE.multipliedBy(2));
  }

  private void watchWrites(Erasure whale) {
    Meters.Window window = new Meters.Window(shard -> true, whale.sentUs);
    whale.meanwhile = window;
    run.meters.windows.add(window);
  }

  private static boolean sameBurst(Target a, Target b) {
    return a.origin() == Origin.BURST && b.origin() == Origin.BURST && a.atS() == b.atS();
  }

  /** Asks until it is answered. */
  private void request(List<Erasure> batch) {
    long sentUs = run.clock.nowUs();
    List<String> ids = batch.stream().map(e -> run.names.subject(e.target.subject())).toList();
    run.tasks.watch(
        authority
            .eraseAll(ids)
            .handle(
                (results, failure) -> {
                  if (failure == null) {
                    long ackedUs = run.clock.nowUs();
                    run.tasks.aside(() -> acknowledged(batch, results, sentUs, ackedUs));
                  } else {
                    batch.forEach(
                        erasure ->
                            run.history.add(
                                new Event.Erase(
                                    erasure.target.subject(), TOMBSTONE, 0, sentUs, NEVER)));
                    run.tasks.retryGap().thenRun(() -> retry(batch));
                  }
                  return batch;
                }));
  }

  private void retry(List<Erasure> batch) {
    if (!stopped) {
      request(batch);
    }
  }

  private void acknowledged(
      List<Erasure> batch, List<EraseResult> results, long sentUs, long ackedUs) {
    for (int i = 0; i < batch.size(); i++) {
      Erasure erasure = batch.get(i);
      long id = results.get(i).getErasureId();
      long generation = results.get(i).getGeneration();
      run.history.add(new Event.Erase(erasure.target.subject(), generation, id, sentUs, ackedUs));
      erasure.openRequests.decrementAndGet();
      if (firstAcknowledgement(erasure, ackedUs)) {
        run.population.markErased(erasure.target.subject());
        authority.awaitComplete(id).thenRun(() -> complete(erasure));
        if (i < READ_BACK_PER_REQUEST) {
          probes.readEverywhere(erasure.target.subject());
          run.tasks.after(LOOK_AFTER_US, () -> lookIfPartial(erasure, id));
        }
      }
    }
  }

  /** Checks a partial erasure's pending stores. Getting no answer is not a violation. */
  private void lookIfPartial(Erasure erasure, long id) {
    if (erasure.completeUs == NEVER && !stopped) {
      run.tasks.watch(
          authority
              .erasure(id)
              .thenCompose(seen -> probes.countWhereConfirmed(erasure.target.subject(), seen))
              .exceptionally(unanswered -> null));
    }
  }

  private synchronized boolean firstAcknowledgement(Erasure erasure, long ackedUs) {
    if (erasure.ackedUs != NEVER) {
      return false;
    }
    erasure.ackedUs = ackedUs;
    return true;
  }

  private void complete(Erasure erasure) {
    if (stopped) {
      return;
    }
    int subject = erasure.target.subject();
    erasure.completeUs = run.clock.nowUs();
    Meters.Window meanwhile = erasure.meanwhile;
    if (meanwhile != null) {
      meanwhile.close(erasure.completeUs);
    }
    run.history.add(new Event.Complete(subject, TOMBSTONE, erasure.completeUs));
    run.tasks.aside(() -> countAndReopen(erasure));
  }

  private void countAndReopen(Erasure erasure) {
    int subject = erasure.target.subject();
    counting.submit(
        () -> {
          CompletableFuture<Void> counted = probes.countEverywhere(subject);
          if (!erasure.target.reopen()) {
            return counted;
          }
          reopening.incrementAndGet();
          return counted.thenRun(() -> reopen(erasure));
        });
    completed.incrementAndGet();
  }

  private void reopen(Erasure erasure) {
    // A second request that is still open would fail for the reopened subject.
    if (erasure.openRequests.get() > 0) {
      run.tasks.watch(run.tasks.retryGap().thenRun(() -> reopen(erasure)));
      return;
    }
    int subject = erasure.target.subject();
    String id = run.names.subject(subject);
    run.tasks.watch(
        run.tasks
            .insist("reopen " + id, () -> authority.reopen(id, TOMBSTONE))
            .thenRun(
                () -> {
                  run.population.markReopened(subject);
                  run.stores.primaries().forEach(store -> writeAgain(subject, store));
                  reopening.decrementAndGet();
                }));
  }

  /** The new generation must be accepted, and the old one still refused. */
  private void writeAgain(int subject, int store) {
    long nowUs = run.clock.nowUs();
    writer.send(0, writer.draft(subject, store, TOMBSTONE + 1), nowUs, Writer.IGNORE);
    if (run.workload.writes().staleShare() > 0) {
      writer.send(0, writer.draft(subject, store, TOMBSTONE - 1), nowUs, Writer.IGNORE);
    }
  }
}
