package dev.cenotaph.agent;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An agent's HTTP API: its status, and a subject's raw row count. */
final class AgentRoutes {
  private final GatedReads reads;
  private final Supplier<Optional<String>> waiting;
  private final BooleanSupplier serving;

  AgentRoutes(GatedReads reads, Supplier<Optional<String>> waiting, BooleanSupplier serving) {
    this.serving = serving;
    this.waiting = waiting;
    this.reads = reads;
  }

  void addTo(Routes routes) {
    routes.get("/v1/status", context -> answer(context, this::status), Role.OPERATOR, Role.AUDITOR);
    routes.get(
        "/v1/subjects/{subject}/count",
        context ->
            answer(context, () -> Map.of("rows", reads.count(context.pathParam("subject")).join())),
        Role.OPERATOR,
        Role.AUDITOR,
        Role.WRITER);
  }

  private Object status() {
    Optional<String> asStandby = waiting.get();
    if (asStandby.isPresent()) {
      return Map.of("not_serving", asStandby.get());
    }
    Participant.Status status = reads.status();
    ObjectNode body = Json.MAPPER.valueToTree(status);
    if (!serving.getAsBoolean()) {
      body.put(
          "not_serving",
          status.condition() == Condition.SERVING
              ? "It cannot reach the authority, or cannot renew the store's lease"
              : "It is " + status.condition().name().toLowerCase(Locale.ROOT));
    }
    return body;
  }

  private static void answer(Context context, Supplier<Object> body) {
    try {
      Bodies.write(context, body.get());
    } catch (CompletionException | GateClosedException e) {
      throw new Problem(503, String.valueOf(Throwables.getRootCause(e).getMessage()));
    }
  }
}
