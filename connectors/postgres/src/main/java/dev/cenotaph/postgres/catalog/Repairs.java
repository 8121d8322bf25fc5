package dev.cenotaph.postgres.catalog;

/** What follows when rows may have come in past the fence. */
public final class Repairs {
  /** Has every erasure verified again. More conditions may follow it. */
  public static final String NOTE =
      "UPDATE cenotaph.state SET repaired_at_ms = greatest(repaired_at_ms + 1, cenotaph.now_ms()),"
          + " cleared = '{}' WHERE position > 0";

  private Repairs() {}
}
