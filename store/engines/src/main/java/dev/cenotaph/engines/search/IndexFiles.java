package dev.cenotaph.engines.search;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FileSwitchDirectory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NRTCachingDirectory;

/** How the segments are stored, read and merged. */
final class IndexFiles {
  /** Small segments are merged away within seconds, so they stay in memory until a commit. */
  private static final int SMALL_SEGMENT_MIB = 4;

  private static final int SMALL_SEGMENTS_TOTAL_MIB = 24;

  /** A quiet store makes tiny segments. Above their size, Lucene would merge them repeatedly. */
  private static final double FLOOR_SEGMENT_MIB = 0.1;

  /** A merge costs about as much as indexing did, so a document should go through few. */
  private static final int SEGMENTS_A_TIER = 40;

  /** Overwrites can leave this share of the index dead. It is the most that Lucene allows. */
  private static final int DELETED_PERCENT = 50;

  /**
   * Terms, postings, positions and doc values are large. If they were mapped, merges would draw
   * them all into the process's resident memory.
   */
  private static final Set<String> UNMAPPED = Set.of("tim", "doc", "pos", "dvd");

  private IndexFiles() {}

  static Directory open(Path folder) throws IOException {
    Directory files =
        new FileSwitchDirectory(
            UNMAPPED, new NIOFSDirectory(folder), new MMapDirectory(folder), true);
    return new NRTCachingDirectory(
        new BudgetedDirectory(files, folder), SMALL_SEGMENT_MIB, SMALL_SEGMENTS_TOTAL_MIB);
  }

  static MergePolicy mergePolicy() {
    TieredMergePolicy policy = new TieredMergePolicy().setFloorSegmentMB(FLOOR_SEGMENT_MIB);
    policy.setSegmentsPerTier(SEGMENTS_A_TIER).setMaxMergeAtOnce(SEGMENTS_A_TIER);
    policy.setDeletesPctAllowed(DELETED_PERCENT);
    policy.setNoCFSRatio(1);
    policy.setMaxCFSSegmentSizeMB(SMALL_SEGMENT_MIB);
    return policy;
  }
}
