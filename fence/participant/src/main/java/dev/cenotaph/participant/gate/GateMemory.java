package dev.cenotaph.participant.gate;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what all of a node's gates hold together, besides the limit of each. A gate may always
 * fill an equal share of half of it, so that busy shards cannot shut out a quiet one. Thread-safe.
 */
public final class GateMemory {
  private final long sharedBytes;
  private final List<AtomicLong> gates = new CopyOnWriteArrayList<>();

  public GateMemory(long mostBytes) {
    sharedBytes = mostBytes / 2;
  }

  /** Gives a new gate the counter of what it holds. */
  AtomicLong join() {
    AtomicLong held = new AtomicLong();
    gates.add(held);
    return held;
  }

  void leave(AtomicLong gate) {
    gates.remove(gate);
  }

  /** Whether a gate may hold this much, which its counter already shows. */
  boolean allows(long heldBytes) {
    return heldBytes <= sharedBytes / Math.max(1, gates.size())
        || gates.stream().mapToLong(AtomicLong::get).sum() <= sharedBytes;
  }
}
