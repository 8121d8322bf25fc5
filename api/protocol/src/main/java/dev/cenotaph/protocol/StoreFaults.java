package dev.cenotaph.protocol;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import java.util.Locale;

/** The words for a store's faults, which are the same in errors, alerts and certificates. */
public final class StoreFaults {
  private static final int NAMED = 3;

  private StoreFaults() {}

  /** As the API spells it, such as {@code broken_fence}. */
  public static String kind(StoreFault fault) {
    return fault.getKind().name().toLowerCase(Locale.ROOT);
  }

  /** Whether two reports are of one fault, whose details may change while it stands. */
  public static boolean same(StoreFault one, StoreFault other) {
    return one.getKind() == other.getKind() && one.getName().equals(other.getName());
  }

  /**
   * Those that stop confirmations and exports. A row whose owner cannot be named only raises an
   * alert: any app can write one, and it casts no doubt on another subject's count. Nor do undated
   * rows, which hold up only their own subjects' erasures.
   */
  public static List<StoreFault> stopping(List<StoreFault> faults) {
    return faults.stream().filter(fault -> stops(fault.getKind())).toList();
  }

  /** Those of them that stop sweeps too. */
  public static List<StoreFault> stoppingSweeps(List<StoreFault> faults) {
    return stopping(faults).stream().filter(fault -> !fault.getSweepsGoOn()).toList();
  }

  public static boolean stops(StoreFault.Kind kind) {
    return kind != StoreFault.Kind.UNNAMEABLE_OWNER
        && kind != StoreFault.Kind.UNDATED_ROWS
        && kind != StoreFault.Kind.NOT_FOLLOWING
        && kind != StoreFault.Kind.WRITES_LOST
        && kind != StoreFault.Kind.DAMAGED_ROWS
        && kind != StoreFault.Kind.SERVER_CHANGED
        && kind != StoreFault.Kind.DISK_FULL;
  }

  /** Names the first few. */
  public static String sentence(List<StoreFault> faults) {
    String named =
        faults.stream()
            .limit(NAMED)
            .map(fault -> kind(fault).replace('_', ' ') + " " + fault.getName())
            .collect(joining(", "));
    return (faults.size() == 1 ? "The store has a fault: " : "The store has faults: ")
        + named
        + (faults.size() > NAMED ? " and " + (faults.size() - NAMED) + " more" : "");
  }
}
