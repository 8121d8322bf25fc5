package dev.cenotaph.store.data;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * The shard that a data or log folder belongs to. A folder's erasure progress counts other shards'
 * subjects as done, so under another shard's node it would vouch for rows that were never swept.
 *
 * @param store the primary store, whose replicas hold the same rows
 */
public record FolderOwner(int format, String store, int shard) {
  private static final int FORMAT = 1;
  private static final String FILE = "owner.json";

  public FolderOwner {
    Formats.check(format, FORMAT);
  }

  /** Labels a node's folders, or throws {@link IllegalArgumentException} if one is another's. */
  public static void claim(Layout layout, Identity node) throws IOException {
    String store = Objects.requireNonNullElse(node.store().primary(), node.store().name());
    var self = new FolderOwner(FORMAT, store, node.shard());
    List<Path> folders = List.of(layout.data(), layout.log());
    for (Path folder : folders) {
      FolderOwner found = Files.exists(folder.resolve(FILE)) ? read(folder) : self;
      checkArgument(
          found.equals(self),
          "%s belongs to shard %s of %s, so %s cannot start on it",
          folder,
          found.shard(),
          found.store(),
          node.node());
    }
    for (Path folder : folders) {
      if (!Files.exists(folder.resolve(FILE))) {
        JsonFiles.write(new FolderDisk(folder), FILE, self);
      }
    }
  }

  /** Says in a new backup whose it is. */
  static void label(Path backup, Layout copy) throws IOException {
    if (Files.exists(fileIn(copy))) {
      DurableFiles.replace(backup.resolve(FILE), Files.readAllBytes(fileIn(copy)));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if a backup that holds this modulus lacks the copy's
   * subjects.
   */
  static void checkBackup(Path backup, int modulus, Layout copy) {
    if (Files.exists(fileIn(copy)) && Files.exists(backup.resolve(FILE))) {
      FolderOwner own = read(copy.log());
      FolderOwner its = read(backup);
      checkArgument(
          its.store.equals(own.store) && (its.shard - own.shard) % modulus == 0,
          "%s is a backup of shard %s of %s from when that had %s shards, so it has no rows of shard %s of %s. Move it away",
          backup,
          its.shard,
          its.store,
          modulus,
          own.shard,
          own.store);
    }
  }

  /** The file that is written once, when a copy first opens in its log folder. */
  static Path fileIn(Layout layout) {
    return layout.log().resolve(FILE);
  }

  static boolean isClaimed(Layout layout) {
    return Files.exists(layout.data().resolve(FILE)) || Files.exists(layout.log().resolve(FILE));
  }

  private static FolderOwner read(Path folder) {
    try {
      return JsonFiles.upgrade(new FolderDisk(folder), FILE, FolderOwner.class).orElseThrow();
    } catch (JsonFiles.DamagedException e) {
      throw new IllegalArgumentException(
          e.getMessage() + ". Delete it if the folder is this node's own", e);
    }
  }
}
