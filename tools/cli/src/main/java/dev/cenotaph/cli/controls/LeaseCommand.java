package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "lease",
    description = {
      "Let a store go on serving for some seconds while the authority is out.",
      "The store then relies on its clocks, and certificates say so. If one of its nodes dies,"
          + " erasures wait once for that node's lease to end."
    },
    footer = {
      "  cenotaph store lease ledger 10 --dir run",
      "  cenotaph store lease ledger none --dir run"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class LeaseCommand extends StoreCommands.OneStore {
  private record Request(@Nullable Integer seconds) {}

  @Parameters(index = "1", paramLabel = "SECONDS", description = "1 to 60, or none.")
  String length;

  @Override
  protected void run() throws IOException {
    Integer seconds = Ints.tryParse(length);
    checkArgument(
        seconds != null || length.equals("none"), "The lease is a number of seconds, or none");
    print(
        post("lease", new Request(seconds)),
        store
            + (seconds == null
                ? " has no lease, and stops while the authority is out."
                : " rides out " + seconds + " s without the authority."));
  }
}
