package dev.cenotaph.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Ties a listing's cursors to the data that gave them. After a restart, a restore or a failover the
 * same cursor leads somewhere else, and an export would end in good order without some rows.
 */
final class ListCursors {
  private final String prefix;

  ListCursors(String lineage) {
    prefix = Hashing.farmHashFingerprint64().hashString(lineage, UTF_8) + ":";
  }

  String seal(String storeCursor) {
    return storeCursor.isEmpty() ? "" : prefix + storeCursor;
  }

  String open(String cursor) {
    checkArgument(
        cursor.isEmpty() || cursor.startsWith(prefix),
        "The store has been restarted, restored or replaced since this listing began; begin again");
    return cursor.isEmpty() ? "" : cursor.substring(prefix.length());
  }
}
