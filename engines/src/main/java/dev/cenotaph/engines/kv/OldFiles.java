package dev.cenotaph.engines.kv;

import static java.util.stream.Collectors.toCollection;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Purge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * What a rewrite leaves behind: table files that a reader or a backup still holds, and manifests,
 * which name the first and last key of every table file that they have seen.
 */
final class OldFiles {
  private final RocksDB db;
  private final Path folder;
  private final Set<Path> left;

  /** Looks at the folder as it is now. */
  OldFiles(RocksDB db, Path folder) throws IOException {
    this.db = db;
    this.folder = folder;
    left =
        MoreFiles.listFiles(folder).stream()
            .filter(file -> file.getFileName().toString().matches("MANIFEST-\\d+|\\d+\\.sst"))
            .collect(toCollection(HashSet::new));
    forgetLive();
  }

  void awaitGone(Purge purge) throws IOException {
    // A file that was still being written becomes live instead.
    for (forgetLive(); !left.isEmpty(); forgetLive()) {
      purge.throttle().pause();
    }
    DurableFiles.sync(folder);
  }

  private void forgetLive() {
    for (LiveFileMetaData file : db.getLiveFilesMetaData()) {
      left.remove(folder.resolve(Path.of(file.fileName()).getFileName()));
    }
    left.removeIf(Files::notExists);
  }
}
