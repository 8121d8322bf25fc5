package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import dev.cenotaph.protocol.Json;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
 * @param store the one that runs the table's rounds. A seal of 0.6.0 has none.
 * @param waits the rounds that have rewritten the table and are yet to expire, the oldest first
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
    long rewrittenAtMs,
    @Nullable String store,
    List<Wait> waits) {
  static final String BRANCH = "cenotaph";
  private static final String KEY = "cenotaph.seal";
  private static final int MOST_WAITS = 64;

  enum Stage {
    REWRITING,
    WAITING,
    /** Only the count is left. That is never saved, so each hub makes its own. */
    FINISHED
  }

  /** A round between its rewrite and its expiry. Later rounds rewrite the table meanwhile. */
  record Wait(String fences, long cut, long rewrittenAtMs) {
    FencePoint point() {
      return FencePoint.parse(fences).orElseThrow(Seal::foreign);
    }
  }

  Seal {
    // A seal of 0.6.0 has no list.
    waits =
        requireNonNullElse(
            waits,
            stage == Stage.WAITING ? List.of(new Wait(fences, cut, rewrittenAtMs)) : List.of());
  }

  static Seal begin(Job job, SealedTable table, FencePoint since) {
    List<Wait> earlier =
        table.seal().map(Seal::waits).orElse(List.of()).stream()
            .filter(wait -> job.at(wait.point()).isPresent())
            .toList();
    // The request comes first, so that the fences include every erasure from before it.
    long asked = job.roundsAsked();
    return new Seal(
        Stage.REWRITING,
        job.horizon().point().toString(),
        since.toString(),
        table.names,
        table.columns(),
        asked,
        System.currentTimeMillis(),
        0,
        0,
        job.name(),
        earlier);
  }

  /** A round covers all that earlier ones do, so in a full list it takes the last one's place. */
  Seal waiting(TableMetadata table) {
    Wait own = new Wait(fences, table.lastSequenceNumber(), System.currentTimeMillis());
    return at(
        Stage.WAITING,
        own,
        Stream.concat(waits.stream().limit(MOST_WAITS - 1), Stream.of(own)).toList());
  }

  /** For a rewrite that has left nothing to expire. */
  Seal finished() {
    return at(Stage.FINISHED, new Wait(fences, cut, rewrittenAtMs), List.of());
  }

  Seal finished(Wait over) {
    return at(Stage.FINISHED, over, waits.subList(waits.lastIndexOf(over) + 1, waits.size()));
  }

  private Seal at(Stage next, Wait round, List<Wait> left) {
    return new Seal(
        next,
        round.fences,
        since,
        names,
        columns,
        asked,
        beganAtMs,
        round.cut,
        round.rewrittenAtMs,
        store,
        left);
  }

  /** Whether snapshots are yet to expire for a round that has begun. */
  boolean hasMoreToExpire() {
    return stage != Stage.FINISHED || !waits.isEmpty();
  }

  /** Two stores would each begin a round over the other's, for ever. */
  void requireOf(String name) {
    if (store != null && !store.equals(name)) {
      throw new Uncovered(
          "the store %s runs its rounds, and a table can be in only one store. Take it out of one of them. If %s no longer has it, drop the table's branch %s"
              .formatted(store, store, BRANCH));
    }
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
