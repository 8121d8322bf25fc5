package dev.cenotaph.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.v1.RowPage;

/**
 * Ties a listing's cursors to the data that gave them. After a restart, a restore or a failover the
 * same cursor leads somewhere else, and an export would end in good order without some rows.
 */
final class ListCursors {
  private final String prefix;

  ListCursors(String lineage) {
    prefix = Hashing.farmHashFingerprint64().hashString(lineage, UTF_8) + ":";
  }

  /**
   * A last page that leaves values to be fetched is followed by an empty one, which vouches for
   * them.
   */
  String after(RowPage page) {
    boolean whole =
        page.getRowsList().stream().allMatch(row -> row.getSize() <= row.getValue().size());
    return page.getNext().isEmpty() && whole ? "" : prefix + page.getNext();
  }

  /** Whether the cursor is that of this empty page. */
  boolean ends(String cursor) {
    return cursor.equals(prefix);
  }

  String open(String cursor) {
    checkArgument(
        cursor.isEmpty() || cursor.startsWith(prefix),
        "The store has been restarted, restored or replaced since this listing began; begin again");
    return cursor.isEmpty() ? "" : cursor.substring(prefix.length());
  }
}
