package dev.cenotaph.client;

import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** One store's shards, as they grow in number when it is split. Thread-safe. */
final class StoreShardList {
  private final String store;
  private final StoreKind kind;
  private final StoreRoutes routes;
  private final ClientOptions options;
  private final List<Shard> shards = new CopyOnWriteArrayList<>();
  private final List<ShardReads> reads = new CopyOnWriteArrayList<>();
  private final List<IntConsumer> listeners = new ArrayList<>();
  private ShardMap table;
  private boolean closed;

  StoreShardList(String store, StoreKind kind, StoreRoutes routes, ClientOptions options) {
    this.store = store;
    this.kind = kind;
    this.routes = routes;
    this.options = options;
    table = routes.owners();
    openNew();
    routes.beforeSplit(this::split);
  }

  Shard get(int shard) {
    return shards.get(shard);
  }

  int count() {
    return shards.size();
  }

  ShardReads reads(int shard) {
    return reads.get(shard);
  }

  /** A child that is still being seeded serves nothing, and its rows are its parent's. */
  private List<Integer> serving() {
    return IntStream.range(0, table.shards())
        .filter(shard -> table.ownerOf(shard) == shard)
        .boxed()
        .toList();
  }

  /** Tells the listener of each shard that serves, now or later, until the result is run. */
  synchronized Runnable onServing(IntConsumer listener) {
    listeners.add(listener);
    serving().forEach(listener::accept);
    return () -> forget(listener);
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    shards.forEach(shard -> shard.writes().close());
  }

  private synchronized void forget(IntConsumer listener) {
    listeners.remove(listener);
  }

  private synchronized void split(ShardMap newer) {
    ShardMap older = table;
    table = newer;
    openNew();
    for (int child : serving()) {
      int parent = older.ownerOf(child);
      if (parent != child && !closed) {
        get(parent)
            .writes()
            .splitOff(get(child).writes(), subject -> newer.shardOf(subject) == child);
        List.copyOf(listeners).forEach(listener -> listener.accept(child));
      }
    }
  }

  private void openNew() {
    for (int number = shards.size(); number < table.shards(); number++) {
      Shard shard = Shard.open(routes.route(number), routes.agents(number), options, store);
      reads.add(new ShardReads(shard, options.deadline(), kind != StoreKind.EXTERNAL));
      shards.add(shard);
      if (closed) {
        shard.writes().close();
      }
    }
  }
}
