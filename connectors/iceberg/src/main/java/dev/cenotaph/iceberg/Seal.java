package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import dev.cenotaph.protocol.Json;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A round's progress, kept in the summary of an empty snapshot at the head of a branch. It is saved
 * and restored with the table. Any commit can require that it has not moved, which is what fences a
 * hub that has been replaced.
 *
 * @param fences the {@link FencePoint} that the round applies
 * @param since the point of the first round with these columns, from which seals have guarded them
 * @param names the two columns as the settings name them
 * @param columns their ids. A column that is dropped and added again has the name, but not the
 *     rows.
 * @param asked the requests for a round that this one answers, so that no restart loses one
 * @param cut once the rewrite is over, the table's last sequence number then
 */
record Seal(
    Stage stage,
    String fences,
    @Nullable String since,
    LakeSettings.Columns names,
    OwnerColumns columns,
    long asked,
    long beganAtMs,
    long cut,
    long rewrittenAtMs) {
  static final String BRANCH = "cenotaph";
  private static final String KEY = "cenotaph.seal";

  enum Stage {
    REWRITING,
    WAITING,
    /** Only the count is left. That is never saved, so each hub makes its own. */
    FINISHED
  }

  static Seal begin(
      FencePoint fences,
      FencePoint since,
      LakeSettings.Columns names,
      OwnerColumns columns,
      long asked) {
    return new Seal(
        Stage.REWRITING,
        fences.toString(),
        since.toString(),
        names,
        columns,
        asked,
        System.currentTimeMillis(),
        0,
        0);
  }

  Seal waiting(TableMetadata table) {
    return new Seal(
        Stage.WAITING,
        fences,
        since,
        names,
        columns,
        asked,
        beganAtMs,
        table.lastSequenceNumber(),
        System.currentTimeMillis());
  }

  Seal finished() {
    return new Seal(
        Stage.FINISHED, fences, since, names, columns, asked, beganAtMs, cut, rewrittenAtMs);
  }

  FencePoint point() {
    return FencePoint.parse(fences).orElseThrow(Seal::foreign);
  }

  static Optional<Seal> of(TableMetadata table) {
    if (table.ref(BRANCH) == null) {
      return Optional.empty();
    }
    String text = table.snapshot(table.ref(BRANCH).snapshotId()).summary().get(KEY);
    if (text == null || !table.ref(BRANCH).isBranch()) {
      throw foreign();
    }
    try {
      return Optional.of(
          Json.MAPPER
              .readerFor(Seal.class)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(text));
    } catch (JsonProcessingException e) {
      throw foreign();
    }
  }

  static boolean is(Snapshot snapshot) {
    return snapshot.summary() != null && snapshot.summary().containsKey(KEY);
  }

  private static Uncovered foreign() {
    return new Uncovered(
        "its branch cenotaph has a commit that no hub made. Save what you need from it, and drop it");
  }

  /** The snapshot that would follow the table's present seal. */
  Snapshot toSnapshot(long id, long sequence, TableMetadata table, String emptyManifestList) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot-id", id)
            .put("sequence-number", sequence)
            .put("timestamp-ms", Math.max(System.currentTimeMillis(), table.lastUpdatedMillis()))
            .put("manifest-list", emptyManifestList)
            .put("schema-id", table.currentSchemaId());
    // A catalog checks the sequence number only of a snapshot that has a parent.
    if (table.ref(BRANCH) != null) {
      json.put("parent-snapshot-id", requireNonNull(table.ref(BRANCH)).snapshotId());
    }
    json.putObject("summary")
        .put("operation", "append")
        .put(KEY, Json.MAPPER.valueToTree(this).toString());
    return SnapshotParser.fromJson(json.toString());
  }
}
