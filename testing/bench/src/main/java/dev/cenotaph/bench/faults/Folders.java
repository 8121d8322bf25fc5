package dev.cenotaph.bench.faults;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.cenotaph.core.FileTrees;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Copies and measures folders whose files may be changing. */
public final class Folders {
  /** A file's time is too coarse to show a change made this soon after the one before. */
  private static final Duration TIME_GRAIN = Duration.ofMillis(100);

  private Folders() {}

  /** A copy that can be brought up to date, so that most of it is made before its source stops. */
  static final class Mirror {
    private record Version(Object inode, long size, Instant modified) {}

    private final Path from;
    private final Path to;
    private final Map<Path, Version> copied = new HashMap<>();

    Mirror(Path from, Path to) {
      this.from = from;
      this.to = to;
    }

    void update() throws IOException {
      Instant settledBefore = Instant.now().minus(TIME_GRAIN);
      Map<Path, BasicFileAttributes> present = list(from);
      for (Path name : list(to).keySet()) {
        if (!present.containsKey(name)) {
          FileTrees.delete(to.resolve(name));
          copied.remove(name);
        }
      }
      for (Map.Entry<Path, BasicFileAttributes> entry : present.entrySet()) {
        Path name = entry.getKey();
        BasicFileAttributes file = entry.getValue();
        Version version =
            new Version(file.fileKey(), file.size(), file.lastModifiedTime().toInstant());
        if (file.isDirectory()) {
          Files.createDirectories(to.resolve(name));
        } else if (!version.equals(copied.get(name))) {
          copied.remove(name);
          if (copy(name) && version.modified().isBefore(settledBefore)) {
            copied.put(name, version);
          }
        }
      }
    }

    private boolean copy(Path name) throws IOException {
      try {
        Files.copy(from.resolve(name), to.resolve(name), REPLACE_EXISTING);
        return true;
      } catch (NoSuchFileException deletedMeanwhile) {
        return false;
      }
    }
  }

  /** The size of a folder's files. One with several names counts once. */
  public static long bytes(Path folder) throws IOException {
    Set<Object> inodes = new HashSet<>();
    return list(folder).values().stream()
        .filter(file -> inodes.add(file.fileKey()))
        .mapToLong(BasicFileAttributes::size)
        .sum();
  }

  /** Everything under a folder by its relative name, each folder before what it holds. */
  private static Map<Path, BasicFileAttributes> list(Path folder) throws IOException {
    Map<Path, BasicFileAttributes> found = new LinkedHashMap<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return visitFile(path, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            found.put(folder.relativize(path), attributes);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return found;
  }
}
