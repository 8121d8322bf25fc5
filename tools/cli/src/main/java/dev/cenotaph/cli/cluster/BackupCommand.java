package dev.cenotaph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "backup",
    description = "Back up a running store node, or the authority through one of its nodes.",
    footer = {"  cenotaph backup ledger-0 --dir run", "  cenotaph backup authority-0 --dir run"})
public final class BackupCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    JsonNode backup = httpApi().backup(node);
    print(
        backup, "Backed up " + node + " to " + String.join(", ", backup.findValuesAsText("path")));
  }
}
