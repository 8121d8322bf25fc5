package dev.cenotaph.agent;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.cenotaph.core.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/**
 * Evidence that an agent's fence log is the one that it last knew to be current, and no older copy.
 * The stamp holds the log's length, and its own time is set to the folder's ctime. No tool can copy
 * a ctime, and replacing the folder or a file in it changes it. A snapshot of the volume does not.
 *
 * <p>It is not synced, because a stamp that is lost only raises a doubt.
 */
final class FenceStamp {
  private static final String FORMAT = "1 ";

  private final Path folder;
  private final Path file;

  FenceStamp(Path fenceFolder) {
    folder = fenceFolder;
    file = folder.resolveSibling("fences-stamp");
  }

  /** Whether it was made for this very folder, when the log was no longer than this. */
  boolean vouchesFor(long length) {
    try {
      String text = Files.readString(file, US_ASCII).strip();
      return Files.getLastModifiedTime(file).equals(folderChanged())
          && text.startsWith(FORMAT)
          && Long.parseLong(text.substring(FORMAT.length())) <= length;
    } catch (IOException | NumberFormatException missingOrDamaged) {
      return false;
    }
  }

  void renew(long length) throws IOException {
    if (vouchesFor(length) && !vouchesFor(length - 1)) {
      return;
    }
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try (OutputStream out = PrivateFiles.newOutputStream(draft)) {
      out.write((FORMAT + length + "\n").getBytes(US_ASCII));
    }
    Files.setLastModifiedTime(draft, folderChanged());
    Files.move(draft, file, ATOMIC_MOVE);
  }

  void withdraw() throws IOException {
    Files.deleteIfExists(file);
  }

  private FileTime folderChanged() throws IOException {
    return (FileTime) Files.getAttribute(folder, "unix:ctime");
  }
}
