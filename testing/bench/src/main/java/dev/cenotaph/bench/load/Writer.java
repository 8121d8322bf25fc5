package dev.cenotaph.bench.load;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.measure.BurstMeter;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.RefusalEvent;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Sends writes as an app would, retrying what may yet succeed, and records every attempt. */
public final class Writer {
  static final Ending IGNORE = (draft, shard, dueUs, outcome, doneUs) -> {};

  private static final long GIVE_UP_US = 30 * US_PER_S;
  private static final long FIRST_BACKOFF_US = 5_000;
  private static final long LONGEST_BACKOFF_US = 320_000;

  /**
   * With this many retries pending for a shard, a write fails at once. That bounds memory, as an
   * app must, and limits the load on a dead shard.
   */
  private static final int RETRIES_PER_SHARD = 500_000;

  private static final int RETRIES_PER_DOWN_SHARD = 5_000;

  private final Run run;
  private final Sink sink;
  private final AtomicLong ids = new AtomicLong();
  private final LongAdder begun = new LongAdder();
  private final LongAdder ended = new LongAdder();
  private final AtomicIntegerArray retrying;

  /** Where writes go. It never blocks, and gives each write one outcome. */
  public interface Sink {
    void write(int client, int store, Write write, Consumer<Outcome> outcome);
  }

  /** A write before it has a value. Its key is its own id unless it overwrites. */
  public record Draft(int subject, int store, int generation, long id, long key) {}

  /** Told how a write ended, after any retries. */
  interface Ending {
    void ended(Draft draft, Shard shard, long dueUs, Outcome outcome, long doneUs);
  }

  public Writer(Run run, Sink sink) {
    this.run = run;
    this.sink = sink;
    retrying = new AtomicIntegerArray(run.stores.shards().size());
  }

  long nextId() {
    return ids.incrementAndGet();
  }

  Draft draft(int subject, int store, int generation) {
    long id = nextId();
    return new Draft(subject, store, generation, id, id);
  }

  ByteString value(long id, int store) {
    return UnsafeByteOperations.unsafeWrap(run.values.of(id, run.stores.kind(store)));
  }

  void send(int client, Draft draft, long dueUs, Ending ending) {
    begun.increment();
    new Sending(client, draft, dueUs, ending).run();
  }

  /** Waits until every write has ended, so that the history holds all their attempts. */
  public void drain() throws InterruptedException {
    if (!run.tasks.await(() -> ended.sum() == begun.sum(), Duration.ofMinutes(2))) {
      throw new IllegalStateException("The client gave some writes no outcome");
    }
  }

  /** Records an attempt that someone else is about to send. */
  Consumer<Outcome> track(Draft draft) {
    begun.increment();
    long sentUs = run.clock.nowUs();
    return outcome -> {
      record(draft, Event.NONE, sentUs, outcome, run.clock.nowUs());
      ended.increment();
    };
  }

  /** Whether the write was refused for good, because of an erasure. */
  static boolean erased(Outcome outcome) {
    return outcome instanceof Outcome.Erased || outcome instanceof Outcome.Stale;
  }

  private void record(Draft draft, int stream, long sentUs, Outcome outcome, long doneUs) {
    run.history.add(
        new Event.Write(
            draft.subject(),
            draft.store(),
            draft.generation(),
            draft.id(),
            draft.key(),
            sentUs,
            doneUs,
            classify(outcome),
            stream));
    if (outcome instanceof Outcome.Refused refused) {
      RefusalEvent event = refused.refusal();
      Event.Refusal refusal =
          new Event.Refusal(
              run.stores.nodeNumber(event.node()),
              event.bootId(),
              event.sequence(),
              event.reason(),
              event.expectedGeneration(),
              event.observedGeneration());
      run.history.add(new Event.Refused(draft.subject(), refusal, doneUs));
      run.meters.refused.increment();
      run.meters.auditPending.add(event.auditPending() ? 1 : 0);
    }
  }

  private static Event.Outcome classify(Outcome outcome) {
    if (outcome instanceof Outcome.Accepted) {
      return Event.Outcome.ACCEPTED;
    }
    if (outcome instanceof Outcome.Refused) {
      return Event.Outcome.REFUSED;
    }
    if (outcome instanceof Outcome.Unknown) {
      return Event.Outcome.UNKNOWN;
    }
    return outcome.retryable() ? Event.Outcome.OVERLOADED : Event.Outcome.INVALID;
  }

  private final class Sending implements Runnable, Consumer<Outcome> {
    private final int client;
    private final Draft draft;
    private final long dueUs;
    private final Ending ending;
    private final Write write;
    private final Shard shard;
    private final boolean small;
    private long sentUs;
    private long backoffUs;

    Sending(int client, Draft draft, long dueUs, Ending ending) {
      this.client = client;
      this.draft = draft;
      this.dueUs = dueUs;
      this.ending = ending;
      String subject = run.names.subject(draft.subject());
      shard = run.stores.owner(draft.store(), subject);
      ByteString value = value(draft.id(), draft.store());
      small = value.size() <= Limits.VALUE_BYTES;
      write = Write.put(subject, draft.generation(), Names.key(draft.key()), value);
    }

    @Override
    public void run() {
      sentUs = run.clock.nowUs();
      sink.write(client, draft.store(), write, this);
    }

    @Override
    public void accept(Outcome outcome) {
      long doneUs = run.clock.nowUs();
      // The client keeps the order of one thread's writes, but not of retries or large values.
      boolean ordered = backoffUs == 0 && small;
      record(draft, ordered ? client : Event.NONE, sentUs, outcome, doneUs);
      if (outcome instanceof Outcome.Accepted) {
        for (BurstMeter burst : run.meters.bursts) {
          burst.accepted(run.clock.elapsedUs(sentUs), doneUs - sentUs);
        }
      }
      if (backoffUs > 0) {
        retrying.decrementAndGet(shard.number());
      }
      if ((outcome.retryable() || outcome instanceof Outcome.Unknown) && mayRetry(doneUs)) {
        retrying.incrementAndGet(shard.number());
        run.meters.retries.increment();
        backoffUs = Math.min(LONGEST_BACKOFF_US, Math.max(FIRST_BACKOFF_US, 2 * backoffUs));
        run.tasks.after(backoffUs, this);
      } else {
        ending.ended(draft, shard, dueUs, outcome, doneUs);
        ended.increment();
      }
    }

    private boolean mayRetry(long nowUs) {
      return nowUs - dueUs < GIVE_UP_US
          && retrying.get(shard.number())
              < (run.health.down(shard) ? RETRIES_PER_DOWN_SHARD : RETRIES_PER_SHARD);
    }
  }
}
