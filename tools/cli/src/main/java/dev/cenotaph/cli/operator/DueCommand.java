package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "due",
    description = "Change the due date of a partial erasure or a waiting request.",
    footer =
        "  cenotaph due 41 2027-05-01 --reason 'Extended, and the customer was told' --dir run")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DueCommand extends ClusterCommand {
  @Parameters(index = "0", paramLabel = "ID", description = "The erasure's or request's id.")
  String id;

  @Parameters(
      index = "1",
      paramLabel = "DATE",
      description = "A date (its end, in UTC) or an RFC 3339 time.")
  String date;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why. It is audited for good.")
  String reason;

  @Override
  protected void run() throws IOException {
    JsonNode erasure =
        httpApi()
            .post(
                "/v1/erasures/" + HttpApi.encode(id) + "/due-date",
                Map.of("due_at", parse(date).toString(), "reason", reason));
    print(
        erasure,
        "The request to erase %s is now due at %s."
            .formatted(erasure.path("subject").asText(), erasure.path("due_at").asText()));
  }

  static Instant parse(String text) {
    try {
      return text.contains("T")
          ? OffsetDateTime.parse(text).toInstant()
          : LocalDate.parse(text).atTime(23, 59, 59).toInstant(ZoneOffset.UTC);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "A due date is a date such as 2027-03-01, or a time such as 2027-03-01T09:00:00Z", e);
    }
  }
}
