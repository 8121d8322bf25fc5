package dev.cenotaph.participant.saga;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One erasure that this node has begun and not yet confirmed. Gate loop only. */
public final class Sweep {
  final long position;
  final String subject;
  private final FenceLog fences;

  /** The rows removed in all passes so far, and those left, which is -1 until they are counted. */
  long rowsSwept;

  long rowsLeft = -1;

  /**
   * Whether the erasure is already confirmed. If so, this sweep removes rows that were kept until
   * now, and adds them to its count.
   */
  boolean again;

  /**
   * Whether the remaining rows have been sent for counting, which happens once, and whether that
   * count is under way. Nothing is swept during it.
   */
  boolean countAsked;

  boolean counting;

  /** In the present pass: whether the sweeper claims the last row, and any error. */
  boolean claimsDone;

  @Nullable String error;

  /**
   * The time on the store's clock just before the sweep, or 0 if the store has no {@link
   * Inspector}.
   */
  long sweptAtMs;

  /** Passes that have failed in a row, and when the next is due. */
  int failures;

  long dueAt;

  private Sweep(FenceLog fences, long position, String subject) {
    this.fences = fences;
    this.position = position;
    this.subject = subject;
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
              sweeps.add(new Sweep(fences, position, fence.getSubject()));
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
    return new Target(tombstone.getSubject(), stands ? Long.MAX_VALUE : tombstone.getGeneration());
  }

  public static Positions positionsOf(List<Sweep> sweeps) {
    return Positions.of(sweeps.stream().mapToLong(sweep -> sweep.position).toArray());
  }

  /**
   * The highest generation to remove, according to the fences held now. Any thread may call, and it
   * seldom reads the disk.
   */
  long deadThrough() {
    return fences.surelyStands(subject, position)
        ? Long.MAX_VALUE
        : Generations.deadThrough(fences.generation(subject));
  }

  boolean verifiable() {
    return claimsDone && error == null;
  }
}
