package dev.cenotaph.service;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One value of a request, whose fields are checked as they are read. */
record Fields(JsonNode json) {
  /** Its message never quotes the request. */
  static final class BadRequest extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRequest(@Nullable String message) {
      super(message);
    }
  }

  String text(String name) {
    return field(name, json.path(name).isTextual()).textValue();
  }

  long number(String name) {
    JsonNode value = json.path(name);
    return field(name, value.isIntegralNumber() && value.canConvertToLong() && value.asLong() >= 0)
        .asLong();
  }

  List<Fields> list(String name) {
    List<Fields> all = new ArrayList<>();
    field(name, json.path(name).isArray()).forEach(one -> all.add(new Fields(one)));
    return all;
  }

  boolean has(String name) {
    return json.hasNonNull(name);
  }

  Optional<Fields> optional(String name) {
    return has(name) ? Optional.of(new Fields(json.get(name))) : Optional.empty();
  }

  String subject() {
    return new Fields(json.path("subject")).asSubject();
  }

  String asSubject() {
    try {
      return Claim.checked(json.isTextual() ? json.textValue() : "");
    } catch (IllegalArgumentException e) {
      throw new BadRequest(e.getMessage());
    }
  }

  private JsonNode field(String name, boolean fits) {
    if (!fits) {
      throw new BadRequest("\"" + name + "\" is missing, or of the wrong type");
    }
    return json.path(name);
  }
}
