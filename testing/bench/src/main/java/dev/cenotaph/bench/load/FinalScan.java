package dev.cenotaph.bench.load;

import com.google.protobuf.ByteString;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Puts every row of every shard, replicas included, in the history. */
public final class FinalScan {
  private final Run run;
  private final Clients clients;
  private final boolean othersRowsExpected;
  private final LongAdder rows = new LongAdder();
  private final LongAdder jobs = new LongAdder();

  /** On a fresh cluster a row of an unknown subject is a finding; on a used one it is skipped. */
  public FinalScan(Run run, Clients clients, boolean othersRowsExpected) {
    this.run = run;
    this.clients = clients;
    this.othersRowsExpected = othersRowsExpected;
  }

  public long rows() {
    return rows.sum();
  }

  /** The jobs still on the queues. */
  public long jobs() {
    return jobs.sum();
  }

  public void scan() throws InterruptedException {
    run.tasks.awaitAll(
        run.shards().stream()
            .flatMap(
                shard ->
                    run.finalParts(shard)
                        .mapToObj(part -> run.tasks.start(() -> scan(shard.store(), part))))
            .toList());
  }

  private void scan(int store, int shard) throws InterruptedException {
    for (CompletableFuture<RowPage> next = page(store, shard, ""); next != null; ) {
      RowPage page = run.tasks.await(next);
      next = page.getNext().isEmpty() ? null : page(store, shard, page.getNext());
      for (Row row : page.getRowsList()) {
        record(store, row);
      }
    }
  }

  private CompletableFuture<RowPage> page(int store, int shard, String cursor) {
    return run.tasks.insist(
        "scan shard " + shard + " of " + run.stores.name(store),
        () ->
            clients.checking(store).scan(shard, run.finalShards(store), cursor, Limits.PAGE_ROWS));
  }

  private void record(int store, Row row) throws InterruptedException {
    int subject = run.names.subjectNumber(row.getSubject());
    if (subject == Names.FOREIGN && othersRowsExpected) {
      return;
    }
    ByteString value = row.getSize() > row.getValue().size() ? fetch(store, row) : row.getValue();
    int digest = Values.digest(value.asReadOnlyByteBuffer());
    long key = Names.keyNumber(row.getKey());
    run.history.add(new Event.Row(subject, store, row.getGeneration(), key, digest));
    rows.increment();
    jobs.add(run.stores.kind(store) == StoreKind.QUEUE ? 1 : 0);
  }

  /** A page leaves out the values that are too large for it. */
  private ByteString fetch(int store, Row row) throws InterruptedException {
    StoreClient client = clients.checking(store);
    return run.tasks
        .await(
            run.tasks.insist("read a large row", () -> client.get(row.getSubject(), row.getKey())))
        .map(Row::getValue)
        .orElse(ByteString.EMPTY);
  }
}
