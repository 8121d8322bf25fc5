package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/**
 * Asks one node for raw counts, and puts them in the history. Those that are wanted while a few
 * calls are in flight share the next. Its callers bound how many wait.
 */
final class Counts {
  private static final int CALLS_IN_FLIGHT = 4;

  private record Wanted(int subject, boolean last, CompletableFuture<Long> rows) {}

  private final Run run;
  private final Clients clients;
  private final int node;
  private final Queue<Wanted> waiting = new ArrayDeque<>();
  private int calls;

  Counts(Run run, Clients clients, int node) {
    this.run = run;
    this.clients = clients;
    this.node = node;
  }

  CompletableFuture<Long> count(int subject, boolean last) {
    Wanted wanted = new Wanted(subject, last, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(wanted);
      if (calls == CALLS_IN_FLIGHT) {
        return wanted.rows;
      }
      calls++;
    }
    callAgain();
    return wanted.rows;
  }

  private void callAgain() {
    List<Wanted> batch = new ArrayList<>();
    synchronized (this) {
      while (batch.size() < Limits.PAGE_ROWS && !waiting.isEmpty()) {
        batch.add(waiting.remove());
      }
      if (batch.isEmpty()) {
        calls--;
        return;
      }
    }
    int store = run.stores.storeOf(node);
    List<String> ids = batch.stream().map(wanted -> run.names.subject(wanted.subject)).toList();
    long sentUs = run.clock.nowUs();
    clients
        .checking(store)
        .countEach(run.stores.node(node).shard(), ids)
        .thenAcceptAsync(
            rows -> {
              long doneUs = run.clock.nowUs();
              for (int i = 0; i < batch.size(); i++) {
                Wanted wanted = batch.get(i);
                run.history.add(
                    new Event.Count(
                        wanted.subject, store, rows.get(i), sentUs, doneUs, wanted.last));
                wanted.rows.complete(rows.get(i));
              }
            },
            ForkJoinPool.commonPool())
        .whenCompleteAsync(
            (done, failure) -> {
              if (failure != null) {
                batch.forEach(wanted -> wanted.rows.completeExceptionally(failure));
              }
              callAgain();
            },
            ForkJoinPool.commonPool());
  }
}
