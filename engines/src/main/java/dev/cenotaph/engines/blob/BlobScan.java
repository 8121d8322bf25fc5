package dev.cenotaph.engines.blob;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Sightings;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;

/**
 * Walks the folders, so it also finds one that is in the wrong bucket, where no look-up would go. A
 * cursor is a bucket and the last subject read in it. A locator is a bucket.
 */
record BlobScan(BlobTree tree, SubjectFolders folders, Remover remover) implements RowScan {
  /** Deletes blobs, and says how many. */
  interface Remover {
    int remove(Path folder, Collection<BlobName> names) throws IOException;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    List<String> parts = Splitter.on('-').splitToList(cursor.isEmpty() ? "0-" : cursor);
    checkArgument(parts.size() == 2, "The cursor is not from this scan");
    int first = Integer.parseInt(parts.get(0));
    String after = BlobName.decode(parts.get(1));
    Sightings seen = new Sightings(limit);
    for (int bucket = first; bucket < BlobTree.BUCKETS; bucket++) {
      for (String subject : tree.subjectsIn(bucket)) {
        if (bucket > first || subject.compareTo(after) > 0) {
          read(bucket, subject, seen);
          if (seen.isFull()) {
            String next = bucket + "-" + BlobName.encode(subject);
            return new Stretch(seen.rows(), next, next, (double) bucket / BlobTree.BUCKETS);
          }
        }
      }
    }
    return Stretch.last(seen.rows());
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    long removed = 0;
    for (Row row : new HashSet<>(rows)) {
      Path folder = tree.folderIn(Ints.fromByteArray(row.locator().toByteArray()), row.subject());
      removed +=
          folders.bypass(
              row.subject(),
              () ->
                  remover.remove(
                      folder,
                      BlobTree.find(
                          folder,
                          name -> name.generation() == row.generation(),
                          Integer.MAX_VALUE)));
    }
    return removed;
  }

  private void read(int bucket, String subject, Sightings seen) throws IOException {
    ByteString locator = ByteString.copyFrom(Ints.toByteArray(bucket));
    BlobTree.visit(
        tree.folderIn(bucket, subject),
        name -> {
          seen.add(new Row(subject, name.generation(), locator));
          return true;
        });
  }
}
