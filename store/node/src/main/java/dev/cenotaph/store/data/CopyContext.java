package dev.cenotaph.store.data;

import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.store.replication.Replayer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;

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
  public DataFolder data() {
    return new DataFolder(layout.data());
  }

  public JournaledEngine openEngine() throws IOException {
    return JournaledEngine.open(data().current(), Engines.of(identity.store().kind()));
  }
}
