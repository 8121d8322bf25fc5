package dev.cenotaph.protocol;

import dev.cenotaph.protocol.v1.KnownDisk;
import java.util.List;
import java.util.stream.Stream;

/** One store's list of the disks on which its copies have started. */
public final class KnownDisks {
  /** The list is bounded because each of the store's copies is sent all of it. */
  public static final int MOST = 256;

  private KnownDisks() {}

  /** Each disk once. Beyond the bound, the oldest are dropped. */
  public static List<KnownDisk> union(List<KnownDisk> older, List<KnownDisk> newer) {
    List<KnownDisk> all = Stream.concat(older.stream(), newer.stream()).distinct().toList();
    return all.subList(Math.max(0, all.size() - MOST), all.size());
  }
}
