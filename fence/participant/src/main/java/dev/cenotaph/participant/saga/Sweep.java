package dev.cenotaph.participant.saga;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One erasure that this node has begun and not yet confirmed. Gate loop only. */
public final class Sweep {
  final long position;
  final String subject;
  private final long generation;
  private final FenceLog fences;

  /** The rows removed in all passes so far, and those left, which is -1 until they are counted. */
  long rowsSwept;

  long rowsLeft = -1;

  /** The rows removed that had come back after the erasure was confirmed. */
  long rowsReturned;

  /**
   * Whether the erasure is already confirmed. If so, this sweep removes rows that were kept until
   * now, and adds them to its count.
   */
  boolean again;

  /** A legal hold is on its kept rows. */
  boolean held;

  /** Whether the authority has this node's count already, so that these rows only came back. */
  boolean confirmed;

  /** Whether the data has yet to be swept of some erasures that were complete long ago. */
  boolean onOldData;

  /**
   * Whether the remaining rows have been sent for counting, which happens once, and whether that
   * count is under way. Nothing is swept during it.
   */
  boolean countAsked;

  boolean counting;

  /** In the present pass: whether the sweeper claims the last row, and any error. */
  boolean claimsDone;

  @Nullable String error;

  /** How long the present pass was told to leave it alone. */
  Duration pause = Duration.ZERO;

  /** The {@link NewerRows} that the present pass found, if the error is only about them. */
  long newerRows;

  /**
   * The time on the store's clock just before the sweep, or 0 if the store has no {@link
   * Inspector}.
   */
  long sweptAtMs;

  /** Passes that have failed in a row, and when the next is due. */
  int failures;

  long dueAt;

  private Sweep(FenceLog fences, long position, Fence tombstone) {
    this.fences = fences;
    this.position = position;
    subject = tombstone.getSubject();
    generation = tombstone.getGeneration();
  }

  /** The erasures among some positions whose subjects a node owns. It reads the disk. */
  public static List<Sweep> owedBy(Identity identity, FenceLog fences, Positions positions) {
    List<Sweep> sweeps = new ArrayList<>();
    positions.forEachRange(
        (first, last) -> {
          long position = first;
          for (Fence fence : fences.read(first, last)) {
            if (Generations.isTombstone(fence.getGeneration())
                && identity.owns(fence.getSubject())) {
              sweeps.add(new Sweep(fences, position, fence));
            }
            position++;
          }
        });
    return sweeps;
  }

  /** The rows of the erasure at a position. */
  public static Target targetAt(FenceLog fences, long position) {
    Fence tombstone = fences.get(position);
    boolean stands = fences.generation(tombstone.getSubject()) == tombstone.getGeneration();
    long generation = tombstone.getGeneration();
    long latest = Tombstones.of(fences).latest(tombstone.getSubject());
    return new Target(tombstone.getSubject(), stands ? Long.MAX_VALUE : generation, latest);
  }

  public static Positions positionsOf(List<Sweep> sweeps) {
    return Positions.of(sweeps.stream().mapToLong(sweep -> sweep.position).toArray());
  }

  /**
   * The rows that must be gone, according to the fences held now. Any thread may call, and it
   * seldom reads the disk.
   */
  Target target() {
    long now = fences.surelyStands(subject, position) ? generation : fences.generation(subject);
    return new Target(
        subject, Generations.deadThrough(now), Generations.isTombstone(now) ? now : now - 1);
  }

  /**
   * Whether the rows that it removes may belong to another erasure of the same subject. A sweep
   * takes every dead generation, and does not say which.
   */
  boolean sharesRows() {
    boolean erasedBefore = generation > Generations.FIRST + 1;
    boolean erasedSince =
        !fences.surelyStands(subject, position) && fences.generation(subject) > generation + 1;
    return erasedSince || (erasedBefore && onOldData);
  }

  /** Whether the rows that it meets are this erasure's count. */
  boolean counts() {
    return !confirmed && !sharesRows();
  }

  long newestFence() {
    return fences.position();
  }

  /** Whether the subject is erased now, by this erasure or a later one. */
  boolean subjectIsErased() {
    return Generations.isTombstone(fences.generation(subject));
  }

  boolean verifiable() {
    return claimsDone && error == null;
  }
}
