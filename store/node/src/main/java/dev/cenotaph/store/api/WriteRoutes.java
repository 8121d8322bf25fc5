package dev.cenotaph.store.api;

import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Upload;
import dev.cenotaph.store.Write;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writing and deleting one row over HTTP. */
record WriteRoutes(Requests requests) {
  static final String GENERATION = "Cenotaph-Generation";
  static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  private static final int PIECE_BYTES = 256 << 10;

  /** What a write names, and the answer once it is durable. */
  record Named(String subject, String key, long generation) {}

  void put(Context context) throws IOException {
    Named named = named(context);
    String idempotencyKey = idempotencyKey(context);
    submit(context, named, idempotencyKey, body(context, named));
  }

  void delete(Context context) {
    submit(context, named(context), idempotencyKey(context), null);
  }

  private void submit(
      Context context, Named named, @Nullable String idempotencyKey, @Nullable Value value) {
    Write write =
        new Write(0, named.subject(), named.generation(), named.key(), value, null, idempotencyKey);
    AsyncReply.answer(
        context,
        SingleWrite.submit(requests, Routes.standing(context), write),
        rejection -> {
          if (rejection.isPresent()) {
            Routes.recheck(context);
            throw problem(context, named, rejection.get());
          }
          Bodies.write(context, named);
        });
  }

  private Problem problem(Context context, Named named, Rejection rejection) {
    Problem problem = problem(requests.router(), named.subject(), rejection);
    if (problem.status() == 405) {
      context.header(Header.ALLOW, "GET");
    }
    return problem;
  }

  static Problem problem(Router router, String subject, Rejection rejection) {
    Problem problem = Failure.problem(rejection);
    return problem.status() == 421
        ? Failure.toward(router.node().primaryOf(router.shardOf(subject)), problem)
        : problem;
  }

  private Value body(Context context, Named named) throws IOException {
    long declared = context.req().getContentLengthLong();
    if (declared > requests.maxValueBytes()) {
      throw Failure.problem(requests.turnAway(requests.tooLarge()));
    }
    InputStream body = context.req().getInputStream();
    byte[] piece =
        body.readNBytes(
            (int) Math.min(declared < 0 ? Long.MAX_VALUE : declared, Capacity.SMALL_BYTES) + 1);
    if (piece.length <= Capacity.SMALL_BYTES) {
      return new Value.InMemory(UnsafeByteOperations.unsafeWrap(piece));
    }
    TurnedAway futile = requests.router().againstUpload(named.subject());
    if (futile != null) {
      throw problem(context, named, requests.turnAway(futile));
    }
    awaitRoom(context);
    try (Upload upload =
        requests.router().holding(named.subject()).upload(named.subject(), named.generation())) {
      for (; piece.length > 0; piece = body.readNBytes(PIECE_BYTES)) {
        Routes.recheck(context);
        if (!upload.append(UnsafeByteOperations.unsafeWrap(piece))) {
          throw Failure.problem(requests.turnAway(requests.tooLarge()));
        }
      }
      return upload.finish();
    } catch (Upload.NoRoom e) {
      throw overloaded(e);
    }
  }

  private void awaitRoom(Context context) {
    long declared = context.req().getContentLengthLong();
    try {
      Bodies.awaitRoom(
          context, Math.min(declared < 0 ? Long.MAX_VALUE : declared, UploadCall.HELD_BYTES));
    } catch (OverloadedException e) {
      throw overloaded(e);
    }
  }

  private Problem overloaded(Exception why) {
    return Failure.problem(
        requests.turnAway(
            Messages.turnedAway(TurnedAway.Cause.OVERLOADED, String.valueOf(why.getMessage()))));
  }

  private static Named named(Context context) {
    return new Named(
        Ids.subject(context.pathParam("subject")),
        Ids.key(context.pathParam("key")),
        generation(Collections.list(context.req().getHeaders(GENERATION))));
  }

  private static @Nullable String idempotencyKey(Context context) {
    List<String> keys = Collections.list(context.req().getHeaders(IDEMPOTENCY_KEY));
    if (keys.isEmpty()) {
      return null;
    }
    String flaw =
        keys.size() > 1
            ? "A write may have one " + IDEMPOTENCY_KEY
            : IdempotencyKey.flaw(keys.get(0));
    if (flaw != null) {
      throw new IllegalArgumentException(flaw);
    }
    return keys.get(0);
  }

  private static long generation(List<String> headers) {
    if (headers.isEmpty()) {
      return Generations.MISSING;
    }
    Long generation = headers.size() == 1 ? Longs.tryParse(headers.get(0)) : null;
    if (generation == null || generation < 0) {
      throw new IllegalArgumentException(GENERATION + " must be one whole number, such as 1");
    }
    return generation;
  }
}
