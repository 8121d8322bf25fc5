package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * Java cannot replace its own process. So this prepares the node, and hands {@code bin/cenotaph}
 * the working folder and the command, one word a line, and that script becomes the node.
 */
@Command(
    name = "run",
    description = {
      "Run one node in the foreground, as a container does. It logs JSON Lines to standard output.",
      "Under a memory limit, its heap is sized for that limit. SIGTERM stops it cleanly."
    },
    footer = "  cenotaph run ledger-0 --dir /var/lib/cenotaph")
public final class RunCommand extends NodeCommand {
  private static final Path TO_THE_SCRIPT = Path.of("/dev/fd/3");

  @Override
  protected void run() throws IOException {
    Long script = Long.getLong("cenotaph.script.pid");
    checkArgument(script != null, "\"run\" works only through bin/cenotaph");
    LocalNode process = localCluster().node(node);
    List<String> lines = new ArrayList<>(List.of(process.folder().path().toString()));
    lines.addAll(process.foregroundCommand(script));
    Files.write(TO_THE_SCRIPT, lines);
  }
}
