package dev.cenotaph.authority.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.core.Io;
import dev.cenotaph.http.Download;
import dev.cenotaph.http.RouteLimit;
import dev.cenotaph.http.Routes;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck.Point;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Streams the audit trail with its checkpoints. The entries come from this node's disk as they are
 * now and the checkpoints as they were signed, so an export shows up any change made in between.
 */
final class AuditExport implements Handler {
  private static final int AT_ONCE_PER_TOKEN = 4;
  private static final int PIECE_ENTRIES = 5000;

  /** Roughly the size of the pieces that are rendered ahead of sending. */
  private static final int HELD_BYTES = 16 << 20;

  private record Header(
      String cluster,
      String by,
      @Nullable String at,
      Point after,
      long checkpoint,
      String hash,
      String checkpointsSha256) {}

  private final String clusterId;
  private final AuditTrail trail;
  private final Keys keys;
  private final Checkpointer checkpointer;
  private final RouteLimit running = new RouteLimit("place for an audit export", AT_ONCE_PER_TOKEN);

  AuditExport(String clusterId, AuditTrail trail, Keys keys, Checkpointer checkpointer) {
    this.clusterId = clusterId;
    this.trail = trail;
    this.keys = keys;
    this.checkpointer = checkpointer;
  }

  @Override
  public void handle(Context context) throws Exception {
    Download.requireChunks(context);
    running.costing(HELD_BYTES, this::export).handle(context);
  }

  private void export(Context context) throws IOException {
    Calls.allowParameters(context, "after");
    Long after = Longs.tryParse(Objects.requireNonNullElse(context.queryParam("after"), "0"));
    trail.catchUp();
    long newest = trail.notes(Notes::lastCheckpoint).getNumber();
    checkArgument(
        after != null && after >= 0 && after <= newest,
        "\"after\" must be a checkpoint's number, from 0 to %s",
        newest);
    export(context, after == 0 ? Checkpoint.getDefaultInstance() : checkpointAfter(after - 1));
  }

  private void export(Context context, Checkpoint start) throws IOException {
    String by = Routes.caller(context).name();
    Action action = Action.of("audit_exported", by).with("after_checkpoint", start.getNumber());
    Calls.await(trail.audit().record(action));
    Point end = Checkpointer.pointOf(checkpointer.seal());
    Header header =
        new Header(
            clusterId,
            by,
            Calls.time(action.message().getAtMs()),
            Checkpointer.pointOf(start),
            end.checkpoint(),
            end.hash(),
            digestOfCheckpoints(start.getNumber(), end.checkpoint()));
    byte[] signed = keys.issue(DocumentType.AUDIT_EXPORT, header).toString().getBytes(UTF_8);
    context.contentType("application/x-ndjson");
    OutputStream out = Download.to(context);
    writeLine(signed, out);
    try (ParallelRenderer pieces = new ParallelRenderer(out)) {
      for (Checkpoint at = start; at.getNumber() < end.checkpoint(); ) {
        at = addStretchAfter(at, pieces);
      }
      pieces.finish();
    }
  }

  private String digestOfCheckpoints(long after, long through) {
    Hasher digest = Hashing.sha256().newHasher();
    for (long at = after; at < through; at += PIECE_ENTRIES) {
      long from = at;
      int count = (int) Math.min(PIECE_ENTRIES, through - at);
      for (Checkpoint checkpoint : trail.notes(notes -> notes.checkpoints(from, count))) {
        digest.putBytes(checkpoint.getSigned().toByteArray());
      }
    }
    return digest.hash().toString();
  }

  private Checkpoint addStretchAfter(Checkpoint previous, ParallelRenderer pieces)
      throws IOException {
    Checkpoint next = checkpointAfter(previous.getNumber());
    for (Log log : Log.values()) {
      for (long at = log.sealedBy(previous); at < log.sealedBy(next); at += PIECE_ENTRIES) {
        long after = at;
        pieces.add(
            out -> copy(log, after, Math.min(after + PIECE_ENTRIES, log.sealedBy(next)), out));
      }
    }
    pieces.add(out -> writeLine(next.getSigned().toByteArray(), out));
    return next;
  }

  private void copy(Log log, long after, long through, OutputStream out) {
    long reached = trail.visit(log, after, through, entry -> writeLine(entry.line(), out));
    checkState(
        reached == through,
        "The %s log ends at %s, but was signed through %s",
        log.label,
        reached,
        through);
  }

  private Checkpoint checkpointAfter(long number) {
    return trail.notes(notes -> notes.checkpoints(number, 1)).get(0);
  }

  private static void writeLine(byte[] line, OutputStream out) {
    Io.run(
        () -> {
          out.write(line);
          out.write('\n');
        });
  }
}
