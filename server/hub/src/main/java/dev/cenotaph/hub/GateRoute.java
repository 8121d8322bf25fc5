package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Exchange;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Judges any hosted store's writes and reads, behind a barrier that left after they arrived. */
record GateRoute(Tenants tenants, Gate gate, FenceLog fences) {
  private static final int LONGEST_ID = 64;

  record Write(@Nullable String subject, @Nullable Long generation, @Nullable String id) {}

  record Request(@Nullable List<@Nullable Write> writes, @Nullable List<@Nullable String> reads) {}

  record Reading(long generation, boolean erased, boolean undated) {}

  /** Only a store that works in the background has the last two. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Answer(
      List<GateCall.Verdict> writes,
      List<Reading> reads,
      @Nullable Long stamp,
      @Nullable String closed) {}

  void addTo(Routes routes) {
    routes.explain(
        GateClosedException.class,
        e ->
            new Problem(e.kind() == GateClosedException.Kind.OVERLOADED ? 429 : 503, e.getMessage())
                .with("reason", Ascii.toLowerCase(e.kind().name())));
    routes.post("/v1/stores/{store}/gate", this::judge, Role.WRITER);
  }

  private void judge(Context context) throws IOException {
    Request request = Bodies.read(context, Request.class);
    boolean unanswered = "true".equals(context.queryParam("unanswered"));
    UndatedRows.Writer writer =
        unanswered ? UndatedRows.Writer.HAS_REFUSED : writer(context.queryParam("undated"));
    List<GateCall.Asked> writes = new ArrayList<>();
    for (Write write : requireNonNullElse(request.writes, List.<@Nullable Write>of())) {
      checkArgument(write != null, "\"writes\" holds a null");
      String id = requireNonNullElse(write.id, "");
      checkArgument(
          id.length() <= (unanswered ? LONGEST_ID : 0),
          "\"id\" has at most %s characters, and is only for ?unanswered=true",
          LONGEST_ID);
      writes.add(
          new GateCall.Asked(
              writes.size(), subject(write.subject), generation(write.generation), writer, id));
    }
    List<String> reads =
        requireNonNullElse(request.reads, List.<@Nullable String>of()).stream()
            .map(GateRoute::subject)
            .toList();
    checkArgument(
        writes.size() + reads.size() <= Limits.SUBJECTS_PER_CALL,
        "A call takes at most %s writes and reads",
        Limits.SUBJECTS_PER_CALL);
    answer(context, tenant -> judge(tenant, writes, reads));
  }

  /** The stamp is taken first, since it must not be later than the fences that judge the writes. */
  private CompletableFuture<Answer> judge(
      Tenant tenant, List<GateCall.Asked> writes, List<String> reads) {
    Long stamp = tenant.background().map(store -> store.host().stamps().stampMs()).orElse(null);
    String closed =
        tenant
            .background()
            .map(store -> store.closed().orElse(FencePoint.START).toString())
            .orElse(null);
    return tenant
        .judge(writes)
        .thenCombine(
            read(tenant, reads),
            (verdicts, readings) -> new Answer(verdicts, readings, stamp, closed));
  }

  /** Answers an app's call for the store that its path names. */
  void answer(Context context, Function<Tenant, CompletableFuture<?>> work) {
    String store = context.pathParam("store");
    if (!Routes.caller(context).mayUse(store)) {
      throw new Problem(
          403, "This token is limited to the stores " + Routes.caller(context).stores());
    }
    context.future(
        () ->
            tenants
                .find(store)
                .thenApply(
                    tenant ->
                        tenant.orElseThrow(
                            () -> new Problem(404, "The hubs serve no store with this name")))
                .thenCompose(tenant -> work.apply(tenant).thenApply(Object.class::cast))
                .whenCompleteAsync(
                    (answer, failure) -> {
                      if (failure == null) {
                        // The barrier has brought every revocation that preceded the call.
                        Routes.recheck(context);
                        Bodies.write(context, answer);
                      }
                    },
                    Exchange.of(context).threads()));
  }

  static long generation(@Nullable Long given) {
    long generation = requireNonNullElse(given, Generations.MISSING);
    checkArgument(generation >= 0, "A generation cannot be negative");
    return generation;
  }

  static String subject(@Nullable String text) {
    checkArgument(text != null, "A subject is missing");
    return Ids.subject(text);
  }

  CompletableFuture<List<Reading>> read(Tenant tenant, List<String> subjects) {
    if (subjects.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return gate.read(
        filter ->
            CompletableFuture.completedFuture(
                subjects.stream().map(subject -> reading(tenant, subject)).toList()));
  }

  private Reading reading(Tenant tenant, String subject) {
    long generation = fences.generation(subject);
    return new Reading(
        generation, Generations.isTombstone(generation), tenant.undated().failReads(subject));
  }

  private static UndatedRows.Writer writer(@Nullable String undated) {
    return switch (requireNonNullElse(undated, "")) {
      case "" -> UndatedRows.Writer.DELETES;
      case "spared" -> UndatedRows.Writer.SPARES;
      case "found" -> UndatedRows.Writer.HAS_REFUSED;
      default -> throw new IllegalArgumentException("\"undated\" must be spared or found");
    };
  }
}
