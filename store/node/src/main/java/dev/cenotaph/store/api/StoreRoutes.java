package dev.cenotaph.store.api;

import static dev.cenotaph.protocol.config.Role.AUDITOR;
import static dev.cenotaph.protocol.config.Role.OPERATOR;
import static dev.cenotaph.protocol.config.Role.WRITER;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Page;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Download;
import dev.cenotaph.http.Exchange;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.MisdirectedException;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The HTTP API. A node's token reads only over gRPC, where its certificate is checked too. */
final class StoreRoutes {
  private static final String SUBJECT = "/v1/subjects/{subject}";
  private static final String ROW = SUBJECT + "/rows/{key}";

  record Take(@Nullable Long max, @Nullable Double visibilityS, @Nullable Double waitS) {}

  private final BoundedReads reads;
  private final Requests requests;
  private final OtherHalves halves;
  private final LedQueues led;
  private final RowsJson rows;

  StoreRoutes(BoundedReads reads, Requests requests, OtherHalves halves) {
    this.halves = halves;
    this.reads = reads;
    led = new LedQueues(requests.router());
    this.requests = requests;
    rows = new RowsJson(requests);
  }

  void addTo(Routes routes) {
    routes.explain(GateClosedException.class, Failure::problem);
    routes.explain(MisdirectedException.class, Failure::problem);
    routes.explain(
        Acker.RevokedException.class,
        revoked -> new Problem(401, String.valueOf(revoked.getMessage())));
    WriteRoutes writes = new WriteRoutes(requests);
    routes.put(ROW, writes::put, WRITER);
    routes.delete(ROW, writes::delete, WRITER);
    routes.post(HttpServer.WRITES_PATH, new BatchRoute(requests)::write, WRITER);
    routes.get(ROW, this::get, WRITER);
    routes.get(
        SUBJECT + "/rows",
        page(call -> requests.list(call.pathParam("subject"), query(call, "cursor"), limit(call))),
        WRITER);
    routes.get(SUBJECT + "/count", this::count, WRITER, OPERATOR, AUDITOR);
    routes.get(
        "/v1/rows",
        page(call -> requests.scan(named(call), query(call, "cursor"), limit(call))),
        WRITER);
    routes.get(
        "/v1/search",
        page(
            call ->
                requests.search(named(call), query(call, "q"), query(call, "cursor"), limit(call))),
        WRITER);
    routes.get(
        "/v1/jobs/dead",
        page(call -> requests.deadLetters(named(call), query(call, "cursor"), limit(call))),
        WRITER);
    routes.post("/v1/jobs/take", this::take, WRITER);
    routes.post("/v1/jobs/{id}/ack", this::ack, WRITER);
  }

  private Handler page(Function<Context, BoundedReads.Read<Page>> query) {
    return call ->
        AsyncReply.answer(
            call,
            reads.page(Caller.of(call), query.apply(call)),
            page -> BoundedReads.length(page.rows()),
            page -> {
              Routes.recheck(call);
              rows.write(call, page);
            });
  }

  private void get(Context call) {
    Exchange exchange = Exchange.of(call);
    var row =
        reads.row(Caller.of(call), requests.get(call.pathParam("subject"), call.pathParam("key")));
    // The call may end before its turn to send the row comes.
    exchange.whenEnded(() -> row.thenAccept(found -> found.ifPresent(open -> Io.run(open::close))));
    AsyncReply.answer(
        call,
        row,
        found -> found.map(open -> open.row().value().size()).orElse(0L),
        found -> {
          Routes.recheck(call);
          try (OpenRow open = found.orElseThrow(() -> new Problem(404, "There is no such row"))) {
            call.contentType(ContentType.APPLICATION_OCTET_STREAM)
                .header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff")
                .header(WriteRoutes.GENERATION, Long.toString(open.row().generation()));
            call.res().setContentLengthLong(open.row().value().size());
            open.value().transferTo(Download.to(call));
          }
        });
  }

  private void count(Context call) {
    String subject = call.pathParam("subject");
    Caller caller = Caller.of(call);
    AsyncReply.answer(
        call,
        reads.atGate(caller.memory(), () -> requests.count(subject, false, caller)),
        count -> {
          Routes.recheck(call);
          Bodies.write(call, Map.of("rows", count));
        });
  }

  private void take(Context call) throws IOException {
    Take take = Bodies.read(call, Take.class);
    long max = requireNonNullElse(take.max(), 1L);
    if (max < 1) {
      throw new IllegalArgumentException("\"max\" must be at least 1");
    }
    Duration visibility = seconds(take.visibilityS(), Requests.DEFAULT_VISIBILITY);
    BoundedReads.Jobs queue = onLedShards(call) ? led::take : requests.queue(named(call))::take;
    Exchange exchange = Exchange.of(call);
    // A job that went to a closed connection would be hidden, and count as delivered.
    BoundedReads.Jobs from =
        (most, hidden, wait, hasRoom) ->
            queue.take(most, hidden, wait, () -> !exchange.callerLeft() && hasRoom.getAsBoolean());
    AsyncReply.answer(
        call,
        reads.take(
            exchange.memory(),
            exchange.sender(),
            requests.take(from, max, visibility, seconds(take.waitS(), Duration.ZERO))),
        jobs -> {
          Routes.recheck(call);
          rows.write(call, new Page(jobs, ""));
        });
  }

  private void ack(Context call) {
    long id = Requests.jobId(number("A job's id", call.pathParam("id")));
    var caller =
        new Acker(
            reads,
            halves,
            Exchange.of(call).memory(),
            Routes.standing(call),
            /* routesBySubject= */ false);
    AsyncReply.answer(
        call,
        onLedShards(call)
            ? led.ack(id, caller).thenApply(StoreRoutes::requireLed)
            : requests.ack(named(call), List.of(id), caller).thenApply(List::isEmpty),
        known -> {
          if (!known) {
            throw new Problem(
                404,
                "This shard never handed out a job with this id, so nothing was acknowledged."
                    + " Send the id that take gave, to the shard that gave it");
          }
          Bodies.write(call, Map.of("id", "" + id));
        });
  }

  /** The job may be real, and its shard have moved since the take. */
  private static boolean requireLed(boolean known) {
    if (!known) {
      throw MisdirectedException.notPrimary(
          "No shard that this node leads handed out this job, so nothing was acknowledged. Add the"
              + " job's shard as ?shard=N, to learn where that is now",
          null);
    }
    return true;
  }

  private boolean onLedShards(Context call) {
    return shard(call) == null
        && requests.router().needsShard()
        && requests.spec().kind() == StoreKind.QUEUE;
  }

  private static NamedShard named(Context call) {
    String modulus = call.queryParam("modulus");
    return new NamedShard(shard(call), modulus == null ? 0 : number("The modulus", modulus));
  }

  static @Nullable Long shard(Context call) {
    String shard = call.queryParam("shard");
    return shard == null ? null : number("The shard", shard);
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
