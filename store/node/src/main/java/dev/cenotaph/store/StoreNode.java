package dev.cenotaph.store;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DiskRoom;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderOwner;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import dev.cenotaph.store.data.Links;
import dev.cenotaph.store.data.LiveJournal;
import dev.cenotaph.store.data.NodeFences;
import dev.cenotaph.store.data.NodeHome;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.Peers;
import dev.cenotaph.store.data.RowDamage;
import dev.cenotaph.store.data.Staging;
import dev.cenotaph.store.data.Tuning;
import dev.cenotaph.store.replica.Replica;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.split.Portion;
import dev.cenotaph.store.split.SplitHost;
import dev.cenotaph.store.writable.SeedSwap;
import dev.cenotaph.store.writable.WritableCopies;
import dev.cenotaph.store.writable.WritableCopy;
import io.grpc.BindableService;
import io.grpc.Status;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A built-in store's node without its servers: its copies of the store's shards. */
public final class StoreNode implements NodeCopies, SplitHost, Closeable {

  /** Opening a copy mostly waits for syncs, which a disk can share. */
  private static final int OPENING_AT_ONCE = 8;

  private final NodeConfig config;
  private final StoreSpec spec;
  private final Tuning tuning;
  private final Fencing.Starter fencing;
  private final LongConsumer logSyncNanos;
  private final IntSupplier level;
  private final Peers peers;
  private final LiveJournal journal;
  private final DiskRoom room = new DiskRoom();
  private final WritableCopies primaries = new WritableCopies();
  private final Map<Integer, ShardCopy> byShard = new ConcurrentHashMap<>();
  private final Semaphore cleaning = new Semaphore(CLEANING_AT_ONCE);

  /** The children that their parents are opening, which they do side by side. */
  private final Set<Integer> newborn = new HashSet<>();

  private final ThreadLoop opener = new ThreadLoop("open-copies");

  private volatile List<Store> copies = List.of();
  private volatile Function<PlaceReport, PlaceRuling> authority =
      report -> {
        throw Status.UNAVAILABLE.withDescription("The node is starting").asRuntimeException();
      };
  private Consumer<Store> onOpened = copy -> {};

  /** Opens the node's folders, which the caller has locked, and starts catching up. */
  public StoreNode(
      NodeConfig config,
      Tuning tuning,
      Fencing.Starter fencing,
      LongConsumer logSyncNanos,
      IntSupplier level)
      throws IOException {
    this.config = config;
    this.tuning = tuning;
    this.fencing = fencing;
    this.logSyncNanos = logSyncNanos;
    this.level = level;
    spec = Peers.storeOf(config);
    peers = new Peers(config);
    journal = new LiveJournal(config, level);

    try {
      Links.refuseIn(Layout.of(config), Layout.of(config));
      NodeHome.settle(config);
      LiveJournal.replay(config);
      new NodeFences(config).gather();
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

  /** The first opens alone, since it makes the folders that the others share. */
  private synchronized void open(Collection<Integer> shards) throws IOException {
    List<Integer> due =
        shards.stream().filter(shard -> isUnopened(shard) && !awaitsParent(shard)).toList();
    if (!due.isEmpty()) {
      add(open(due.get(0)));
      openSideBySide(due.subList(1, due.size()));
    }
  }

  /** Those that open are added even if another fails, so that they are closed with the node. */
  private void openSideBySide(List<Integer> shards) throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            OPENING_AT_ONCE, new ThreadFactoryBuilder().setNameFormat("open-copies").build());
    List<Future<ShardCopy>> opening =
        shards.stream().map(shard -> threads.submit(() -> open(shard))).toList();
    threads.shutdown();
    Throwable failure = null;
    for (Future<ShardCopy> copy : opening) {
      try {
        add(Objects.requireNonNull(Uninterruptibles.getUninterruptibly(copy)));
      } catch (ExecutionException e) {
        failure = failure == null ? e.getCause() : failure;
      }
    }
    if (failure != null) {
      Throwables.throwIfInstanceOf(failure, IOException.class);
      Throwables.throwIfUnchecked(failure);
      throw new IOException(failure);
    }
  }

