package dev.cenotaph.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;

/**
 * Puts back the tags and branches that an expiry dropped. No commit can require that there is no
 * new reference, so a catalog drops one that is made while the expiry is on its way. The metadata
 * file before the expiry's has it, and its files stay until {@link Tidy} has run. If that file has
 * gone, they stay until the owners give them up.
 */
final class DroppedRefs {
  /** A table property: the seal whose references were put back. Their owners may drop them anew. */
  private static final String DONE = "cenotaph.refs-put-back";

  private DroppedRefs() {}

  /** Must precede the count and the deletion that follow a finished round. */
  static void putBack(SealedTable table) throws IOException, InterruptedException {
    if (isDone(table) || !Tidy.isScheduled(table)) {
      return;
    }
    TableMetadata state = table.current();
    for (String file : MetadataFiles.before(state, table.io())) {
      Optional<TableMetadata> before = MetadataFiles.read(table.io(), file);
      if (before.isEmpty()) {
        break;
      }
      if (SealedTable.sealOf(before.get()) != table.identity.seal()) {
        putBack(table, before.get(), state);
        return;
      }
      state = before.get();
    }
    OtherStates.noteUncheckedExpiry(table);
  }

  private static void putBack(SealedTable table, TableMetadata before, TableMetadata expired)
      throws InterruptedException {
    Map<String, SnapshotRef> dropped =
        Maps.filterKeys(before.refs(), name -> expired.ref(name) == null);
    for (int attempt = 1; !dropped.isEmpty() && !isDone(table); attempt++) {
      TableMetadata base = table.current();
      TableMetadata.Builder next = TableMetadata.buildFrom(base);
      long sequence = base.nextSequenceNumber();
      var free = Maps.filterKeys(dropped, name -> base.ref(name) == null);
      for (long id : free.values().stream().map(SnapshotRef::snapshotId).distinct().toList()) {
        if (base.snapshot(id) == null) {
          next.addSnapshot(renumbered(before.snapshot(id), sequence++, base));
        }
      }
      free.forEach(next::setRef);
      next.setProperties(Map.of(DONE, Long.toString(table.identity.seal())));
      try {
        table.commit(base, next.build());
        return;
      } catch (CommitFailedException lost) {
        SealedTable.backOff(attempt, lost);
        table.refresh();
      }
    }
  }

  private static boolean isDone(SealedTable table) {
    return table.current().property(DONE, "").equals(Long.toString(table.identity.seal()));
  }

  /** A catalog takes only a new sequence number. The files keep theirs, in the manifest list. */
  private static Snapshot renumbered(Snapshot old, long sequence, TableMetadata table) {
    ObjectNode json = Io.call(() -> (ObjectNode) Json.MAPPER.readTree(SnapshotParser.toJson(old)));
    json.put("sequence-number", sequence)
        .put("timestamp-ms", Math.max(System.currentTimeMillis(), table.lastUpdatedMillis()))
        // A catalog checks the sequence number only of a snapshot that has a parent.
        .put(
            "parent-snapshot-id",
            Objects.requireNonNullElse(old.parentId(), SealedTable.sealOf(table)));
    return SnapshotParser.fromJson(json.toString());
  }
}
