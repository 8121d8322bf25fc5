package dev.cenotaph.cli.operator;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.SubjectState;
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

  @Override
  protected void run() {
    try (CenotaphClient client = client()) {
      SubjectState state = client.authority().reopen(subject, expectedGeneration).join();
      print(
          new Result(subject, state.getGeneration(), state.getErased()),
          subject + " is live again, at generation " + state.getGeneration() + ".");
    }
  }
}
