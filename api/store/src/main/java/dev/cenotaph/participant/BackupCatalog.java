package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.io.IOException;
import java.util.List;

/**
 * The backups that a node knows of. Copies that were taken elsewhere are beyond it.
 *
 * <p>An external store's catalog goes back in time with its data. So a backup that it has once
 * listed stays on certificates until it expires, or is among the {@link #deleted}.
 */
public interface BackupCatalog {
  /**
   * One backup.
   *
   * @param id stays the same when it is scrubbed
   * @param swept the erasures that had been swept when it was taken; it predates all others
   * @param purged the erasures that had been purged when it was taken, or were scrubbed from it. It
   *     may hold the bytes of any other, even of one that it does not predate.
   * @param scrubbedAtMs when it was last scrubbed, or 0
   */
  record Entry(
      String id,
      long takenAtMs,
      long expiresAtMs,
      Positions swept,
      Positions purged,
      long scrubbedAtMs) {}

  /** Says that every backup with this id that was taken up to {@code atMs} is destroyed. */
  record Deletion(String id, long atMs) {}

  /** Oldest first, with any that has expired and is not yet deleted. Any thread may call. */
  List<Entry> backups() throws IOException;

  /** The deletions that an external store's team has reported. Any thread may call. */
  default List<Deletion> deleted() throws IOException {
    return List.of();
  }

  /**
   * Says that the authority holds these entries, so that a restore can no longer lose them. It is
   * repeated every few seconds. Any thread may call.
   */
  default void recorded(List<Entry> entries) throws IOException {}
}
