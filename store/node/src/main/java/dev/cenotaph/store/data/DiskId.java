package dev.cenotaph.store.data;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.DiskIdentity;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A random number in a copy's log folder, by which the authority tells a new disk from an old one.
 * A restore leaves it alone. If the data or the backups are on another file system, they have the
 * number too, so replacing any one of a copy's disks gives it a new one.
 */
public record DiskId(int format, long id, long wipedId) {
  private static final int FORMAT = 1;
  private static final String FILE = "disk.json";

  public DiskId {
    Formats.check(format, FORMAT);
  }

  /** Draws one unless all the folders agree. It is never 0. */
  public static DiskIdentity of(Layout layout) throws IOException {
    DiskId kept = read(layout.log());
    for (Path folder : onOtherDisks(layout)) {
      kept = kept != null && kept.equals(read(folder)) ? kept : null;
    }
    return kept == null ? draw(layout, 0) : new DiskIdentity(kept.id(), kept.wipedId());
  }

  /** Says that every file that held a row has been deleted. */
  public static void wiped(Layout layout) throws IOException {
    draw(layout, of(layout).id());
  }

  /** Gives the disk another id, though some rows remain on it. */
  public static void renewed(Layout layout) throws IOException {
    draw(layout, 0);
  }

  private static DiskIdentity draw(Layout layout, long wipedId) throws IOException {
    var drawn = new DiskId(FORMAT, new SecureRandom().nextLong(1, Long.MAX_VALUE), wipedId);
    List<Path> folders = onOtherDisks(layout);
    folders.add(layout.log());
    for (Path folder : folders) {
      JsonFiles.write(new FolderDisk(folder), FILE, drawn);
    }
    return new DiskIdentity(drawn.id(), wipedId);
  }

  /** A disk that cannot show its id gets a new one, so that certificates name the old. */
  private static @Nullable DiskId read(Path folder) {
    try {
      return JsonFiles.upgrade(new FolderDisk(folder), FILE, DiskId.class).orElse(null);
    } catch (JsonFiles.DamagedException e) {
      LoggerFactory.getLogger(DiskId.class).error("{}, so the disk gets a new id", e.getMessage());
      return null;
    }
  }

  private static List<Path> onOtherDisks(Layout layout) throws IOException {
    List<Path> folders = new ArrayList<>();
    for (Path folder : List.of(layout.data(), layout.backups())) {
      if (!Files.getFileStore(folder).equals(Files.getFileStore(layout.log()))) {
        folders.add(folder);
      }
    }
    return folders;
  }
}
