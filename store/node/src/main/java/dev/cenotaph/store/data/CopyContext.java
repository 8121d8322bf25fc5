package dev.cenotaph.store.data;

import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.HeldModulus;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.split.Ownership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.slf4j.LoggerFactory;

/**
 * What one copy keeps for as long as its node's process runs, whatever becomes of its data folder.
 *
 * @param identity its store's number of copies may be out of date. The shard's state has the truth.
 * @param peers shared by the node's copies
 * @param warnings what the copy wants alerts raised for
 * @param upkeep the one thread that takes the copy's backups, trims its log and replaces its data
 */
public record CopyContext(
    NodeConfig config,
    Identity identity,
    Layout layout,
    Peers peers,
    Tuning tuning,
    Fencing.Starter fencing,
    Backups backups,
    Staging staging,
    Replayer.Counts counts,
    AtomicReference<List<StoreFault>> warnings,
    Loop upkeep,
    LongConsumer logSyncNanos) {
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
        tuning,
        fencing,
        backups,
        staging,
        counts,
        warnings,
        upkeep,
        logSyncNanos);
  }

  public DataFolder data() {
    return new DataFolder(layout.data());
  }

  /**
   * Sets closed data aside if the fetched backup that is to replace it is damaged, since it may
   * hold the last sound copy of some rows. To refuse the backup would keep the copy out for good.
   */
  public void setAsideUnlessIncomingIsSound() throws IOException {
    String damage =
        data().marker().offset() == 0 ? null : data().damageInIncoming(identity.store().kind());
    if (damage != null) {
      try (JournaledEngine engine = openEngine()) {
        Path aside = backups.takeAside(engine, engine.marker()).folder();
        LoggerFactory.getLogger(CopyContext.class)
            .error(
                "The primary has sent a damaged backup: {}. This copy's rows are kept in {}",
                damage,
                aside);
      }
    }
  }

  public JournaledEngine openEngine() throws IOException {
    return openEngine(data().current());
  }

  /** Opens this copy's data, or a backup of it, within the copy's share of the heap. */
  public JournaledEngine openEngine(Path folder) throws IOException {
    int onDisk = Layout.shardsOf(config).size();
    var bounds = StoredWrites.Bounds.forOneOf(() -> Math.max(onDisk, peers.ownShards().size()));
    return JournaledEngine.open(folder, Engines.of(identity.store().kind()), bounds);
  }
}
