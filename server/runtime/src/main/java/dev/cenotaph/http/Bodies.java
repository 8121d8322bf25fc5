package dev.cenotaph.http;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;

/** Reads bounded request bodies, whatever content type they claim, and writes JSON answers. */
public final class Bodies {
  /** Room for the largest batch of subject ids. */
  public static final int JSON_BYTES = 4 << 20;

  private Bodies() {}

  /** The body as strict JSON. A malformed one is a 400 that names the cause. */
  public static <T> T read(Context context, Class<T> type) throws IOException {
    return Json.parse(bytes(context, JSON_BYTES), type);
  }

  /** The body's bytes. More than {@code maxBytes} is a 413. */
  public static byte[] bytes(Context context, int maxBytes) throws IOException {
    if (context.req().getContentLengthLong() <= maxBytes) {
      byte[] body = context.req().getInputStream().readNBytes(maxBytes + 1);
      if (body.length <= maxBytes) {
        return body;
      }
    }
    throw new Problem(413, "The body may have at most " + maxBytes + " bytes");
  }

  /** Answers with a record, map or {@link Listing}, under the status already set (200 at first). */
  public static void write(Context context, Object answer) {
    context
        .contentType(ContentType.APPLICATION_JSON)
        .result(Io.call(() -> Json.MAPPER.writeValueAsBytes(answer)));
  }
}
