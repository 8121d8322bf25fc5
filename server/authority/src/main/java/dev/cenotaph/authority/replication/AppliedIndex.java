package dev.cenotaph.authority.replication;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The index that the state machine has applied, and the callers that wait for a later one. */
final class AppliedIndex {
  private final NavigableMap<Long, CompletableFuture<Void>> waiters = new TreeMap<>();
  private volatile LogPosition position = LogPosition.NONE;
  private volatile long commandIndex = LogPosition.NONE.index();

  LogPosition position() {
    return position;
  }

  /** The index of the last command or snapshot. Raft's own entries may follow it. */
  long commandIndex() {
    return commandIndex;
  }

  /** The future is shared: callers must not complete it. */
  synchronized CompletableFuture<Void> reach(long index) {
    if (position.index() >= index) {
      return CompletableFuture.completedFuture(null);
    }
    return waiters.computeIfAbsent(
        index, any -> Deadlines.future("This node is behind the leader"));
  }

  void advanceByCommand(LogPosition entry) {
    commandIndex = entry.index();
    advance(entry);
  }

  void advance(LogPosition entry) {
    List<CompletableFuture<Void>> ready;
    synchronized (this) {
      position = entry;
      NavigableMap<Long, CompletableFuture<Void>> reached = waiters.headMap(entry.index(), true);
      ready = List.copyOf(reached.values());
      reached.clear();
    }
    ready.forEach(waiter -> waiter.complete(null));
  }

  synchronized void forgetExpired() {
    waiters.values().removeIf(CompletableFuture::isDone);
  }
}
