package dev.cenotaph.cli.operator;

import dev.cenotaph.cli.DocumentCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = {
      "Print a subject's rows from every store, as JSON Lines.",
      "If a store cannot answer, the export fails rather than leave its rows out."
    },
    footer = {
      "  cenotaph export cus-1042 --dir run",
      "  cenotaph export cus-1042 --html --output your-data.html --dir run",
      "  cenotaph export cus-1042 --output rows.jsonl --dir run"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class ExportCommand extends DocumentCommand {
  @Parameters(paramLabel = "SUBJECT", description = "The subject's id.")
  String subject;

  @Option(
      names = "--without",
      paramLabel = "STORE",
      split = ",",
      description = "Leave out a store, such as one that offers no export.")
  List<String> without = new ArrayList<>();

  @Option(
      names = "--html",
      description = "Give a page for the subject to read, with each row once.")
  boolean html;

  @Override
  protected void run() throws IOException {
    deliver(
        "the rows of " + subject,
        out -> httpApi().export(subject, without, html ? "html" : "jsonl", out));
  }
}
