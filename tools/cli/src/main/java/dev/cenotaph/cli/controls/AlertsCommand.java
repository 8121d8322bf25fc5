package dev.cenotaph.cli.controls;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "alerts",
    description =
        "List what is wrong: nodes and shards that do not serve, faults of stores, and erasures that keep failing.",
    footer = "  cenotaph alerts --dir run")
public final class AlertsCommand extends ListCommand {
  @Override
  protected void run() throws IOException {
    list(
        "/v1/alerts",
        Long.MAX_VALUE,
        "type",
        "erasure_id",
        "subject",
        "node",
        "attempts",
        "retry_at",
        "last_error");
  }
}
