package dev.cenotaph.iceberg.files;

import com.google.common.io.MoreFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Tables in a folder that every hub has mounted at the path that the engines use. */
public final class LocalStorage implements Storage {
  private final Path root;

  public LocalStorage(Path root) {
    this.root = root.normalize();
  }

  @Override
  public Optional<String> canonical(String location) {
    String path = location.replaceFirst("^file:/+", "/");
    return Optional.of(Path.of(path).normalize())
        .filter(file -> file.startsWith(root))
        .map(Path::toString);
  }

  @Override
  public long length(String path) throws IOException {
    return Files.size(Path.of(path));
  }

  @Override
  public void read(String path, long position, byte[] into, int from, int length)
      throws IOException {
    try (FileChannel file = FileChannel.open(Path.of(path))) {
      ByteBuffer buffer = ByteBuffer.wrap(into, from, length);
      while (buffer.hasRemaining()) {
        if (file.read(buffer, position + buffer.position() - from) < 0) {
          throw new EOFException();
        }
      }
    }
  }

  /** A hub's own umask would hide the file from the engines, so it takes its folder's rights. */
  @Override
  public Sink create(String path) throws IOException {
    Path file = Path.of(path);
    makeFolder(folderOf(file));
    Set<PosixFilePermission> rights = Files.getPosixFilePermissions(folderOf(file));
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    rights.removeIf(right -> right.name().endsWith("EXECUTE"));
    Files.setPosixFilePermissions(file, rights);
    return new Sink() {
      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes, from, length);
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
      }

      @Override
      public void close() throws IOException {
        try (channel) {
          channel.force(true);
        }
        sync(folderOf(file));
      }
    };
  }

  private synchronized void makeFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      makeFolder(folderOf(folder));
      Files.createDirectories(folder);
      // Java's own call for this would also clear the bit that passes the folder's group on.
      int mode = (int) Files.getAttribute(folderOf(folder), "unix:mode");
      Files.setAttribute(folder, "unix:mode", mode);
      sync(folderOf(folder));
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    List<String> paths = new ArrayList<>();
    try {
      for (Path entry : MoreFiles.listFiles(Path.of(folder))) {
        paths.addAll(Files.isDirectory(entry) ? list(entry.toString()) : List.of(entry.toString()));
      }
    } catch (NoSuchFileException none) {
      return List.of();
    }
    return paths;
  }

  @Override
  public void delete(Collection<String> paths) throws IOException {
    Set<Path> folders = new HashSet<>();
    for (String path : paths) {
      Path file = Path.of(path);
      // Hadoop keeps a checksum beside each file.
      Files.deleteIfExists(file.resolveSibling("." + file.getFileName() + ".crc"));
      if (Files.deleteIfExists(file)) {
        folders.add(folderOf(file));
      }
    }
    for (Path folder : folders) {
      sync(folder);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.getParent());
  }
}
