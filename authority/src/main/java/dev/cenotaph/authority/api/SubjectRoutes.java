package dev.cenotaph.authority.api;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectState;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Looks up and reopens a subject, and previews what erasing it would remove. */
final class SubjectRoutes {
  private static final long COUNT_TIMEOUT_S = 5;

  private final Authority authority;
  private final RegisteredStores stores;

  record SubjectView(String subject, long generation, boolean erased) {
    static SubjectView of(SubjectState state) {
      return new SubjectView(state.getSubject(), state.getGeneration(), state.getErased());
    }
  }

  record ReopenRequest(@Nullable Long expectedGeneration) {}

  record Preview(String subject, long generation, boolean erased, Map<String, Count> stores) {}

  /** A store's rows, or why it could not count them. */
  record Count(@Nullable Long rows, @Nullable String error) {}

  SubjectRoutes(Authority authority, RegisteredStores stores) {
    this.authority = authority;
    this.stores = stores;
  }

  void addTo(Routes routes) {
    routes.get("/v1/subjects/{subject}", this::show, Role.OPERATOR, Role.AUDITOR, Role.WRITER);
    routes.post("/v1/subjects/{subject}/reopen", this::reopen, Role.OPERATOR);
    routes.get("/v1/subjects/{subject}/preview", this::preview, Calls.READERS);
  }

  private void show(Context context) {
    Bodies.write(context, SubjectView.of(Calls.await(authority.subject(Calls.subject(context)))));
  }

  private void reopen(Context context) throws IOException {
    byte[] body = Bodies.bytes(context, Bodies.JSON_BYTES);
    Long expected =
        body.length == 0 ? null : Json.parse(body, ReopenRequest.class).expectedGeneration();
    SubjectChange change = Calls.change(Calls.subject(context), expected);
    SubjectState now = Calls.await(authority.reopen(change, Routes.caller(context).name()));
    Bodies.write(context, SubjectView.of(now));
  }

  private void preview(Context context) {
    String subject = Calls.subject(context);
    Map<String, CompletableFuture<Count>> asked = new LinkedHashMap<>();
    for (String store : stores.names()) {
      asked.put(
          store,
          stores
              .ask(store, client -> client.count(subject))
              .thenApply(rows -> new Count(rows, null))
              .exceptionally(failure -> new Count(null, RegisteredStores.explain(failure)))
              .completeOnTimeout(
                  new Count(null, "No answer in time"), COUNT_TIMEOUT_S, TimeUnit.SECONDS));
    }
    SubjectState state = Calls.await(authority.subject(subject));
    Map<String, Count> counts = new LinkedHashMap<>();
    asked.forEach((store, count) -> counts.put(store, count.join()));
    Bodies.write(context, new Preview(subject, state.getGeneration(), state.getErased(), counts));
  }
}
