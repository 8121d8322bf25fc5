package dev.cenotaph.store.data;

import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.HeldModulus;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.SharedSyncs;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.split.Ownership;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * What one copy keeps for as long as its node's process runs, whatever becomes of its data folder.
 *
 * @param identity its store's number of copies may be out of date. The shard's state has the truth.
 * @param peers shared by the node's copies
 * @param room shared likewise
 * @param warnings what the copy wants alerts raised for
 * @param upkeep the one thread that takes the copy's backups, trims its log and replaces its data
 * @param level the cluster's feature level, as far as the node knows
 */
public record CopyContext(
    NodeConfig config,
    Identity identity,
    Layout layout,
    Peers peers,
    DiskRoom room,
    Tuning tuning,
    Fencing.Starter fencing,
    Backups backups,
    RowDamage damage,
    Staging staging,
    Replayer.Counts counts,
    AtomicReference<List<StoreFault>> warnings,
    Loop upkeep,
    LongConsumer logSyncNanos,
    SharedSyncs syncs,
    IntSupplier level) {
  public Ownership ownership() {
    return peers.ownership(identity.shard());
  }

  /** The modulus by which the data folder, as it is on the disk, must be swept. */
  int heldModulus() throws IOException {
    return Math.max(identity.store().shards(), new HeldModulus(data().current()).read());
  }

  CopyContext holding(int modulus) {
    return new CopyContext(
        config,
        identity.holding(modulus),
        layout,
        peers,
        room,
        tuning,
        fencing,
        backups,
        damage,
        staging,
        counts,
        warnings,
        upkeep,
        logSyncNanos,
        syncs,
        level);
  }

  /** Throws if a symbolic link would hide some of the copy's rows from a purge or a deletion. */
  public void refuseLinks() throws IOException {
    Links.refuseIn(layout, Layout.of(config));
  }

  /** Whether the engine may store places in a log's segments instead of values. */
  public boolean mayBorrow() {
    return level.getAsInt() >= Levels.OF_0_6;
  }

  /** The write log, for one opening of the data that follows it. */
  public LogFolder writeLog() {
    return layout.writeLog(identity.store(), new LendingRule(this)::allows);
  }

  /** Whether nothing but the copy's own log and backups could mend its rows. */
  boolean isOnlyCopy() {
    return identity.store().primary() == null
        && peers.copiesOf(identity.shard()).size() < StoreSpec.REPLICATED;
  }

  /** A new connection to another node, which the caller shuts down. */
  public ManagedChannel dial(String node) {
    NodeSpec found =
        peers
            .node(node)
            .orElseThrow(
                Status.UNAVAILABLE.withDescription("It has no address")::asRuntimeException);
    return Channels.peer(config, found.rpc());
  }

  public DataFolder data() {
    return new DataFolder(layout.data());
  }

  /** All that the copy wants alerts raised for. */
  List<StoreFault> alerts() {
    Stream<StoreFault> ofDisks =
        Stream.of(damage.alert(identity.shard()), room.alert(identity.shard(), layout))
            .flatMap(Optional::stream);
    return Stream.concat(Objects.requireNonNull(warnings.get()).stream(), ofDisks).toList();
  }

  /**
   * Reads all the rows, and then backs them up. Every backup that can displace another, or let a
   * log or a copy go, is taken here. Damaged rows are backed up only if nothing is left that could
   * mend them.
   *
   * @param mendable whether something besides the copy's backups could
   */
  public Backup backUp(JournaledEngine engine, Supplier<LogMarker> applied, boolean mendable)
      throws IOException {
    String found = damage.read(engine.rows());
    if (found != null && (mendable || !backups.restorable().stream().allMatch(Backup::isDamaged))) {
      throw new RowDamage.Refusal(found);
    }
    Backup taken =
        isOnlyCopy()
            ? backups.takeApart(engine, applied.get())
            : backups.take(engine, applied.get());
    if (found != null) {
      taken.markDamaged();
    }
    return taken;
  }

  /**
   * Sets a closed copy's rows aside if the fetched backup that is to replace them is damaged. To
   * refuse the backup would keep the copy out for good.
   */
  public void setAsideUnlessIncomingIsSound() throws IOException {
    boolean empty = data().marker().offset() == 0 && backups.restorable().isEmpty();
    String found = empty ? null : data().damageInIncoming(identity.store().kind());
    if (found != null) {
      setAllAside("The primary has sent a damaged backup: " + found);
    }
  }

  /** Keeps a closed copy's data and backups, which may hold the last sound copy of some rows. */
  public void setAllAside(String why) throws IOException {
    if (data().marker().offset() > 0) {
      try (JournaledEngine engine = openEngine()) {
        backups.takeAside(engine, engine.marker());
      }
    }
    backups.setAside(backup -> true);
    LoggerFactory.getLogger(CopyContext.class)
        .error("{}. This copy's rows are set aside in {}", why, layout.backups());
  }

  public JournaledEngine openEngine() throws IOException {
    try {
      return openEngine(data().current());
    } catch (IOException e) {
      // The engine names a file or a folder of its own, and emptying only that would not do.
      throw new IOException(
          "Cannot open "
              + data().current()
              + " ("
              + e.getMessage()
              + "). If it is damaged, move all of that folder away, and the node rolls forward from its backups and log",
          e);
    }
  }

  /** Opens this copy's data, or a backup of it, within the copy's share of the heap. */
  public JournaledEngine openEngine(Path folder) throws IOException {
    int onDisk = Layout.shardsOf(config).size();
    var bounds = StoredWrites.Bounds.forOneOf(() -> Math.max(onDisk, peers.ownShards().size()));
    return JournaledEngine.open(folder, Engines.of(identity.store().kind()), bounds);
  }
}
