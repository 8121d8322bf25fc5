package dev.cenotaph.cli.controls;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "nodes",
    description = "List every node, whether it serves, and when the authority last heard from it.",
    footer = "  cenotaph nodes --dir run")
public final class NodesCommand extends ListCommand {
  @Override
  protected void run() throws IOException {
    list("/v1/nodes", Long.MAX_VALUE, "name", "store", "state", "last_heard_at");
  }
}
