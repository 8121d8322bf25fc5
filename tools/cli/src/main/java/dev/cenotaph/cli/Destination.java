package dev.cenotaph.cli;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command writes a document: the standard output, or the file of {@code --output}. */
public final class Destination {
  /** Writes a whole document, or throws. */
  public interface Source {
    void copyTo(OutputStream out) throws IOException;
  }

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write to a file, readable by you alone, that appears only when whole.")
  @Nullable Path output;

  /** Gives the file, if that is where the document went. */
  public Optional<Path> write(Source source) throws IOException {
    if (output == null) {
      // System.out would swallow a full disk or a closed pipe.
      source.copyTo(new FileOutputStream(FileDescriptor.out));
      return Optional.empty();
    }
    if (Files.exists(output) && !Files.isRegularFile(output)) {
      // A pipe or a device.
      copy(source, output);
    } else {
      replace(behindLinks(output.toAbsolutePath()), source);
    }
    return Optional.of(output);
  }

  private static Path behindLinks(Path file) throws IOException {
    if (!Files.isSymbolicLink(file)) {
      return file;
    }
    return Files.notExists(file)
        ? behindLinks(file.resolveSibling(Files.readSymbolicLink(file)))
        : file.toRealPath();
  }

  private static void replace(Path file, Source source) throws IOException {
    Path draft = Files.createTempFile(file.resolveSibling(""), "export", null);
    try (ExitGuard ignored = new ExitGuard(() -> Io.run(() -> Files.deleteIfExists(draft)))) {
      copy(source, draft);
      DurableFiles.sync(draft);
      DurableFiles.rename(draft, file);
    }
  }

  private static void copy(Source source, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      source.copyTo(out);
    }
  }
}
