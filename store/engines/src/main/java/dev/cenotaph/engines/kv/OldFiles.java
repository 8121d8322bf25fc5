package dev.cenotaph.engines.kv;

import static java.util.stream.Collectors.toCollection;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Purge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;

/**
 * What a rewrite leaves behind: table files that a reader or a backup still holds, and manifests,
 * which name the first and last key of every table file that they have seen.
 */
final class OldFiles {
  /** RocksDB adds this to the name of a file that it is freeing bit by bit. */
  static final String TRASH = ".trash";

  private final RocksDB db;
  private final Path folder;
  private final Set<Path> left;

  /** Looks at the folder as it is now. */
  OldFiles(RocksDB db, Path folder) throws IOException {
    this.db = db;
    this.folder = folder;
    // Lists the folder twice, because a file that is renamed to the trash can be missed by one
    // listing.
    left =
        Stream.of(MoreFiles.listFiles(folder), MoreFiles.listFiles(folder))
            .flatMap(List::stream)
            .map(file -> file.getFileName().toString().replace(TRASH, ""))
            .filter(name -> name.matches("MANIFEST-\\d+|\\d+\\.sst"))
            .map(folder::resolve)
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
    left.removeIf(file -> Files.notExists(file) && Files.notExists(Path.of(file + TRASH)));
  }
}
