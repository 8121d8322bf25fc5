package dev.cenotaph.store.api;

import static dev.cenotaph.protocol.config.Role.AUDITOR;
import static dev.cenotaph.protocol.config.Role.OPERATOR;
import static dev.cenotaph.protocol.config.Role.WRITER;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Page;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Exchange;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.NodeAction.Kind;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.actions.ActionAudit;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The HTTP API. A node's token reads only over gRPC, where its certificate is checked too. */
final class StoreRoutes {
  private static final int MAX_OPTIONS_BYTES = 16 << 10;
  private static final String SUBJECT = "/v1/subjects/{subject}";
  private static final String ROW = SUBJECT + "/rows/{key}";

  record Take(@Nullable Long max, @Nullable Double visibilityS, @Nullable Double waitS) {}

  private final Store store;
  private final BoundedReads reads;
  private final Requests requests;
  private final ActionAudit actions;
  private final RowsJson rows;

  StoreRoutes(BoundedReads reads, Requests requests, ActionAudit actions) {
    this.actions = actions;
    this.reads = reads;
    store = reads.store();
    this.requests = requests;
    rows = new RowsJson(requests);
  }

  void addTo(Routes routes) {
    routes.explain(GateClosedException.class, Failure::problem);
    routes.explain(WrongShardException.class, Failure::problem);
    WriteRoutes writes = new WriteRoutes(requests);
    routes.put(ROW, writes::put, WRITER);
    routes.delete(ROW, writes::delete, WRITER);
    routes.get(ROW, this::get, WRITER);
    routes.get(
        SUBJECT + "/rows",
        page(call -> requests.list(call.pathParam("subject"), query(call, "cursor"), limit(call))),
        WRITER);
    routes.get(SUBJECT + "/count", this::count, WRITER, OPERATOR, AUDITOR);
    routes.get("/v1/rows", page(call -> requests.scan(query(call, "cursor"), limit(call))), WRITER);
    routes.get("/v1/search", page(call -> requests.search(query(call, "q"), limit(call))), WRITER);
    routes.get(
        "/v1/jobs/dead",
        page(call -> requests.deadLetters(query(call, "cursor"), limit(call))),
        WRITER);
    routes.post("/v1/jobs/take", this::take, WRITER);
    routes.post("/v1/jobs/{id}/ack", this::ack, WRITER);
    routes.get("/v1/status", call -> Bodies.write(call, store.status()), WRITER, OPERATOR, AUDITOR);
    routes.post(
        "/v1/backup",
        audited(
            Kind.BACKUP,
            call -> AsyncReply.answer(call, store.backup(), backup -> Bodies.write(call, backup))),
        OPERATOR);
    routes.post(
        "/v1/scrub",
        audited(
            Kind.SCRUB,
            call ->
                AsyncReply.answer(
                    call, store.scrub(), all -> Bodies.write(call, new Listing<>(all, null)))),
        OPERATOR);
    routes.post("/v1/accept-loss", audited(Kind.ACCEPT_LOSS, this::acceptLoss), OPERATOR);
  }

  private Handler audited(Kind kind, Handler action) {
    return call -> {
      actions.record(kind, Routes.caller(call).name());
      action.handle(call);
    };
  }

  private Handler page(Function<Context, Store.Query<Page>> query) {
    return call ->
        AsyncReply.answer(
            call,
            reads.page(Exchange.of(call).memory(), query.apply(call)),
            page -> BoundedReads.length(page.rows()),
            page -> rows.write(call, page));
  }

  private void get(Context call) {
    Exchange exchange = Exchange.of(call);
    var row =
        reads.row(
            exchange.memory(), requests.get(call.pathParam("subject"), call.pathParam("key")));
    // The call may end before its turn to send the row comes.
    exchange.whenEnded(() -> row.thenAccept(found -> found.ifPresent(open -> Io.run(open::close))));
    AsyncReply.answer(
        call,
        row,
        found -> found.map(open -> open.row().value().size()).orElse(0L),
        found -> {
          try (OpenRow open = found.orElseThrow(() -> new Problem(404, "There is no such row"))) {
            call.contentType(ContentType.APPLICATION_OCTET_STREAM)
                .header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff")
                .header(WriteRoutes.GENERATION, Long.toString(open.row().generation()));
            call.res().setContentLengthLong(open.row().value().size());
            open.value().transferTo(call.res().getOutputStream());
          }
        });
  }

  private void count(Context call) {
    String subject = call.pathParam("subject");
    AsyncReply.answer(
        call,
        reads.atGate(Exchange.of(call).memory(), () -> requests.count(subject)),
        count -> Bodies.write(call, Map.of("rows", count)));
  }

  private void take(Context call) throws IOException {
    Take take = Bodies.read(call, Take.class);
    long max = requireNonNullElse(take.max(), 1L);
    if (max < 1) {
      throw new IllegalArgumentException("\"max\" must be at least 1");
    }
    Duration visibility = seconds(take.visibilityS(), Requests.DEFAULT_VISIBILITY);
    AsyncReply.answer(
        call,
        reads.take(
            Exchange.of(call).memory(),
            Exchange.of(call).sender(),
            requests.take(max, visibility, seconds(take.waitS(), Duration.ZERO))),
        jobs -> {
          Routes.recheck(call);
          rows.write(call, new Page(jobs, ""));
        });
  }

  private void ack(Context call) {
    long id = number("A job's id", call.pathParam("id"));
    AsyncReply.answer(
        call,
        requests.ack(List.of(id)),
        unknown -> {
          if (!unknown.isEmpty()) {
            throw new Problem(
                404,
                "This shard never handed out a job with this id, so nothing was acknowledged."
                    + " Send the id that take gave, to the shard that gave it");
          }
          Bodies.write(call, Map.of("id", "" + id));
        });
  }

  private void acceptLoss(Context call) throws IOException {
    byte[] body = Bodies.bytes(call, MAX_OPTIONS_BYTES);
    RepairOptions options =
        body.length == 0 ? RepairOptions.NONE : Json.parse(body, RepairOptions.class);
    AsyncReply.answer(
        call,
        store.acceptLoss(options).exceptionally(StoreRoutes::conflictIfRefused),
        report -> {
          ObjectNode answer = Json.MAPPER.valueToTree(store.status());
          Bodies.write(call, answer.putPOJO("repair", report));
        });
  }

  private static RepairReport conflictIfRefused(Throwable failure) {
    Throwable cause = Failure.unwrap(failure);
    throw cause instanceof IllegalStateException
        ? new Problem(409, cause.getMessage())
        : new CompletionException(cause);
  }

  private static Duration seconds(@Nullable Double given, Duration byDefault) {
    return given == null ? byDefault : Duration.ofMillis(Math.round(given * 1000));
  }

  private static String query(Context call, String name) {
    return requireNonNullElse(call.queryParam(name), "");
  }

  private static long limit(Context call) {
    String limit = call.queryParam("limit");
    return limit == null ? 0 : number("The limit", limit);
  }

  private static long number(String what, String text) {
    Long number = Longs.tryParse(text);
    if (number == null) {
      throw new IllegalArgumentException(what + " must be a whole number");
    }
    return number;
  }
}
