package dev.cenotaph.participant;

/** What a store brings so that an erasure can be shown to have lasted, and its bytes to be gone. */
public record Custody(RowScan scan, Purger purger, BackupCatalog backups) {}
