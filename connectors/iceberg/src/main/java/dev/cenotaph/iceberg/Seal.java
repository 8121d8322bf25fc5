package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import dev.cenotaph.protocol.Json;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;

/**
 * A round's progress, kept in the summary of an empty snapshot at the head of a branch. It is saved
 * and restored with the table. Any commit can require that it has not moved, which is what fences a
 * hub that has been replaced.
 *
 * @param fences the {@link FencePoint} that the round applies
 * @param names the two columns as the settings name them
 * @param columns their ids. A column that is dropped and added again has the name, but not the
 *     rows.
 * @param asked the requests for a round that this one answers, so that no restart loses one
 * @param cut once the rewrite is over, the table's last sequence number then
 */
record Seal(
    Stage stage,
    String fences,
    LakeSettings.Columns names,
    OwnerColumns columns,
    long asked,
    long beganAtMs,
    long cut,
    long rewrittenAtMs) {
  static final String BRANCH = "cenotaph";
  private static final String KEY = "cenotaph.seal";
  private static final String PASSED = "cenotaph.passed";

  /** A round takes at most three seals, and its files are tidied when it ends. */
  private static final int PASSED_KEPT = 100;

  enum Stage {
    REWRITING,
    WAITING,
    /** Only the count is left. That is never saved, so each hub makes its own. */
    FINISHED
  }

  static Seal begin(
      FencePoint fences, LakeSettings.Columns names, OwnerColumns columns, long asked) {
    return new Seal(
        Stage.REWRITING,
        fences.toString(),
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
        names,
        columns,
        asked,
        beganAtMs,
        table.lastSequenceNumber(),
        System.currentTimeMillis());
  }

  Seal finished() {
    return new Seal(Stage.FINISHED, fences, names, columns, asked, beganAtMs, cut, rewrittenAtMs);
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

  /** The ids of the seals that led to the table's present one, the latest first. */
  static List<String> passed(TableMetadata table) {
    if (table.ref(BRANCH) == null) {
      return List.of();
    }
    Snapshot head = table.snapshot(table.ref(BRANCH).snapshotId());
    return Splitter.on(',').omitEmptyStrings().splitToList(head.summary().getOrDefault(PASSED, ""));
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
    String present = Long.toString(table.ref(BRANCH) == null ? 0 : table.ref(BRANCH).snapshotId());
    json.putObject("summary")
        .put(
            PASSED,
            Stream.concat(Stream.of(present), passed(table).stream())
                .limit(PASSED_KEPT)
                .collect(Collectors.joining(",")))
        .put("operation", "append")
        .put(KEY, Json.MAPPER.valueToTree(this).toString());
    return SnapshotParser.fromJson(json.toString());
  }
}
