package dev.cenotaph.store.data;

import com.google.common.collect.Iterables;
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
 * number too, so replacing any one of a copy's disks gives it a new one. So does taking one away,
 * since the log's file says which folders were apart.
 */
public record DiskId(int format, long id, long wipedId, boolean dataApart, boolean backupsApart) {
  private static final int FORMAT = 2;
  private static final String FILE = "disk.json";

  public DiskId {
    Formats.check(format == 1 ? FORMAT : format, FORMAT);
  }

  /** Draws one unless all the folders agree. It is never 0. */
  public static DiskIdentity of(Layout layout) throws IOException {
    DiskId kept = read(layout.log());
    if (kept == null) {
      return draw(layout, 0);
    }
    DiskId now = placed(layout, kept.id(), kept.wipedId());
    for (Path folder : Iterables.concat(kept.apart(layout), now.apart(layout))) {
      DiskId found = read(folder);
      if (found == null || found.id() != kept.id()) {
        return draw(layout, 0);
      }
    }
    if (!now.equals(kept)) {
      now.write(layout.log());
    }
    return new DiskIdentity(kept.id(), kept.wipedId());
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
    DiskId drawn = placed(layout, new SecureRandom().nextLong(1, Long.MAX_VALUE), wipedId);
    drawn.apart(layout).forEach(drawn::write);
    drawn.write(layout.log());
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

  private void write(Path folder) {
    JsonFiles.write(new FolderDisk(folder), FILE, this);
  }

  private static DiskId placed(Layout layout, long id, long wipedId) throws IOException {
    var ofLog = Files.getFileStore(layout.log());
    return new DiskId(
        FORMAT,
        id,
        wipedId,
        !Files.getFileStore(layout.data()).equals(ofLog),
        !Files.getFileStore(layout.backups()).equals(ofLog));
  }

  private List<Path> apart(Layout layout) {
    List<Path> folders = new ArrayList<>();
    if (dataApart) {
      folders.add(layout.data());
    }
    if (backupsApart) {
      folders.add(layout.backups());
    }
    return folders;
  }
}
