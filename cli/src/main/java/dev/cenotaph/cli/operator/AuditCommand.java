package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(
    name = "audit",
    description = "List a subject's erasures, reopenings and refused writes.",
    footer = {"  cenotaph audit cus-1042 --dir run", "  cenotaph audit cus-1042 --json --dir run"})
public final class AuditCommand extends SubjectCommand {
  private static final Set<String> NOT_DETAILS = Set.of("at", "type", "subject");

  @Override
  protected void run() throws IOException {
    LongAdder events = new LongAdder();
    httpApi()
        .audit(
            subject,
            event -> {
              events.increment();
              print(event, describe(event));
            });
    if (events.sum() == 0) {
      remarks().println("The audit log has no event for " + subject + ".");
    }
  }

  private static String describe(JsonNode event) {
    String details =
        event
            .propertyStream()
            .filter(field -> !NOT_DETAILS.contains(field.getKey()) && !field.getValue().isNull())
            .map(field -> field.getKey() + "=" + field.getValue().asText())
            .collect(Collectors.joining(" "));
    return "%s  %-18s %s"
        .formatted(event.path("at").asText(), event.path("type").asText(), details);
  }
}
