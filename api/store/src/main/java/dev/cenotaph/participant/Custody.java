package dev.cenotaph.participant;

/**
 * The optional parts of a store that let its node patrol for erased rows, purge their bytes, and
 * name its backups.
 */
public record Custody(RowScan scan, Purger purger, BackupCatalog backups) {}
