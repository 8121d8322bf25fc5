package dev.cenotaph.iceberg.parquet;

/**
 * The Iceberg field ids of the two columns that say whose a row is. A null subject is nobody, and a
 * null generation is 1.
 */
public record OwnerColumns(int subject, int generation) {}
