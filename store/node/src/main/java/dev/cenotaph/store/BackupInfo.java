package dev.cenotaph.store;

/**
 * One backup.
 *
 * @param path its folder on the node's host
 * @param offset it holds every log record up to this one
 * @param scrubbedAtMs 0 if it has never been scrubbed
 */
public record BackupInfo(
    String path, long offset, long takenAtMs, long expiresAtMs, long scrubbedAtMs) {}
