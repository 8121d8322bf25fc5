package dev.cenotaph.protocol;

import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.DirectivesOrBuilder;
import dev.cenotaph.protocol.v1.KnownDisk;
import java.util.List;
import java.util.stream.Stream;

/** One store's list of the disks on which its copies have started. */
public final class KnownDisks {
  /** The list is bounded because each node is sent all of it. A store has up to 3,072 copies. */
  public static final int MOST = 4096;

  private static final int MOST_BELOW_LEVEL_6 = 256;

  private KnownDisks() {}

  public static int mostAt(int level) {
    return level >= Levels.OF_0_6 ? MOST : MOST_BELOW_LEVEL_6;
  }

  /** Whether no disk has ever been dropped from the list. */
  public static boolean isWhole(DirectivesOrBuilder orders) {
    return orders.getDisksWhole() || orders.getDisksCount() < MOST_BELOW_LEVEL_6;
  }

  /** Adds the disks of another list. Beyond the level's bound, the oldest are dropped. */
  public static Directives.Builder add(
      Directives.Builder orders, DirectivesOrBuilder newer, int level) {
    List<KnownDisk> all =
        Stream.concat(orders.getDisksList().stream(), newer.getDisksList().stream())
            .distinct()
            .toList();
    int dropped = Math.max(0, all.size() - mostAt(level));
    boolean whole = isWhole(orders) && isWhole(newer) && dropped == 0;

    return orders
        .clearDisks()
        .addAllDisks(all.subList(dropped, all.size()))
        .setDisksWhole(whole && all.size() >= MOST_BELOW_LEVEL_6 && level >= Levels.OF_0_6);
  }
}
