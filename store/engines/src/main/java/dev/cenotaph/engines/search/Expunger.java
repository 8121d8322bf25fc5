package dev.cenotaph.engines.search;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.Room;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;

/**
 * Rewrites, one at a time, the segments that held deleted documents when a purge began.
 *
 * <p>Lucene numbers a merge's segment before it reads the sources, so a segment numbered after the
 * purge began has nothing that was deleted before. An older one may, even if it appears later.
 */
final class Expunger extends FilterMergePolicy {
  private volatile long firstCleanNumber;

  Expunger(MergePolicy ordinary) {
    super(ordinary);
  }

  /** The writer must have this as its merge policy. */
  void purge(LuceneIndex index, IndexWriter writer, Purge purge, Room room) throws IOException {
    SegmentInfos saved = save(index, writer);
    firstCleanNumber = saved.counter;
    while (true) {
      List<SegmentCommitInfo> dirty =
          saved.asList().stream().filter(s -> isOld(s) && s.hasDeletions()).toList();
      if (dirty.isEmpty() && !hasOldFilesBesides(saved, writer)) {
        requireDeleted(writer.getDirectory());
        return;
      }
      long largest = 0;
      for (SegmentCommitInfo segment : dirty) {
        largest = Math.max(largest, segment.sizeInBytes());
      }
      for (int i = 0; i < dirty.size(); i++) {
        room.use(
            largest, "rewrite a segment of the text index", () -> writer.forceMergeDeletes(true));
        purge.throttle().rest();
      }
      purge.throttle().pause();
      saved = save(index, writer);
    }
  }

  @Override
  public MergeSpecification findForcedDeletesMerges(SegmentInfos segments, MergeContext context)
      throws IOException {
    MergeSpecification merges = new MergeSpecification();
    for (SegmentCommitInfo segment : segments) {
      if (isOld(segment)
          && !context.getMergingSegments().contains(segment)
          && context.numDeletesToMerge(segment) > 0) {
        merges.add(new OneMerge(List.of(segment)));
        break;
      }
    }
    return merges;
  }

  /**
   * Refreshes the index's reader and commits, since an old reader or an old commit keeps files on
   * disk.
   */
  private static SegmentInfos save(LuceneIndex index, IndexWriter writer) throws IOException {
    index.refresh();
    index.commit();
    writer.deleteUnusedFiles();
    return SegmentInfos.readLatestCommit(writer.getDirectory());
  }

  private boolean hasOldFilesBesides(SegmentInfos saved, IndexWriter writer) throws IOException {
    Set<String> live = saved.asList().stream().map(segment -> segment.info.name).collect(toSet());
    // Lists the folder twice, because a file that is renamed to the trash can be missed by one
    // listing.
    Directory files = writer.getDirectory();
    return Stream.of(files.listAll(), files.listAll())
        .flatMap(Arrays::stream)
        .map(BudgetedDirectory::original)
        .filter(IndexFileNames.CODEC_FILE_PATTERN.asMatchPredicate())
        .map(IndexFileNames::parseSegmentName)
        .anyMatch(name -> isOld(name) && !live.contains(name));
  }

  /**
   * Lucene takes a failed delete for done, and leaves that file out of its listings. Asking for
   * such files also makes it try again.
   */
  private static void requireDeleted(Directory files) throws IOException {
    Set<String> left = files.getPendingDeletions();
    if (!left.isEmpty()) {
      throw new IOException("Cannot delete these files of the text index: " + new TreeSet<>(left));
    }
  }

  private boolean isOld(SegmentCommitInfo segment) {
    return isOld(segment.info.name);
  }

  private boolean isOld(String segmentName) {
    return Long.parseLong(segmentName.substring(1), Character.MAX_RADIX) < firstCleanNumber;
  }
}
