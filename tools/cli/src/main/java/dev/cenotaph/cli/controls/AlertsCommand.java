package dev.cenotaph.cli.controls;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "alerts",
    description = "List the stores' faults, and the erasures that keep failing on some store.",
    footer = "  cenotaph alerts --dir run")
public final class AlertsCommand extends ListCommand {
  @Override
  protected void run() throws IOException {
    list(
        "/v1/alerts",
        Long.MAX_VALUE,
        "erasure_id",
        "subject",
        "node",
        "attempts",
        "retry_at",
        "last_error");
  }
}
