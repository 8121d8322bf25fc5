package dev.cenotaph.cli.cluster;

import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = "Start one stopped node in the background.",
    footer = {"  cenotaph start ledger-0 --dir run", "  cenotaph start ledger-0 --wait --dir run"})
public final class StartCommand extends NodeCommand {
  private record Result(String node, long pid, boolean started) {}

  @Option(names = "--wait", description = "Return once it serves, not once its process exists.")
  boolean waitUntilReady;

  @Override
  protected void run() throws IOException {
    LocalCluster cluster = localCluster();
    LocalNode process = cluster.node(node);
    boolean started = process.start();
    if (waitUntilReady) {
      cluster.awaitReady(node);
    }
    OptionalLong pid = process.pid();
    if (pid.isEmpty()) {
      throw new IOException(node + " stopped at once: " + process.lastWords());
    }
    print(
        new Result(node, pid.getAsLong(), started),
        (started ? "Started %s as process %d." : "%s is already running as process %d.")
            .formatted(node, pid.getAsLong()));
  }
}
