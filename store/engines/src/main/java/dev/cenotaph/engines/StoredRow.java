package dev.cenotaph.engines;

/**
 * A row as an engine holds it.
 *
 * @param offset that of the {@link Change.Put} that wrote it; for a job that has been handed out,
 *     its id
 * @param deliveries how many times a job has been handed out; 0 in other engines
 */
public record StoredRow(
    long offset, String subject, long generation, String key, Value value, int deliveries) {}
