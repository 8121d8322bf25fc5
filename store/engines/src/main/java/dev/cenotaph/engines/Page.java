package dev.cenotaph.engines;

import java.util.List;

/**
 * Some rows, and the URL-safe cursor that continues after them, which is empty at the end. A page
 * may be short, or even empty, before the end: an engine stops at about {@link #BYTES} of values,
 * and when its {@link WorkBudget} is spent.
 */
public record Page(List<StoredRow> rows, String next) {
  public static final int BYTES = 4 << 20;
}
