package dev.cenotaph.store.data;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.store.v1.ValuePiece;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The large values that a follower has been sent ahead of their frames. Any of them may be dropped
 * at any time, since the primary then sends it with its frame. Thread-safe.
 */
public final class ForwardedValues {
  /** A value whose upload stalls, or which the gate does not admit, goes after this long. */
  public static final Duration KEPT = Duration.ofSeconds(10);

  private static final int MOST = 64;

  private final Staging staging;
  private final Cache<String, Held> byName;

  ForwardedValues(Staging staging, Ticker clock) {
    this.staging = staging;
    byName =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST)
            .expireAfterAccess(KEPT)
            .ticker(clock)
            .removalListener(
                (RemovalNotification<String, Held> gone) ->
                    Objects.requireNonNull(gone.getValue()).drop())
            .build();
  }

  /**
   * Stages a piece, and blocks meanwhile. Throws {@link IllegalStateException} if it does not
   * follow on from the last, or its subject is erased.
   */
  public void take(ValuePiece piece, Tombstones tombstones) throws IOException {
    if (piece.getPosition() == 0) {
      byName.put(piece.getName(), new Held(piece.getSubject(), piece.getGeneration()));
    }
    Held held = byName.getIfPresent(piece.getName());
    checkState(held != null, "The value has been dropped");
    // A purge that comes after this check finds the value.
    if (tombstones.cover(held.subject, held.generation) || !held.take(piece)) {
      byName.invalidate(piece.getName());
      throw new IllegalStateException("The value has been dropped");
    }
  }

  /** Hands a whole value to the caller, which must move it out of the staging folder. */
  public Value.@Nullable InFile claim(String name) {
    Held held = byName.getIfPresent(name);
    Value.InFile whole = held == null ? null : held.release();
    byName.invalidate(name);
    return whole;
  }

  void purge(Tombstones tombstones) {
    byName.asMap().values().removeIf(held -> tombstones.cover(held.subject, held.generation));
  }

  public void dropAll() {
    byName.invalidateAll();
  }

  /** Deletes those that have been kept for too long. */
  public void tidy() {
    byName.cleanUp();
  }

  private final class Held {
    private final String subject;
    private final long generation;
    private final StagedUpload upload;
    private long size;
    private boolean ended;
    private Value.@Nullable InFile whole;

    Held(String subject, long generation) {
      this.subject = subject;
      this.generation = generation;
      upload = new StagedUpload(staging, subject, generation, Limits.BLOB_BYTES);
    }

    synchronized boolean take(ValuePiece piece) throws IOException {
      if (ended || piece.getPosition() != size || !upload.append(piece.getBytes())) {
        return false;
      }
      size += piece.getBytes().size();
      ended = piece.getLast();
      if (ended && upload.finish() instanceof Value.InFile sealed) {
        whole = sealed;
      }
      return !ended || whole != null;
    }

    synchronized Value.@Nullable InFile release() {
      Value.InFile released = whole;
      whole = null;
      return released;
    }

    synchronized void drop() {
      ended = true;
      upload.close();
      Value.InFile unclaimed = release();
      if (unclaimed != null) {
        Staging.discard(unclaimed.file());
      }
    }
  }
}
