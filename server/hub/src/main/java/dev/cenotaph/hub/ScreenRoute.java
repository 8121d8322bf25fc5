package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The gate for a stream of records, nearly all of whose subjects have no fence. It names only the
 * others, and makes no object for the rest. A caller takes each record whose generation differs to
 * the gate itself, which audits the refusal.
 */
record ScreenRoute(GateRoute gate) {
  /** The ids have a space between them. */
  record Request(@Nullable String subjects) {}

  record Fenced(int index, long generation) {}

  record Answer(int subjects, List<Fenced> fenced, long stamp, String closed) {}

  void addTo(Routes routes) {
    routes.post("/v1/stores/{store}/screen", this::screen, Role.WRITER);
  }

  private void screen(Context context) throws IOException {
    String subjects = Bodies.read(context, Request.class).subjects;
    checkArgument(subjects != null, "\"subjects\" is missing");
    gate.answer(context, tenant -> screen(tenant, subjects.getBytes(UTF_8)));
  }

  private CompletableFuture<Answer> screen(Tenant tenant, byte[] subjects) {
    // A service's writes have more rules than their generation.
    Background store =
        tenant
            .background()
            .orElseThrow(() -> new IllegalArgumentException("This call is for a Kafka store"));
    long stamp = store.host().stamps().stampMs();
    String closed = store.closed().orElse(FencePoint.START).toString();
    return store
        .gate()
        .read(CompletableFuture::completedFuture)
        .thenApplyAsync(
            passed -> look(subjects, store.host().fences(), stamp, closed), store.threads());
  }

  private static Answer look(byte[] ids, FenceLog fences, long stamp, String closed) {
    List<Fenced> fenced = new ArrayList<>();
    int count = 0;
    int from = 0;
    for (int end = 0; end <= ids.length; end++) {
      if (end == ids.length || ids[end] == ' ') {
        checkArgument(Ids.isValid(ids, from, end - from), "Subject %s is no valid id", count);
        checkArgument(
            count < Limits.SUBJECTS_PER_CALL,
            "A call takes at most %s subjects",
            Limits.SUBJECTS_PER_CALL);
        long generation = fences.generation(ids, from, end - from);
        if (generation != Generations.FIRST) {
          fenced.add(new Fenced(count, generation));
        }
        count++;
        from = end + 1;
      }
    }
    return new Answer(count, fenced, stamp, closed);
  }
}
