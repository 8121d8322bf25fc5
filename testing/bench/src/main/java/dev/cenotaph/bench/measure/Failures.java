package dev.cenotaph.bench.measure;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts failed requests to nodes under no fault. A fault from outside is noticed only at the next
 * poll, so what failed since the node last served is then taken back.
 */
public final class Failures {
  private record Failure(LongAdder counter, long atUs) {}

  private final Map<Integer, Queue<Failure>> sinceLastPoll = new ConcurrentHashMap<>();

  public void count(LongAdder counter, int node, long atUs) {
    counter.increment();
    Queue<Failure> recent = sinceLastPoll.get(node);
    if (recent != null) {
      recent.add(new Failure(counter, atUs));
    }
  }

  /** A poll sent at this time found the node serving, so the failures before it count. */
  public void served(int node, long askedUs) {
    recent(node).removeIf(failure -> failure.atUs() < askedUs);
  }

  /** A poll found the node not serving. */
  public void excuse(int node) {
    Queue<Failure> recent = recent(node);
    for (Failure failure = recent.poll(); failure != null; failure = recent.poll()) {
      failure.counter().decrement();
    }
  }

  private Queue<Failure> recent(int node) {
    return sinceLastPoll.computeIfAbsent(node, any -> new ConcurrentLinkedQueue<>());
  }
}
