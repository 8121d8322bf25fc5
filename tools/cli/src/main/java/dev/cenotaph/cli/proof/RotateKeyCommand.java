package dev.cenotaph.cli.proof;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "rotate-key",
    description = "Sign with a new key from now on. What older keys signed still verifies.",
    footer = "  cenotaph rotate-key --dir run")
public final class RotateKeyCommand extends ClusterCommand {
  @Override
  protected void run() throws IOException {
    String id = new ProofCalls(httpApi()).rotateKey();
    print(
        Map.of("key_id", id),
        "The new key is " + id + ".\nGive auditors the new \"cenotaph public-key\".");
  }
}
