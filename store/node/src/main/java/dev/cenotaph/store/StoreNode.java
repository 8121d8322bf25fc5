package dev.cenotaph.store;

import com.google.common.io.Closer;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderOwner;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.Staging;
import dev.cenotaph.store.data.Tuning;
import dev.cenotaph.store.replica.Replica;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.writable.SeedSwap;
import dev.cenotaph.store.writable.WritableCopies;
import dev.cenotaph.store.writable.WritableCopy;
import io.grpc.BindableService;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A built-in store's node without its servers: its copies of the store's shards. */
public final class StoreNode implements NodeCopies, Closeable {
  private final NodeConfig config;
  private final StoreSpec spec;
  private final Tuning tuning;
  private final Fencing.Starter fencing;
  private final LongConsumer logSyncNanos;
  private final Peers peers;
  private final WritableCopies primaries = new WritableCopies();
  private final AtomicReferenceArray<@Nullable ShardCopy> byShard;
  private final ThreadLoop opener = new ThreadLoop("open-copies");
  private volatile List<Store> copies = List.of();
  private Consumer<Store> onOpened = copy -> {};

  /** Opens the node's folders, which the caller has locked, and starts catching up. */
  public StoreNode(
      NodeConfig config, Tuning tuning, Fencing.Starter fencing, LongConsumer logSyncNanos)
      throws IOException {
    this.config = config;
    this.tuning = tuning;
    this.fencing = fencing;
    this.logSyncNanos = logSyncNanos;
    spec = Peers.storeOf(config);
    peers = new Peers(config);
    byShard = new AtomicReferenceArray<>(spec.shards());
    try {
      open(Layout.shardsOf(config));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Takes in the authority's shard map, and soon opens any copy that it adds to this node. */
  public void learn(StoreShards shards) {
    peers.learn(shards);
    if (peers.ownShards().stream().anyMatch(shard -> copy(shard) == null)) {
      opener.execute(this::openNewCopies);
    }
  }

  /** Sets the one listener, which hears of the present copies and of each later one. */
  synchronized void onEachCopy(Consumer<Store> listener) {
    onOpened = listener;
    copies.forEach(listener);
  }

  private void openNewCopies() {
    try {
      open(peers.ownShards());
    } catch (IOException e) {
      Fatal.halt("Cannot open a new copy", e);
    }
  }

  private synchronized void open(Collection<Integer> shards) throws IOException {
    for (int shard : shards) {
      if (copy(shard) == null && !new LeftShard(config, shard).isMarked()) {
        ShardCopy opened = open(shard);
        byShard.set(shard, opened);
        onOpened.accept(opened);
        listCopies();
      }
    }
  }

  private void listCopies() {
    copies =
        IntStream.range(0, spec.shards())
            .<Store>mapToObj(this::copy)
            .filter(Objects::nonNull)
            .toList();
  }

  /** Closes a copy if it is open, deletes its files, and gives the id of their disk. */
  synchronized long delete(int shard) throws IOException {
    ShardCopy copy = byShard.getAndSet(shard, null);
    if (copy != null) {
      listCopies();
      primaries.remove(shard);
      copy.close();
    }
    return new LeftShard(config, shard).delete();
  }

  /** Opens an empty copy of a shard that had moved away. */
  synchronized void takeBack(int shard) throws IOException {
    new LeftShard(config, shard).forget();
    open(List.of(shard));
  }

  private ShardCopy open(int shard) throws IOException {
    var identity = new Identity(config.cluster().id(), spec, shard, config.name());
    Layout layout = Layout.of(config, shard);
    FolderOwner.claim(layout, identity);
    var upkeep = new ThreadLoop("upkeep");
    var context =
        new CopyContext(
            config,
            identity,
            layout,
            peers,
            tuning,
            fencing,
            new Backups(spec, layout),
            new Staging(layout.staging()),
            new Replayer.Counts(new AtomicLong(), new AtomicLong()),
            new AtomicReference<>(List.of()),
            upkeep,
            logSyncNanos);
    SeedSwap.finish(context);
    context.data().tidy();
    NodeRole role = spec.primary() == null ? new WritableCopy(context) : new Replica(context);
    if (role instanceof WritableCopy primary) {
      primaries.add(shard, primary);
    }
    return new ShardCopy(context, role, upkeep);
  }

  @Override
  public StoreSpec spec() {
    return spec;
  }

  @Override
  public String name() {
    return config.name();
  }

  @Override
  public boolean replicated() {
    return peers.replicated();
  }

  @Override
  public boolean awaitsMap() {
    return peers.awaitsMap();
  }

  @Override
  public @Nullable ShardCopy copy(int shard) {
    return byShard.get(shard);
  }

  @Override
  public List<Store> copies() {
    return copies;
  }

  @Override
  public @Nullable NodeSpec primaryOf(int shard) {
    ShardCopy copy = copy(shard);
    if (copy != null) {
      return copy.primary();
    }
    String name = peers.primaryOf(spec.name(), shard);
    return name == null || name.equals(config.name()) ? null : peers.node(name).orElse(null);
  }

  Peers peers() {
    return peers;
  }

  /** Has other copies take over every shard that this node leads, before it stops. */
  void handOver() {
    primaries.leaveAll().join();
  }

  /** What other nodes call on this one. */
  public List<BindableService> services() {
    return spec.primary() == null ? primaries.services() : List.of();
  }

  @Override
  public void close() throws IOException {
    opener.close();
    try (Closer closer = Closer.create()) {
      IntStream.range(0, spec.shards()).forEach(shard -> closer.register(copy(shard)));
    }
  }
}
