package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.CountEachRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/**
 * Asks one copy of a shard for raw counts, and puts them in the history. Those that are wanted
 * while a few calls are in flight share the next. Its callers bound how many wait.
 */
final class Counts {
  private static final int CALLS_IN_FLIGHT = 4;

  private record Wanted(int subject, boolean last, CompletableFuture<Long> rows) {}

  private final Run run;
  private final Clients clients;
  private final int store;
  private final int node;
  private final Queue<Wanted> waiting = new ArrayDeque<>();
  private int calls;

  Counts(Run run, Clients clients, int store, int node) {
    this.run = run;
    this.clients = clients;
    this.store = store;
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
    CountEachRequest.Builder request = CountEachRequest.newBuilder();
    batch.forEach(wanted -> request.addSubjects(run.names.subject(wanted.subject)));
    long sentUs = run.clock.nowUs();
    clients
        .ask(node, RowsGrpc.getCountEachMethod(), request.build())
        .thenApply(replies -> replies.get(0).getRowsList())
        .thenAcceptAsync(
            rows -> {
              long doneUs = run.clock.nowUs();
              for (int i = 0; i < batch.size(); i++) {
                Wanted wanted = batch.get(i);
                run.history.add(
                    new Event.Count(
                        wanted.subject, store, node, rows.get(i), sentUs, doneUs, wanted.last));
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
