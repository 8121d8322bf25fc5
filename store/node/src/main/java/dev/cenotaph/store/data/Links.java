package dev.cenotaph.store.data;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.FolderDisk;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;

/**
 * Refuses symbolic links inside a node's folders. To delete or replace one would leave its rows on
 * another disk, and to follow it could delete files that the node never wrote.
 */
public final class Links {
  private Links() {}

  /**
   * Throws if a copy's folders hold a link. The folders that are configured may be links, but not
   * into what the node deletes.
   */
  public static void refuseIn(Layout copy, Layout node) throws IOException {
    List<Path> configured = List.of(node.data(), node.log(), node.backups(), node.auditSpool());
    refuseNesting(node, configured);
    for (Path folder : List.of(copy.data(), copy.log(), copy.backups())) {
      if (!configured.contains(folder)) {
        refuse(folder, List.of());
      } else if (Files.isDirectory(folder)) {
        for (String name : new FolderDisk(folder).list()) {
          refuse(folder.resolve(name), configured);
        }
      }
    }
  }

  /** The real paths count, since a link can put one folder inside another. */
  private static void refuseNesting(Layout node, List<Path> configured) throws IOException {
    for (Map.Entry<Path, OwnNames> outer : node.folders()) {
      for (Path inner : configured) {
        if (Files.exists(outer.getKey()) && Files.exists(inner)) {
          Path root = outer.getKey().toRealPath();
          Path real = inner.toRealPath();
          String name = real.startsWith(root) ? root.relativize(real).getName(0).toString() : "";
          if (outer.getValue().has(name) || name.startsWith(Layout.SUBFOLDER)) {
            throw new IOException(
                "%s lies inside %s, which the node replaces and deletes. Stop the node, and move it out of there"
                    .formatted(inner, root.resolve(name)));
          }
        }
      }
    }
  }

  /** Throws if the path is a link or holds one. */
  static void refuse(Path path) throws IOException {
    refuse(path, List.of());
  }

  /** A link that leads nowhere is refused too, since its disk may only be unmounted. */
  private static boolean leadsToDevice(Path link) {
    return Files.exists(link) && !Files.isRegularFile(link) && !Files.isDirectory(link);
  }

  private static void refuse(Path path, List<Path> configured) throws IOException {
    Files.walkFileTree(
        path,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isSymbolicLink()
                && !leadsToDevice(file)
                && configured.stream().noneMatch(folder -> folder.startsWith(file))) {
              throw FileTrees.linkRefused(file);
            }
            return FileVisitResult.CONTINUE;
          }

          /** A running copy deletes files meanwhile, and only root may read a disk's own folder. */
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException || file.endsWith("lost+found")) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
  }
}
