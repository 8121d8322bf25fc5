package dev.cenotaph.iceberg.parquet;

/** The Iceberg field ids of the two columns that say whose a row is. A null subject is nobody. */
public record OwnerColumns(int subject, int generation) {
  /** What readers ask the fences about for a row whose generation is null or absent. */
  public static final long NO_GENERATION = Long.MIN_VALUE;
}
