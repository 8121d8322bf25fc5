package dev.cenotaph.participant.contract;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Searches every file in a folder, used or not, for a planted marker. */
public final class Residue {
  /** Looks for the marker in a file whose format hides text, by compression or otherwise. */
  public interface Decoder {
    Decoder NONE = (file, marker) -> false;

    boolean finds(Path file, String marker) throws IOException;
  }

  private Residue() {}

  /** The files whose name, raw bytes or decoded contents hold the marker. The store may be open. */
  public static List<String> find(Path folder, String marker, Decoder decoder) throws IOException {
    List<String> found = new ArrayList<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            String name = folder.relativize(file).toString();
            try {
              if (name.contains(marker)
                  || new String(Files.readAllBytes(file), ISO_8859_1).contains(marker)
                  || decoder.finds(file, marker)) {
                found.add(name);
              }
              return FileVisitResult.CONTINUE;
            } catch (IOException e) {
              return visitFileFailed(file, e);
            }
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            if (e instanceof NoSuchFileException || Files.notExists(file)) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return found;
  }
}
