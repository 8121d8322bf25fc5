package dev.cenotaph.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "report",
    description = {
      "Fetch a signed account of the requests that were received in a month, for \"cenotaph verify\".",
      "It says how many were answered in time, are late or held, keep rows, or have lapsed."
    },
    footer = {
      "  cenotaph report --month 2027-01 -o report.json --dir run",
      "  cenotaph report --month 2027-01 --csv -o report.csv --dir run"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReportCommand extends DocumentCommand {
  @Option(names = "--month", required = true, paramLabel = "YYYY-MM", description = "In UTC.")
  String month;

  @Option(names = "--csv", description = "A row for each request, and then the signed totals.")
  boolean csv;

  @Override
  protected void run() throws IOException {
    checkArgument(month.matches("[0-9]{4}-(0[1-9]|1[0-2])"), "--month is written like 2027-01");
    ProofCalls calls = new ProofCalls(httpApi());
    String what = "the report for " + month;
    if (csv) {
      deliver(what, out -> calls.reportAsCsv(month, out));
    } else {
      byte[] document = calls.report(month);
      deliver(what, document, () -> Json.MAPPER.readTree(document));
    }
  }
}
