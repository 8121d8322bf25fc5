package dev.cenotaph.core;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Set;

/** Keeps rows, audit events, keys and tokens from other local accounts, whatever the umask. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> OWNER = modes("rwx------");
  private static final Set<PosixFilePermission> OTHERS = modes("------rwx");

  static final FileAttribute<?> FOLDER = PosixFilePermissions.asFileAttribute(OWNER);
  static final FileAttribute<?> FILE = PosixFilePermissions.asFileAttribute(modes("rw-------"));

  private PrivateFiles() {}

  /** Creates or empties a file that only its owner can read. A pipe or device is left as it is. */
  public static OutputStream newOutputStream(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      restrict(file);
    }
    return Channels.newOutputStream(
        Files.newByteChannel(file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE), FILE));
  }

  /**
   * Closes a file or folder, if there is one, to all but its owner. One that belongs to another
   * account, such as a mounted volume, may stay open to its group, but not to everyone.
   */
  public static void restrict(Path path) throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    Set<PosixFilePermission> modes = Files.getPosixFilePermissions(path);
    if (modes.retainAll(OWNER)) {
      try {
        Files.setPosixFilePermissions(path, modes);
      } catch (FileSystemException notOurs) {
        if (!Collections.disjoint(Files.getPosixFilePermissions(path), OTHERS)) {
          throw new IOException(
              path + " is open to every local account; have its owner run chmod o= on it", notOurs);
        }
      }
    }
  }

  private static Set<PosixFilePermission> modes(String text) {
    return Set.copyOf(PosixFilePermissions.fromString(text));
  }
}
