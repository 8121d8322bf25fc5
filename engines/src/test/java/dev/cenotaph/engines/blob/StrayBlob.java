package dev.cenotaph.engines.blob;

import dev.cenotaph.engines.Change;
import java.nio.file.Files;
import java.nio.file.Path;

/** Puts a blob in the wrong bucket, where no look-up would go. */
public final class StrayBlob {
  private StrayBlob() {}

  /** Only into the folder of an engine that is closed. */
  public static void plant(Path folder, Change.Put row) throws Exception {
    int wrongBucket = (BlobTree.bucketOf(row.subject()) + 1) % BlobTree.BUCKETS;
    Path subject = Files.createDirectory(new BlobTree(folder).folderIn(wrongBucket, row.subject()));
    Files.write(
        new BlobName(row.key(), row.generation(), row.offset()).in(subject),
        row.value().load().toByteArray());
  }
}
