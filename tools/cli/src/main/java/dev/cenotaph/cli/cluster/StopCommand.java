package dev.cenotaph.cli.cluster;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "stop",
    description = "Stop one node.",
    footer = "  cenotaph stop ledger-0 --dir run")
public final class StopCommand extends NodeCommand {
  @Override
  protected void run() throws IOException {
    localCluster().stop(node);
    print(Map.of("node", node), node + " is stopped.");
  }
}
