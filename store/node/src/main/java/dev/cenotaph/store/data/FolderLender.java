package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogSegment;
import dev.cenotaph.store.log.Lender;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lends segments as hard links.
 *
 * @param allowed is asked for each segment
 */
public record FolderLender(Path folder, Io.Call<Boolean> allowed) implements Lender {
  /** No link can be made if the log and the data are on different file systems. */
  @Override
  public boolean link(String name, LogSegment.Name as) throws IOException {
    if (!allowed.call()) {
      return false;
    }
    DurableFiles.createFolder(as.file().resolveSibling(""));
    try {
      Files.createLink(as.file(), folder.resolve(name));
      return true;
    } catch (FileSystemException cannotLink) {
      return false;
    }
  }

  @Override
  public boolean isShared(String name) {
    return Io.call(() -> (int) Files.getAttribute(folder.resolve(name), "unix:nlink") > 1);
  }
}
