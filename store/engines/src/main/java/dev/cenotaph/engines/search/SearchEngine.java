package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.TextSearch;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.kv.KeyValueEngine;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A search cache: rows in a key-value engine, and their words in Lucene. Gets and listings never
 * touch Lucene.
 *
 * <p>A crash can leave either half ahead of the other. So neither decides anything for the other:
 * both get every change and every sweep, and the verifier counts in both.
 */
public final class SearchEngine implements TextSearch {
  private static final String ROWS = "rows";
  private static final String TEXT = "text";

  private final KeyValueEngine rows;
  private final TextIndex index;

  public SearchEngine(Path folder) throws IOException {
    rows = new KeyValueEngine(folder.resolve(ROWS));
    try {
      index = new TextIndex(folder.resolve(TEXT));
    } catch (IOException e) {
      rows.close();
      throw e;
    }
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    rows.apply(changes);
    index.apply(changes);
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    // Each visit to the index passes the documents that earlier ones deleted, so it takes many.
    int documents = Math.max(limit, WorkBudget.STEP_ROWS / Math.max(1, targets.size()));
    Set<Target> documentsLeft = index.sweep(targets, documents);
    return Streams.zip(
            targets.stream(),
            rows.sweep(targets, limit).stream(),
            (target, swept) -> documentsLeft.contains(target) ? Swept.more(swept.removed()) : swept)
        .toList();
  }

  @Override
  public void flush() throws IOException {
    rows.flush();
    index.commit();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    rows.snapshot(folder.resolve(ROWS));
    index.snapshot(folder.resolve(TEXT));
  }

  /** Builds the index again from the rows. */
  @Override
  public void level() throws IOException {
    RowScan documents = index.rawScan();
    String cursor = "";
    do {
      RowScan.Stretch stretch = documents.scan(cursor, Limits.PAGE_ROWS);
      index.sweep(
          stretch.rows().stream()
              .map(row -> new Target(row.subject(), Long.MAX_VALUE))
              .distinct()
              .toList(),
          Integer.MAX_VALUE);
      cursor = stretch.next();
    } while (!cursor.isEmpty());
    do {
      Page page = rows.scan(cursor, Limits.PAGE_ROWS, subject -> 0);
      index.apply(
          page.rows().stream()
              .<Change>map(
                  row ->
                      new Change.Put(
                          row.offset(), row.subject(), row.generation(), row.key(), row.value()))
              .toList());
      cursor = page.next();
    } while (!cursor.isEmpty());
  }

  @Override
  public boolean openedUnflushed() {
    return index.isNew();
  }

  @Override
  public void check() throws IOException {
    rows.check();
    index.check();
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    long[] counts = rows.count(targets, budget);
    long[] documents = index.count(targets, budget);
    Arrays.setAll(counts, i -> Math.max(counts[i], documents[i]));
    return counts;
  }

  @Override
  public RowScan rawScan() {
    return new SearchScan(rows.rawScan(), index.rawScan());
  }

  @Override
  public RowScan shed(Predicate<String> unwanted, Throttle pace) throws IOException {
    index.shed(unwanted, pace);
    return rows.rawScan();
  }

  @Override
  public boolean metDamage() {
    return rows.metDamage();
  }

  @Override
  public void purge(Purge purge) throws IOException {
    rows.purge(purge);
    index.purge(purge);
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return rows.get(subject, key, filter, budget);
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return rows.list(subject, cursor, limit, filter, budget);
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return rows.scan(cursor, limit, filter, budget);
  }

  /** Leaves out a row that is overwritten while the query runs, since it may no longer match. */
  @Override
  public Page search(String query, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    SearchCursor from = SearchCursor.parse(cursor);
    int wanted = limit - from.given().size();
    checkArgument(wanted > 0, "Send a cursor with the limit of the search that gave it");
    List<Documents.Source> hits =
        index.search(query, new Queries.Wanted(wanted, filter, from::awaits, budget));
    PageBuilder page = new PageBuilder(limit);
    int rank = 0;
    for (; rank < hits.size() && !page.isFull(); rank++) {
      Documents.Source hit = hits.get(rank);
      rows.get(hit.subject(), hit.key(), filter)
          .filter(row -> row.offset() == hit.offset())
          .ifPresent(page::add);
    }
    return new Page(page.rows(), rank < hits.size() ? from.after(page.rows()).text() : "");
  }

  @Override
  public void close() throws IOException {
    try (rows) {
      index.close();
    }
  }
}
