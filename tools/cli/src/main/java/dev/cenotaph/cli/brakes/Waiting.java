package dev.cenotaph.cli.brakes;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/** What can be approved or cancelled. The first letter of an id says which it is. */
enum Waiting {
  REQUEST("/v1/erasures/"),
  BATCH("/v1/batches/"),
  PROPOSAL("/v1/policy/proposals/");

  private static final Duration TIME_PER_REQUEST = Duration.ofNanos(200_000);

  private final String path;

  Waiting(String path) {
    this.path = path;
  }

  static Waiting withId(String id) {
    return id.startsWith("b") ? BATCH : id.startsWith("p") ? PROPOSAL : REQUEST;
  }

  JsonNode post(HttpApi api, String id, String verb) throws IOException {
    String item = path + HttpApi.encode(id);
    // A batch is cancelled at once, but the answer waits until each of its requests is audited.
    long requests = this == BATCH ? api.get(item).path("subjects").asLong() : 0;
    return api.post(item + "/" + verb, Map.of(), TIME_PER_REQUEST.multipliedBy(requests));
  }

  String describe(JsonNode answer) {
    return switch (this) {
      case REQUEST -> request(answer);
      case BATCH -> BrakeText.batch(answer);
      case PROPOSAL -> BrakeText.policy(answer);
    };
  }

  private static String request(JsonNode request) {
    String id = request.path("id").asText();
    String subject = request.path("subject").asText();
    return switch (request.path("state").asText()) {
      case "cancelled" ->
          "Request "
              + id
              + " is cancelled; "
              + subject
              + " is not erased."
              + (request.path("repeated").asBoolean()
                  ? " Warning: later calls asked for this subject too, and are cancelled with it."
                      + BrakeText.SEND_AGAIN
                  : "")
              + request
                  .path("other_request_ids")
                  .valueStream()
                  .map(
                      other ->
                          " Warning: request " + other.asText() + " still waits to erase them.")
                  .collect(Collectors.joining());
      case "held" -> "Request " + id + " waits only for the legal holds on " + subject + ".";
      case "waiting" -> BrakeText.batch(request.path("batch"));
      default -> "Erasure " + id + " of " + subject + " has started.";
    };
  }
}
