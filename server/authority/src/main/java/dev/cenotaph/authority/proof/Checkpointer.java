package dev.cenotaph.authority.proof;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.audit.v1.Acknowledgement.Source;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.authority.audit.v1.NewCheckpoint;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck.Point;
import dev.cenotaph.proof.Link;
import dev.cenotaph.proof.Signer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Extends the hash chain over what the logs have gained, and commits a signed checkpoint. It reads
 * only committed entries, so writers never wait for it. Any node may seal: of two checkpoints with
 * one number, the first to commit stands, and the other's author starts again from there.
 */
final class Checkpointer {
  /**
   * The most entries of each log in one checkpoint. This bounds both one step's work and how far
   * apart checkpoints are.
   */
  private static final int ENTRIES_PER_CHECKPOINT = 100_000;

  private record Statement(
      String cluster,
      long checkpoint,
      @Nullable String at,
      Map<String, Long> positions,
      String previous,
      String hash) {}

  private final String clusterId;
  private final AuditTrail trail;
  private final Keys keys;

  Checkpointer(String clusterId, AuditTrail trail, Keys keys) {
    this.clusterId = clusterId;
    this.trail = trail;
    this.keys = keys;
  }

  static Point pointOf(Checkpoint checkpoint) {
    return new Point(
        checkpoint.getNumber(), HexFormat.of().formatHex(checkpoint.getHash().toByteArray()));
  }

  /** Blocks until a checkpoint covers everything recorded before the call, and gives it. */
  synchronized Checkpoint seal() {
    trail.catchUp();
    long[] goal = new long[Log.values().length];
    goal[Log.FENCES.index] = Calls.await(trail.authority().position());
    goal[Log.REGISTRY.index] = trail.page(Log.REGISTRY, "", 0, Integer.MAX_VALUE).size();
    goal[Log.REFUSALS.index] = trail.audit().local().look(state -> state.lastPosition());
    goal[Log.ACTIONS.index] = trail.notes(Notes::lastAction);
    while (true) {
      Checkpoint last = trail.notes(Notes::lastCheckpoint);
      if (covers(last, goal)) {
        return last;
      }
      Calls.await(trail.audit().submit(Note.newBuilder().setCheckpoint(next(last)).build()));
      trail.catchUp();
    }
  }

  private static boolean covers(Checkpoint checkpoint, long[] goal) {
    for (Log log : Log.values()) {
      if (log.sealedBy(checkpoint) < goal[log.index]) {
        return false;
      }
    }
    return checkpoint.getNumber() > 0;
  }

  /** A checkpoint's time stands in for an answer's, so it dates only what could be answered. */
  private boolean isAcknowledged(long position) {
    if (position == 0 || trail.notes(notes -> notes.acknowledgedAtMs(position)).isPresent()) {
      return true;
    }
    return trail.authority().controls().onceWitnessed().handle((done, lack) -> lack == null).join();
  }

  private NewCheckpoint next(Checkpoint last) {
    // The signer is fetched first, so that the action that records a first key is in the first
    // checkpoint.
    Signer signer = keys.signer();
    String previous = pointOf(last).hash();
    Link link = new Link(previous);
    ZoneMaps zones = new ZoneMaps();
    Map<String, Long> positions = new LinkedHashMap<>();
    for (Log log : Log.values()) {
      long after = log.sealedBy(last);
      long reached =
          trail.visit(
              log,
              after,
              after + ENTRIES_PER_CHECKPOINT,
              entry -> {
                link.add(entry.line());
                zones.add(log, entry);
              });
      positions.put(log.label, reached);
    }
    long fences = positions.getOrDefault(Log.FENCES.label, 0L);
    long guarded =
        Math.min(fences, trail.authority().controls().peek(View::guardedThrough).orElse(0L));
    long dated = isAcknowledged(guarded) ? guarded : 0;
    long nowMs = System.currentTimeMillis();
    Statement statement =
        new Statement(
            clusterId, last.getNumber() + 1, Calls.time(nowMs), positions, previous, link.hash());
    return NewCheckpoint.newBuilder()
        .addAllZones(zones.build())
        .setSource(Source.SOURCE_LATER)
        .setFencePosition(dated)
        .setCheckpoint(
            Checkpoint.newBuilder()
                .setNumber(statement.checkpoint)
                .setAtMs(nowMs)
                .addAllPositions(positions.values())
                .setHash(ByteString.fromHex(statement.hash))
                .setSigned(
                    ByteString.copyFromUtf8(
                        signer.sign(DocumentType.CHECKPOINT, statement).toString())))
        .build();
  }
}
