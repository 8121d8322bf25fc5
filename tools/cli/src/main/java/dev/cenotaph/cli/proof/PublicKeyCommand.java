package dev.cenotaph.cli.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.NotProvenException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "public-key",
    description = "Fetch the public key as PEM, followed by any that it replaced.",
    footer = "  cenotaph public-key -o public-key.pem --dir run")
public final class PublicKeyCommand extends DocumentCommand {
  @Option(
      names = "--for",
      paramLabel = "FILE",
      description = "List only this document with the key that issued it, in case not all fit.")
  @Nullable Path document;

  @Override
  protected void run() throws IOException {
    String pem = fetch(new ProofCalls(httpApi()));
    deliver("the public key", pem.getBytes(UTF_8), () -> Map.of("pem", pem));
  }

  private String fetch(ProofCalls calls) throws IOException {
    if (document == null) {
      return calls.publicKey();
    }
    try (InputStream in = VerifyCommand.open(document)) {
      return calls.publicKeyFor(ExportCheck.digestOf(in));
    } catch (NotProvenException e) {
      throw new IllegalArgumentException(document + " is no export: " + e.getMessage(), e);
    }
  }
}
