package dev.cenotaph.cli.cluster;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "down",
    description = "Stop every node of a cluster. Its data stays.",
    footer = "  cenotaph down --dir run")
public final class DownCommand extends ClusterCommand {
  @Override
  protected void run() throws IOException {
    LocalCluster cluster = localCluster();
    long running = cluster.nodes().stream().filter(LocalNode::isRunning).count();
    cluster.down();
    print(Map.of("stopped", running), "Stopped " + running + " nodes.");
  }
}
