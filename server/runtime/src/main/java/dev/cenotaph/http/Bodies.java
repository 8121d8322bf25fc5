package dev.cenotaph.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.primitives.Bytes;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletionException;

/** Reads bounded request bodies, whatever content type they claim, and writes JSON answers. */
public final class Bodies {
  /** Room for the largest batch of subject ids. */
  public static final int JSON_BYTES = 4 << 20;

  /**
   * Several times what the largest batch has, so that a route's own limit gives the usual error.
   */
  private static final int JSON_VALUES = 200_000;

  /** Roughly what a parsed value occupies, beyond its text. */
  private static final int VALUE_BYTES = 64;

  /** A body is read in pieces, joined, and then parsed. */
  private static final int COPIES = 3;

  private Bodies() {}

  /** The body as strict JSON. A malformed one is a 400 that names the cause. */
  public static <T> T read(Context context, Class<T> type) throws IOException {
    byte[] body = bytes(context, JSON_BYTES);
    if (body.length > JSON_VALUES && hasMoreValues(body, JSON_VALUES)) {
      throw new Problem(
          400,
          "The body has more than %s JSON values; send it in parts. A call takes at most %s subjects"
              .formatted(JSON_VALUES, Limits.SUBJECTS_PER_CALL));
    }
    return Json.parse(body, type);
  }

  /** The body's bytes. More than {@code maxBytes} is a 413. */
  public static byte[] bytes(Context context, int maxBytes) throws IOException {
    long declared = context.req().getContentLengthLong();
    if (declared <= maxBytes) {
      InputStream in = context.req().getInputStream();
      byte[] body = in.readNBytes(Math.min(maxBytes, Capacity.SMALL_BYTES) + 1);
      if (body.length > Capacity.SMALL_BYTES) {
        long length = declared < 0 ? maxBytes : declared;
        awaitRoom(context, COPIES * length + VALUE_BYTES * Math.min(length / 2, JSON_VALUES));
        body = Bytes.concat(body, in.readNBytes(maxBytes + 1 - body.length));
      }
      if (body.length <= maxBytes) {
        // The caller can make a body take any time.
        Routes.recheck(context);
        return body;
      }
    }
    throw new Problem(413, "The body may have at most " + maxBytes + " bytes");
  }

  /** Reads whatever the route has left of the body. */
  public static void discard(Context context) throws IOException {
    if (!context.req().getInputStream().isFinished()) {
      bytes(context, Capacity.SMALL_BYTES);
    }
  }

  /** Blocks until the call may hold this many bytes of a long body. */
  public static void awaitRoom(Context context, long bytes) {
    try {
      Exchange.of(context).memory().await(bytes, Size.LARGE).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof OverloadedException overloaded ? overloaded : e;
    }
  }

  private static boolean hasMoreValues(byte[] json, int most) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      int values = 0;
      while (values <= most && parser.nextToken() != null) {
        values += parser.currentToken().isStructEnd() ? 0 : 1;
      }
      return values > most;
    } catch (JsonProcessingException malformed) {
      // Parsing stops at the same place, and explains it.
      return false;
    }
  }

  /** Answers with a record, map or {@link Listing}, under the status already set (200 at first). */
  public static void write(Context context, Object answer) {
    context
        .contentType(ContentType.APPLICATION_JSON)
        .result(Io.call(() -> Json.MAPPER.writeValueAsBytes(answer)));
  }
}
