package dev.cenotaph.cli.controls;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hold",
    description = "Place, list and lift legal holds, which keep a subject from being erased.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExamples:", "  cenotaph hold list --dir run", "  cenotaph hold lift 3 --dir run"},
    subcommands = {
      HoldCommands.Place.class,
      HoldCommands.Show.class,
      HoldCommands.Lift.class,
      HoldCommands.Confirm.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class HoldCommands {
  @Command(
      name = "place",
      description =
          "Keep a subject's data. Of an erased subject, it saves only the kept rows that have a date.",
      footer =
          "  cenotaph hold place cus-1042 --reason 'Case 27-114' --expires 2030-01-01T00:00:00Z --dir run")
  static final class Place extends ClusterCommand {
    private record Request(
        String subject, String reason, @Nullable String expiresAt, boolean literalIds) {}

    @Parameters(paramLabel = "SUBJECT", description = "The subject's id.")
    String subject;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Why. It is audited for good.")
    String reason;

    @Option(names = "--expires", paramLabel = "TIME", description = "RFC 3339. Default: never.")
    @Nullable String expires;

    @Option(
        names = "--literal-ids",
        description =
            "Hold an id that looks like an e-mail address even if no store has a row of it.")
    boolean literalIds;

    @Override
    protected void run() throws IOException {
      JsonNode hold = place();
      print(
          hold,
          "Hold %s keeps %s until %s."
              .formatted(
                  hold.path("id").asText(),
                  subject,
                  hold.path("expires_at").asText("it is lifted")));
      hold.path("cautions").forEach(caution -> remarks().println("Warning: " + caution.asText()));
      if (!hold.path("warnings").isEmpty()) {
        remarks()
            .printf(
                "Warning: no store that answered has a row of %s. If the id is mistyped, the"
                    + " person is NOT protected.%n",
                subject);
      }
    }

    private JsonNode place() throws IOException {
      try {
        return httpApi().post("/v1/holds", new Request(subject, reason, expires, literalIds));
      } catch (Failure e) {
        if (e.kind() != Failure.Kind.UNAVAILABLE) {
          throw e;
        }
        throw new Failure(
            e.kind(),
            e.getMessage()
                + " Asking again can place a second hold. \"cenotaph hold list\" shows both.");
      }
    }
  }

  @Command(
      name = "list",
      description = "List the holds in force, newest first.",
      footer = "  cenotaph hold list --all --dir run")
  static final class Show extends ListCommand {
    @Option(names = "--subject", paramLabel = "ID", description = "Only this subject's.")
    @Nullable String subject;

    @Option(names = "--all", description = "Include those that have ended.")
    boolean all;

    @Option(
        names = "--unchecked",
        description =
            "Answer even if the authority's disks may be old. The list can then lack holds.")
    boolean unchecked;

    @Override
    protected void run() throws IOException {
      list(
          "/v1/holds"
              + query(
                  "subject",
                  subject,
                  "state",
                  all ? "all" : null,
                  "unchecked",
                  unchecked ? "true" : null),
          Long.MAX_VALUE,
          "id",
          "subject",
          "state",
          "placed_by",
          "expires_at",
          "reason");
    }
  }

  @Command(
      name = "confirm",
      description = {
        "After a recovery of the authority, say that the holds are right. Nobody is erased until then.",
        "First place again each hold, and cancel again each waiting request, that the recovery lost. Check the brakes too, with \"policy show\". This is audited.",
        "After a total loss, it also says that the lost erasures and reopenings have been repeated, and lets the stores serve.",
        "It also starts a new deployed cluster."
      },
      footer = "  cenotaph hold confirm --dir run")
  static final class Confirm extends ClusterCommand {
    @Option(
        names = "--holds-only",
        description =
            "After a total loss, keep the stores closed while you repeat the lost erasures and reopenings.")
    boolean holdsOnly;

    @Option(
        names = "--despite-waiting",
        description =
            "After --holds-only, open the stores though requests wait, since none repeats a lost erasure.")
    boolean despiteWaiting;

    @Option(
        names = "--without",
        split = ",",
        paramLabel = "NODE",
        description =
            "Stand in for these missing witnesses: each store node that cannot vouch for a restarted authority, each that has left and can never run again, and any lost \"archive\". If the authority's disks were put back, erased subjects can then be served.")
    List<String> without = new ArrayList<>();

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException {
      if (!consent.given()) {
        boolean opens = !holdsOnly && httpApi().get("/v1/holds/counts").hasNonNull("stores_closed");
        confirm(
            "Does \"cenotaph hold list --unchecked\" show every hold that should be in force, and "
                + (opens
                    ? "have you repeated every erasure and reopening that the recovery lacked (--holds-only lets you)? The stores will serve everyone else."
                    : "was the authority recovered after any disks were put back?"));
      }
      String query = "?holds_only=%s&despite_waiting=%s".formatted(holdsOnly, despiteWaiting);
      if (!without.isEmpty()) {
        query += "&without=" + HttpApi.encode(String.join(",", without));
      }
      JsonNode confirmed = httpApi().post("/v1/holds/confirm" + query, Map.of());
      print(
          confirmed,
          "Confirmed. Holds in force: %s. Erasures are accepted.%s"
              .formatted(
                  confirmed.path("holds").asText(),
                  confirmed.hasNonNull("stores_closed")
                      ? " " + confirmed.get("stores_closed").asText() + "."
                      : ""));
    }
  }

  @Command(
      name = "lift",
      description =
          "End a hold. If it is the subject's last, a waiting erasure starts as soon as the brakes let it, and kept rows that are past their date are deleted.",
      footer = "  cenotaph hold lift 3 --dir run")
  static final class Lift extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The hold's id.")
    long id;

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException {
      HttpApi api = httpApi();
      JsonNode hold = api.get("/v1/holds/" + id);
      String subject = hold.path("subject").asText();
      if (!consent.given()) {
        confirm(
            "Lift the hold on %s (%s), which %s placed? %s"
                .formatted(
                    subject,
                    hold.path("reason").asText(),
                    hold.path("placed_by").asText(),
                    hold.at("/if_lifted/detail")
                        .asText("Any request that waits only for this hold then goes on.")));
        JsonNode now = api.get("/v1/holds/" + id).path("if_lifted");
        if (!now.isMissingNode() && !now.equals(hold.path("if_lifted"))) {
          throw new Failure(
              Failure.Kind.REFUSED,
              "The hold is NOT lifted, because that would now have another effect. "
                  + now.path("detail").asText());
        }
      }
      hold = api.post("/v1/holds/" + id + "/lift", Map.of());
      String started =
          hold.hasNonNull("started_erasure_id")
              ? " Erasure " + hold.path("started_erasure_id").asText() + " has started."
              : "";
      print(
          hold,
          String.format(
              Locale.ROOT,
              "Hold %d on %s is %s.%s",
              id,
              subject,
              hold.path("state").asText(),
              started));
    }
  }
}
