package dev.cenotaph.cli.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "public-key",
    description = "Fetch the public key as PEM, followed by any that it replaced.",
    footer = "  cenotaph public-key -o public-key.pem --dir run")
public final class PublicKeyCommand extends DocumentCommand {
  @Override
  protected void run() throws IOException {
    String pem = new ProofCalls(httpApi()).publicKey();
    deliver("the public key", out -> out.write(pem.getBytes(UTF_8)));
  }
}
