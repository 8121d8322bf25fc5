package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.io.IOException;
import java.util.List;

/** The backups that a node knows of. Copies that were taken elsewhere are beyond it. */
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

  /** Oldest first, with any that has expired and is not yet deleted. Any thread may call. */
  List<Entry> backups() throws IOException;
}
