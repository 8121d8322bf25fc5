package dev.cenotaph.service;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A status, and what goes into the body as JSON. */
record Answer(int status, Object body) {
  static final Answer NO_SUCH_CALL = failed(404, "There is no such call");

  static Answer ok(Object body) {
    return new Answer(200, body);
  }

  static Answer failed(int status, @Nullable String detail) {
    return new Answer(status, Map.of("detail", String.valueOf(detail)));
  }
}
