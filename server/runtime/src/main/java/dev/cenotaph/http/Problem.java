package dev.cenotaph.http;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import io.javalin.http.HttpStatus;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Thrown by a handler, or failing its future, this answers with RFC 9457 problem details. */
public final class Problem extends RuntimeException {
  static final String CONTENT_TYPE = "application/problem+json";

  private final int status;
  private final Map<String, @Nullable Object> members = new LinkedHashMap<>();

  public Problem(int status, @Nullable String detail) {
    super(detail, null, false, false);
    this.status = status;
    String title = HttpStatus.forStatus(status).getMessage();
    members.put("type", "about:blank");
    members.put("title", title);
    members.put("status", status);
    members.put("detail", detail == null ? title : detail);
  }

  /** Adds a member of the API's own, such as {@code reason}. */
  public Problem with(String name, @Nullable Object value) {
    members.put(name, value);
    return this;
  }

  public int status() {
    return status;
  }

  /** The details, for an answer that holds several problems. */
  public Map<String, @Nullable Object> members() {
    return Collections.unmodifiableMap(members);
  }

  byte[] toJson() {
    return Io.call(() -> Json.MAPPER.writeValueAsBytes(members));
  }
}
