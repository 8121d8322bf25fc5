package dev.cenotaph.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Throwables;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files of a node that may be running, and so may rename or delete one at any time. */
final class LiveFiles {
  private static final int MOST_PASSES = 100;

  private LiveFiles() {}

  /** Begins the pass again if a file has gone, since it may be there under another name. */
  static <T> T inOnePass(Io.Call<T> pass) throws IOException {
    for (int passes = 1; ; passes++) {
      try {
        return pass.call();
      } catch (IOException | UncheckedIOException e) {
        if (passes == MOST_PASSES || !(Throwables.getRootCause(e) instanceof NoSuchFileException)) {
          throw e;
        }
      }
    }
  }

  static List<Path> holding(Path folder, String text) throws IOException {
    return inOnePass(
        () -> {
          List<Path> found = new ArrayList<>();
          for (Path file : FileTrees.walk(folder)) {
            if (!Files.isDirectory(file) && Files.readString(file, ISO_8859_1).contains(text)) {
              found.add(file);
            }
          }
          return found;
        });
  }
}
