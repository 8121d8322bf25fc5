package dev.cenotaph.bench.measure;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts failed requests to shards that no fault excuses. A fault from outside is noticed only at
 * the next poll, so what failed since the shard last served is then taken back.
 */
public final class Failures {
  private record Failure(LongAdder counter, long atUs) {}

  private final Map<Integer, Queue<Failure>> sinceLastPoll = new ConcurrentHashMap<>();

  public void count(LongAdder counter, int shard, long atUs) {
    counter.increment();
    Queue<Failure> recent = sinceLastPoll.get(shard);
    if (recent != null) {
      recent.add(new Failure(counter, atUs));
    }
  }

  /** A poll sent at this time found the shard serving, so the failures before it count. */
  public void served(int shard, long askedUs) {
    recent(shard).removeIf(failure -> failure.atUs() < askedUs);
  }

  /** A poll found the shard not serving. */
  public void excuse(int shard) {
    Queue<Failure> recent = recent(shard);
    for (Failure failure = recent.poll(); failure != null; failure = recent.poll()) {
      failure.counter().decrement();
    }
  }

  private Queue<Failure> recent(int shard) {
    return sinceLastPoll.computeIfAbsent(shard, any -> new ConcurrentLinkedQueue<>());
  }
}
