package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import java.util.function.Supplier;

/**
 * The optional parts of a store that let its node patrol for erased rows, purge their bytes, and
 * name its backups.
 *
 * @param warnings faults that only raise alerts, for a store that has no {@link Inspector}. It is
 *     asked every second, and must not block.
 */
public record Custody(
    RowScan scan, Purger purger, BackupCatalog backups, Supplier<List<StoreFault>> warnings) {
  public Custody(RowScan scan, Purger purger, BackupCatalog backups) {
    this(scan, purger, backups, List::of);
  }
}
