package dev.cenotaph.engines.kv;

import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** Collects rows up to a page's limits. */
public final class PageBuilder {
  private final List<StoredRow> rows = new ArrayList<>();
  private final int limit;
  private long bytes;

  public PageBuilder(int limit) {
    this.limit = limit;
  }

  public void add(StoredRow row) {
    rows.add(row);
    bytes += row.value().size();
  }

  public boolean isFull() {
    return rows.size() >= limit || bytes >= Page.BYTES;
  }

  public List<StoredRow> rows() {
    return rows;
  }
}
