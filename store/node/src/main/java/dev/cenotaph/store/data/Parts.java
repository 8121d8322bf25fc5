package dev.cenotaph.store.data;

import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.replication.Replayer;
import java.io.IOException;
import java.util.function.LongConsumer;

/**
 * What lasts as long as a node's process, whatever becomes of its data folder.
 *
 * @param upkeep the one thread that takes backups, trims the log and replaces the data folder
 */
public record Parts(
    NodeConfig config,
    Tuning tuning,
    Fencing.Starter fencing,
    Backups backups,
    Staging staging,
    Replayer.Counts counts,
    Loop upkeep,
    LongConsumer logSyncNanos) {
  public Identity identity() {
    return Identity.of(config);
  }

  public Layout layout() {
    return Layout.of(config);
  }

  public DataFolder data() {
    return new DataFolder(layout().data());
  }

  public JournaledEngine openEngine() throws IOException {
    return JournaledEngine.open(data().current(), Engines.of(identity().store().kind()));
  }
}
