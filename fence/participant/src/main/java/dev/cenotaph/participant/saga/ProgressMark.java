package dev.cenotaph.participant.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Identity;

/**
 * A number that is recorded in a node's progress, as a position that no fence log can reach. Every
 * store saves its progress with its rows, so a restored backup is recognised by its older mark.
 */
public enum ProgressMark {
  /** Names the incarnation that stopped cleanly on this very data, or the first that ran on it. */
  OWNER(1L << 60),

  /** The latest era in which the authority has heard of every row that this data keeps. */
  ERA(1L << 61),

  /** The time of the store's latest repair for which the node has withdrawn all confirmations. */
  REPAIR(1L << 62);

  private static final long SPAN = 1L << 60;

  private final long base;

  ProgressMark(long base) {
    this.base = base;
  }

  /** The positions of the fence log alone. */
  public static Positions withoutAny(Positions progress) {
    return HistoryTag.without(progress)
        .minus(OWNER.range())
        .minus(ERA.range())
        .minus(REPAIR.range());
  }

  /** The {@link #OWNER} that one incarnation leaves. Another copy's snapshot has another. */
  static long leftBy(Identity copy, long incarnation) {
    String name = "%s/%s/%s/%s".formatted(copy.clusterId(), copy.node(), copy.shard(), incarnation);
    return 1 + Math.floorMod(Hashing.sha256().hashString(name, UTF_8).asLong(), SPAN);
  }

  /** The number, or 0 if there is no mark. */
  public long in(Positions progress) {
    return Math.max(0, progress.intersect(range()).last() - base);
  }

  public Positions with(Positions progress, long number) {
    return number == 0 ? progress : progress.minus(range()).plus(Positions.of(base + number));
  }

  private Positions range() {
    return Positions.range(base + 1, base + SPAN);
  }
}
