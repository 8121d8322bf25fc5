package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the sources say of one subject. {@link Evidence} fills it in, and {@link Plan} reads it.
 */
final class Dossier {
  /**
   * A fence that the followed log lacks.
   *
   * @param doubt why it may never have been committed, or null if it was
   */
  record Extra(long generation, Intent intent, String source, @Nullable String doubt) {}

  /**
   * A hold in force or a request that waits.
   *
   * @param generation the subject's in that history, which it protects or is aimed at
   * @param own whether it is the base's
   */
  record Found<T>(T record, long generation, String source, boolean own) {}

  /** A history that ends with the subject erased, and may not know of a reopening elsewhere. */
  record LeftErased(long generation, Intent intent, String source) {}

  final String subject;

  /** In the followed log. */
  final long generation;

  /** One for each generation after that, in order. */
  final List<Extra> extras = new ArrayList<>();

  final List<LeftErased> leftErased = new ArrayList<>();

  /** The base's come first, here and in {@link #waiting}. */
  final List<Found<Hold>> holds = new ArrayList<>();

  final List<Found<HeldRequest>> waiting = new ArrayList<>();
  final List<HeldRequest> cancelled = new ArrayList<>();

  /** Whether a request was made or cancelled in a command that the other histories may lack. */
  boolean requestInDoubt;

  /** Who asked for its last fence in the followed log. */
  private final Intent last;

  Dossier(String subject, long generation, Intent last) {
    this.last = last;
    this.subject = subject;
    this.generation = generation;
  }

  /** The highest generation in any source. */
  long highest() {
    return generation + extras.size();
  }

  Extra extra(long ofGeneration) {
    return extras.get(Math.toIntExact(ofGeneration - generation - 1));
  }

  /** For a subject whose last extra is a reopening. */
  Intent erasureBeforeReopening() {
    return extras.size() > 1 ? extra(highest() - 1).intent : last;
  }

  /** Whether some history has a hold on rows that a tombstone would sweep. */
  boolean heldBefore(long tombstone) {
    return holds.stream().anyMatch(hold -> hold.generation < tombstone);
  }
}