  private synchronized boolean isUnopened(int shard) {
    return copy(shard) == null
        && !newborn.contains(shard)
        && !new LeftShard(config, shard).isMarked();
  }

  /** Whether the shard is a split's child, whose folders its parent's copy has yet to fill. */
  private boolean awaitsParent(int shard) {
    Portion born = Portion.first(shard, spec.shards());
    if (!born.isChild() || !lacks(shard) || !peers.ownShards().contains(born.otherHalf())) {
      return false;
    }
    Portion parent = peers.ownership(born.otherHalf()).portion();
    return parent.split() == SplitPhase.CUTTING && parent.modulus() == born.modulus();
  }

  private boolean lacks(int shard) {
    return peers.ownShards().contains(shard)
        && isUnopened(shard)
        && !Layout.hasChild(config, shard);
  }

  @Override
  public boolean makeIfMissing(int shard, Io.Action fill) throws IOException {
    synchronized (this) {
      if (!lacks(shard)) {
        return false;
      }
      newborn.add(shard);
    }
    try {
      fill.run();
      add(open(shard));
      return true;
    } finally {
      synchronized (this) {
        newborn.remove(shard);
      }
      opener.execute(this::openNewCopies);
    }
  }

  @Override
  public Semaphore cleaning() {
    return cleaning;
  }

  @Override
  public PlaceRuling report(PlaceReport report) {
    return authority.apply(report);
  }

  void reportTo(Function<PlaceReport, PlaceRuling> ruler) {
    authority = ruler;
  }

  private synchronized void add(ShardCopy opened) {
    byShard.put(opened.shard(), opened);
    onOpened.accept(opened);
    listCopies();
  }

  private void listCopies() {
    copies = List.copyOf(new TreeMap<>(byShard).values());
  }

  /** Closes a copy if it is open, deletes its files, and gives the id of their disk. */
  long delete(int shard) throws IOException {
    return afterClosing(
        shard,
        () -> {
          long diskId = new LeftShard(config, shard).delete();
          if (byShard.isEmpty() && newborn.isEmpty()) {
            new NodeFences(config).delete();
          }
          return diskId;
        });
  }

  /** Starts a copy afresh on the files that it has. */
  void reopen(int shard) throws IOException {
    afterClosing(
        shard,
        () -> {
          open(List.of(shard));
          return true;
        });
  }

  private <T> T afterClosing(int shard, Io.Call<T> then) throws IOException {
    ShardCopy splitting = copy(shard);
    if (splitting != null) {
      // Its split may be waiting for this node's lock.
      splitting.stopSplitting();
    }
    synchronized (this) {
      ShardCopy copy = byShard.remove(shard);
      if (copy != null) {
        listCopies();
        primaries.remove(shard);
        copy.close();
        room.owe(shard, 0);
      }
      return then.call();
    }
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
            room,
            tuning,
            fencing,
            new Backups(spec, layout),
            new RowDamage(),
            new Staging(layout.staging(), room),
            new Replayer.Counts(new AtomicLong(), new AtomicLong()),
            new AtomicReference<>(List.of()),
            upkeep,
            logSyncNanos,
            journal.of(shard),
            level);
    SeedSwap.finish(context);
    context.data().tidy();
    NodeRole role =
        spec.primary() == null ? new WritableCopy(context, this::report) : new Replica(context);
    if (role instanceof WritableCopy primary) {
      primaries.add(shard, primary);
    }
    return new ShardCopy(context, role, upkeep, this);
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
  public ShardMap shardMap() {
    return peers.shardMap();
  }

  @Override
  public boolean mayLackShards() {
    return peers.mayLackShards();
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
    // No copy may be making a child while they close.
    byShard.values().forEach(ShardCopy::stopSplitting);
    try (journal;
        Closer closer = Closer.create()) {
      new TreeMap<>(byShard).values().forEach(closer::register);
    }
  }
}
