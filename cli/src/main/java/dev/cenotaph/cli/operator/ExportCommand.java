package dev.cenotaph.cli.operator;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Print a subject's rows from every store, as JSON Lines.",
      "If a store cannot answer, the export fails rather than leave its rows out."
    },
    footer = {
      "  cenotaph export cus-1042 --dir run",
      "  cenotaph export cus-1042 --output rows.jsonl --dir run"
    })
public final class ExportCommand extends SubjectCommand {
  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write to a file, readable by you alone, that appears only when whole.")
  @Nullable Path output;

  @Override
  protected void run() throws IOException {
    if (output == null) {
      // System.out would swallow a full disk or a closed pipe.
      httpApi().export(subject, new FileOutputStream(FileDescriptor.out));
      return;
    }
    Path draft = Files.createTempFile(output.toAbsolutePath().resolveSibling(""), "export", null);
    try (ExitGuard ignored = new ExitGuard(() -> Io.run(() -> Files.deleteIfExists(draft)))) {
      try (OutputStream rows = Files.newOutputStream(draft)) {
        httpApi().export(subject, rows);
      }
      DurableFiles.sync(draft);
      DurableFiles.rename(draft, output);
    }
    print(Map.of("file", output.toString()), "Wrote the rows of " + subject + " to " + output);
  }
}
