package dev.cenotaph.store;

/**
 * One backup.
 *
 * @param path its folder on the node's host
 * @param offset it holds every log record up to this one
 * @param scrubbedAtMs 0 if it has never been scrubbed
 * @param scrubbedThrough a scrub has left it no row of any erasure up to this id
 */
public record BackupInfo(
    String path,
    long offset,
    long takenAtMs,
    long expiresAtMs,
    long scrubbedAtMs,
    long scrubbedThrough) {}
