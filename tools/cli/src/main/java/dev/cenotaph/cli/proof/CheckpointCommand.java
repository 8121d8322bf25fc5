package dev.cenotaph.cli.proof;

import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "checkpoint",
    description = "Fetch a signed checkpoint of the whole audit trail, to keep somewhere else.",
    footer = "  cenotaph checkpoint -o checkpoint.json --dir run")
public final class CheckpointCommand extends DocumentCommand {
  @Override
  protected void run() throws IOException {
    byte[] checkpoint = new ProofCalls(httpApi()).checkpoint();
    deliver("the checkpoint", out -> out.write(checkpoint));
  }
}
