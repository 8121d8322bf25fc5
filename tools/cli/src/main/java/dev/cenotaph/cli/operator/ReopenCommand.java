package dev.cenotaph.cli.operator;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.Generations;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "reopen",
    description = {
      "Let an erased subject be written to again, under a new generation.",
      "Its erasure must be complete. Nothing that was erased comes back."
    },
    footer = "  cenotaph reopen cus-1042 --dir run")
public final class ReopenCommand extends SubjectCommand {
  private record Result(String subject, long generation, boolean erased) {}

  @Option(
      names = "--expected-generation",
      paramLabel = "N",
      description =
          "The generation of the erasure to end, which \"status\" shows. Default: 2, a subject's first erasure.")
  long expectedGeneration = Generations.FIRST_TOMBSTONE;

  @Option(
      names = "--repeats-lost",
      description =
          "While the stores are closed after a total loss: the subject was reopened before, so its erasure need not be complete now.")
  boolean repeatsLost;

  @Override
  protected void run() throws IOException {
    long generation =
        repeatsLost ? httpApi().repeatLostReopening(subject, expectedGeneration) : reopen();
    print(
        new Result(subject, generation, false),
        subject + " is live again, at generation " + generation + ".");
  }

  private long reopen() {
    try (CenotaphClient client = client()) {
      return client.authority().reopen(subject, expectedGeneration).join().getGeneration();
    }
  }
}
