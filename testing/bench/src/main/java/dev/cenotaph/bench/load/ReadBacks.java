package dev.cenotaph.bench.load;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.load.Writer.Draft;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowsGrpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Reads a sample of the writes back as soon as they are acknowledged, from every copy of their
 * shard. Any copy may refuse, but one that answers must have the write. So a deposed primary is
 * asked for exactly what only its successor holds, which the clients' own reads would seldom do.
 */
public final class ReadBacks implements BiConsumer<Draft, Shard> {
  private static final int WRITES_SAMPLED_PER_S = 100;

  /** Enough for a paused node to wake up to several seconds of them. */
  private static final int WAITING_PER_NODE = 256;

  private final Run run;
  private final Clients clients;
  private final long sampledEvery;
  private final List<Semaphore> room;

  public ReadBacks(Run run, Clients clients) {
    this.run = run;
    this.clients = clients;
    sampledEvery = Math.max(1, (long) (run.workload.writes().perS() / WRITES_SAMPLED_PER_S));
    room =
        Stream.generate(() -> new Semaphore(WAITING_PER_NODE))
            .limit(run.stores.cluster().nodes().size())
            .toList();
  }

  @Override
  public void accept(Draft written, Shard shard) {
    if (written.id() % sampledEvery == 0 && run.stores.kind(shard.store()) != StoreKind.QUEUE) {
      run.tasks.aside(() -> shard.nodes().forEach(node -> read(written, node)));
    }
  }

  private void read(Draft written, int node) {
    if (!room.get(node).tryAcquire()) {
      return;
    }
    GetRequest request =
        GetRequest.newBuilder()
            .setSubject(run.names.subject(written.subject()))
            .setKey(Names.key(written.key()))
            .build();
    long sentUs = run.clock.nowUs();
    CompletableFuture<Void> unused =
        clients
            .ask(node, RowsGrpc.getGetMethod(), request)
            .thenAccept(pieces -> record(written, node, pieces, sentUs))
            .whenComplete((answered, refused) -> room.get(node).release());
  }

  private void record(Draft written, int node, List<Row> pieces, long sentUs) {
    ByteString value = ByteString.copyFrom(Lists.transform(pieces, Row::getValue));
    run.history.add(
        new Event.Fetched(
            written.subject(),
            node,
            written.key(),
            pieces.isEmpty() ? 0 : pieces.get(0).getGeneration(),
            Values.digest(value.asReadOnlyByteBuffer()),
            sentUs,
            run.clock.nowUs()));
    run.meters.readBacks.increment();
  }
}
