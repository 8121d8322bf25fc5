package dev.cenotaph.engines.blob;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.WriteBehind;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Blobs' bytes in {@link Packs}, and their rows in a key-value index. A large blob has a file to
 * itself, and small ones share, because a file costs far more to make, back up and delete than its
 * bytes do. After a crash a row may name bytes that were never synced; replay writes it again.
 */
public final class BlobEngine implements RowEngine {
  static final String INDEX = "index";

  private final Packs packs;
  private final RowEngine index;
  private final WriteBehind behind;
  private final IndexedPacks indexedPacks;
  private final Collector collector;
  private final Reclaimer reclaimer;

  private interface Listing {
    Page first(int rows) throws IOException;
  }

  public BlobEngine(Path folder) throws IOException {
    this(folder, folder.toFile()::getUsableSpace);
  }

  BlobEngine(Path folder, LongSupplier freeBytes) throws IOException {
    packs = new Packs(folder);
    index = new KeyValueEngine(folder.resolve(INDEX));
    behind = new WriteBehind(folder);
    indexedPacks = new IndexedPacks(index, packs, behind);
    collector = new Collector(index, packs, indexedPacks, freeBytes);
    reclaimer = new Reclaimer(collector);
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    indexedPacks.apply(changes);
    for (Change change : changes) {
      if (change instanceof Change.Put put) {
        reclaimer.written(put.value().size());
      } else {
        reclaimer.removed(1);
      }
    }
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    List<Swept> answers = indexedPacks.inTurn(() -> index.sweep(targets, limit));
    reclaimer.removed(answers.stream().mapToLong(Swept::removed).sum());
    return answers;
  }

  @Override
  public void flush() throws IOException {
    indexedPacks.flush();
    reclaimer.startIfDue();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    packs.snapshot(
        folder,
        () -> {
          index.snapshot(folder.resolve(INDEX));
          indexedPacks.seal();
        });
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    return index.count(targets, budget);
  }

  @Override
  public boolean metDamage() {
    return index.metDamage();
  }

  @Override
  public RowScan rawScan() {
    RowScan scan = index.rawScan();
    return scan.removingBy(rows -> indexedPacks.inTurn(() -> scan.remove(rows)));
  }

  @Override
  public void purge(Purge purge) throws IOException {
    indexedPacks.endLoan();
    collector.collect(0, purge.throttle());
    index.purge(purge);
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    Optional<StoredRow> indexed = index.get(subject, key, filter, budget);
    return indexed.isEmpty() ? indexed : withBytes(indexed.get(), filter);
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return page(rows -> index.list(subject, cursor, rows, filter, budget), limit, filter);
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return page(rows -> index.scan(cursor, rows, filter, budget), limit, filter);
  }

  @Override
  public void close() throws IOException {
    reclaimer.close();
    behind.close();
    indexedPacks.seal();
    index.close();
  }

  private Page page(Listing listing, int limit, ReadFilter filter) throws IOException {
    Page indexed = listing.first(limit);
    List<StoredRow> rows = new ArrayList<>();
    int fit = 0;
    for (long bytes = 0; fit < indexed.rows().size() && bytes < Page.BYTES; fit++) {
      bytes += Extent.of(indexed.rows().get(fit)).length();
    }
    if (fit < indexed.rows().size()) {
      // Only the index can make the cursor that continues after a shorter page.
      return page(listing, fit, filter);
    }
    for (StoredRow row : indexed.rows()) {
      withBytes(row, filter).ifPresent(rows::add);
    }
    return new Page(rows, indexed.next());
  }

  /** Looks the key up again if its pack has been deleted meanwhile. */
  private Optional<StoredRow> withBytes(StoredRow row, ReadFilter filter) throws IOException {
    try {
      Value value = packs.read(Extent.of(row));
      return Optional.of(
          new StoredRow(row.offset(), row.subject(), row.generation(), row.key(), value, 0));
    } catch (NoSuchFileException gone) {
      Optional<StoredRow> now = index.get(row.subject(), row.key(), filter);
      if (now.equals(Optional.of(row))) {
        throw gone;
      }
      return now.isEmpty() ? now : withBytes(now.get(), filter);
    }
  }
}
