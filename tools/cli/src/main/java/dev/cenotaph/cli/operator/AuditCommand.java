package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.ProofCalls;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "audit",
    description = "Search the audit trail: erasures, refused writes and operators' actions.",
    footer = {
      "  cenotaph audit cus-1042 --dir run",
      "  cenotaph audit --store ledger --type write_refused --since 2027-01-05T09:00:00Z --dir run"
    })
public final class AuditCommand extends ClusterCommand {
  private static final Set<String> NOT_DETAILS = Set.of("at", "type", "log", "position");
  private static final Pattern PLAIN_WORD = Pattern.compile("\\p{Graph}+");

  @Parameters(paramLabel = "SUBJECT", arity = "0..1", description = "Only this subject's events.")
  @Nullable String subject;

  @Option(names = "--store", paramLabel = "NAME", description = "Only this store's events.")
  @Nullable String store;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only events of this type.")
  @Nullable String type;

  @Option(names = "--since", paramLabel = "TIME", description = "From this RFC 3339 time on.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Before this RFC 3339 time.")
  @Nullable String until;

  @Override
  protected void run() throws IOException {
    Map<String, String> filters = new LinkedHashMap<>();
    narrow(filters, "subject", subject);
    narrow(filters, "store", store);
    narrow(filters, "type", type);
    narrow(filters, "since", since);
    narrow(filters, "until", until);
    LongAdder events = new LongAdder();
    new ProofCalls(httpApi())
        .search(
            filters,
            event -> {
              events.increment();
              print(event, json ? "" : describe(event));
            });
    if (events.sum() == 0) {
      remarks()
          .println(
              "The audit log has no event for "
                  + Objects.requireNonNullElse(subject, "this search")
                  + ".");
    }
  }

  private static void narrow(Map<String, String> filters, String name, @Nullable String value) {
    if (value != null) {
      filters.put(name, value);
    }
  }

  private static String describe(JsonNode event) {
    String details =
        event
            .propertyStream()
            .filter(field -> !NOT_DETAILS.contains(field.getKey()) && !field.getValue().isNull())
            .map(field -> field.getKey() + "=" + word(field.getValue()))
            .collect(Collectors.joining(" "));
    return "%s  %-18s %s"
        .formatted(event.path("at").asText("(time unknown)"), event.path("type").asText(), details);
  }

  /** Free text is quoted as JSON, so that it cannot pass for another member or another line. */
  private static String word(JsonNode value) {
    return PLAIN_WORD.matcher(value.asText()).matches() ? value.asText() : value.toString();
  }
}
