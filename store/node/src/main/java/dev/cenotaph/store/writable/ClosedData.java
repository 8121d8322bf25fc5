package dev.cenotaph.store.writable;

import com.google.common.collect.Lists;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.replication.Snapshot;
import dev.cenotaph.store.replication.StoredData;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy's data folder and backups at its start. */
record ClosedData(CopyContext context) implements StoredData {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedData.class);

  @Override
  public LogMarker marker() throws IOException {
    return context.data().marker();
  }

  @Override
  public Optional<Snapshot> newestBackup() {
    return context.backups().newest().map(Backup::snapshot);
  }

  /**
   * A damaged backup will do only if no other backup, no other copy and no whole log has the rows.
   */
  @Override
  public void restoreBackup(Predicate<LogMarker> continued) throws IOException {
    DataFolder data = context.data();
    StoreSpec store = context.identity().store();
    List<Backup> newestFirst =
        Lists.reverse(context.backups().restorable()).stream()
            .filter(backup -> continued.test(backup.marker()))
            .toList();
    for (Backup backup : newestFirst) {
      LOG.info("Reseeding the data folder from {}", backup.folder());
      data.copyIn(backup);
      String damage = data.damageInIncoming(store.kind());
      if (damage == null) {
        data.swapIn();
        return;
      }
      LOG.error("The backup {} is damaged: {}", backup.folder(), damage);
      backup.markDamaged();
    }
    data.tidy();
    if (store.copies() == 1 && !continued.test(LogMarker.NONE)) {
      data.copyIn(newestFirst.get(0));
      data.requireIncomingOpens(store.kind());
      data.swapIn();
    }
  }
}
