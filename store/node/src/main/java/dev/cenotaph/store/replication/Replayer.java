package dev.cenotaph.store.replication;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.Records;
import dev.cenotaph.store.log.ValueFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes log frames through the gate into the engine, for a primary that rolls forward and for a
 * replica that follows. One loop feeds it.
 */
public final class Replayer {
  private static final int IN_FLIGHT_BYTES = 32 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 256;

  /** How many records the gate has let through on replay, and how many it has refused. */
  public record Counts(AtomicLong replayed, AtomicLong refused) {}

  /** Makes frames durable that have proved sound, and are in no log of this node's. */
  public interface Journal {
    /** Returns the same frames, which may now say where they are stored. */
    List<Frame> append(List<Frame> frames) throws IOException;
  }

  private record Batch(long bytes, CompletableFuture<Void> applied) {}

  private final Gate gate;
  private final ChangeSink sink;
  private final Counts counts;
  private final Queue<Batch> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long offset;
  private CompletableFuture<Void> newest = CompletableFuture.completedFuture(null);

  public Replayer(Gate gate, ChangeSink sink, Counts counts, long offset) {
    this.gate = gate;
    this.sink = sink;
    this.counts = counts;
    this.offset = offset;
  }

  /** The end of the last frame submitted. */
  public long offset() {
    return offset;
  }

  /** Says that the records up to here have reached the engine another way. */
  public void skipTo(long end) {
    offset = end;
  }

  /** Completes when every frame submitted so far is applied. */
  public CompletableFuture<Void> applied() {
    return newest;
  }

  /** Completes when little enough is in flight. The feeder waits for it after each batch. */
  public CompletableFuture<Void> room() {
    CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
    // Batches are applied in order, so the last one taken off stands for those before it.
    while (!inFlight.isEmpty()
        && (inFlightBytes >= IN_FLIGHT_BYTES || inFlight.element().applied().isDone())) {
      Batch oldest = inFlight.remove();
      inFlightBytes -= oldest.bytes();
      room = oldest.applied();
    }
    return room;
  }

  /**
   * Replays frames until they end or are damaged, and goes on once those before are applied.
   *
   * @param loop runs each step as a task of its own, since a future would swallow a disk's failure
   * @param then is given the damage, or null
   */
  public void replayAll(
      Io.Call<List<Frame>> source,
      ValueFiles files,
      Executor loop,
      Consumer<@Nullable LogDamagedException> then) {
    try {
      List<Frame> frames = source.call();
      if (frames.isEmpty()) {
        applied().thenRun(() -> loop.execute(() -> then.accept(null)));
      } else {
        replay(frames, files);
        room().thenRun(() -> loop.execute(() -> replayAll(source, files, loop, then)));
      }
    } catch (LogDamagedException e) {
      applied().thenRun(() -> loop.execute(() -> then.accept(e)));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the log", e);
    }
  }

  /** Submits the frames that come next, or none of them if one cannot be decoded. */
  public void replay(List<Frame> frames, ValueFiles files) throws IOException {
    replay(frames, files, sound -> sound);
  }

  /** The same, once a journal has taken them. */
  public void replay(List<Frame> frames, ValueFiles files, Journal journal) throws IOException {
    if (frames.get(0).after() != offset) {
      throw new IOException(
          "Expected the records after " + offset + ", not " + frames.get(0).after());
    }
    Records changes = Records.checked(frames, files);
    changes.storedAs(journal.append(frames));
    List<Claim> claims = changes.claims();
    long bytes = (long) RECORD_OVERHEAD_BYTES * changes.size() + changes.valueBytes();
    long through = frames.get(frames.size() - 1).last();
    long fencePosition = frames.stream().mapToLong(Frame::fencePosition).max().orElseThrow();
    offset = through;
    newest =
        gate.replay(
            claims,
            fencePosition,
            live -> {
              int refused = claims.size() - live.size();
              counts.refused().addAndGet(refused);
              counts.replayed().addAndGet(changes.size() - refused);
              return sink.apply(refused == 0 ? changes : without(changes, live), through);
            });
    inFlight.add(new Batch(bytes, newest));
    inFlightBytes += bytes;
  }

  /**
   * Drops the writes that are not among the live ones, but for their senders and ids, which show
   * that they were once stored. An ack adds no row, so it always stays.
   */
  private static List<Change> without(List<Change> changes, List<Claim> live) {
    List<Change> kept = new ArrayList<>();
    int next = 0;
    for (Change change : changes) {
      if (!(change instanceof Claim)) {
        kept.add(change);
      } else if (next < live.size() && ((Change) live.get(next)).offset() == change.offset()) {
        kept.add(change);
        next++;
      } else if (change.stamp() != null && change.stamp().sender() != null) {
        kept.add(new Change.Blank(change.offset(), change.stamp().withoutKey()));
      }
    }
    return kept;
  }
}
