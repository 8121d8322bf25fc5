package dev.cenotaph.cli.proof;

import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "audit-export",
    description = "Export the audit trail with its signed checkpoints, for \"cenotaph verify\".",
    footer = {
      "  cenotaph audit-export -o audit.jsonl --dir run",
      "  cenotaph audit-export --after 1207 -o newer.jsonl --dir run"
    })
public final class AuditExportCommand extends DocumentCommand {
  @Option(
      names = "--after",
      paramLabel = "CHECKPOINT",
      description = "Start where an earlier export ended. The default is the very beginning.")
  long after;

  @Override
  protected void run() throws IOException {
    deliver("the audit trail", out -> new ProofCalls(httpApi()).exportAudit(after, out));
  }
}
