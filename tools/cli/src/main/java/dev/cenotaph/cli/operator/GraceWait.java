package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.cli.brakes.BrakeText;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.protocol.v1.EraseResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Waits for the grace periods of a command's requests, and brings their answers up to date. */
final class GraceWait {
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final List<EraseResult> answers;
  private final Set<Long> cancelled = new HashSet<>();

  GraceWait(List<EraseResult> answers) {
    this.answers = answers;
  }

  /** Of the batches in which requests wait, the newest first. */
  List<String> batchPaths() {
    return answers.stream()
        .map(EraseResult::getBatch)
        .filter(batch -> batch != 0)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .map(batch -> "/v1/batches/" + BrakeBook.batchId(batch))
        .toList();
  }

  /** For an answer that names a request and no erasure. */
  String stateOf(EraseResult answer) {
    if (cancelled.contains(answer.getHeldRequest())) {
      return "cancelled";
    }
    return answer.getBatch() == 0 || answer.getAlsoHeld() ? "held" : "waiting";
  }

  /** It does not wait for an approval, which like the end of a hold may never come. */
  void await(HttpApi api, Predicate<JsonNode> patient, PrintWriter progress)
      throws IOException, InterruptedException {
    Map<Long, Integer> places = new HashMap<>();
    for (int i = 0; i < answers.size(); i++) {
      places.put(answers.get(i).getHeldRequest(), i);
    }
    for (String path : batchPaths()) {
      JsonNode batch = api.get(path);
      if (inGrace(batch) && patient.test(batch)) {
        progress.println(BrakeText.batch(batch) + " Ctrl-C ends only the wait.");
      }
      while (inGrace(batch) && patient.test(batch)) {
        Thread.sleep(PAUSE.toMillis());
        batch = api.get(path);
      }
      if (batch.path("waiting").asLong() < batch.path("subjects").asLong()) {
        api.list(path + "/requests", Long.MAX_VALUE, request -> update(places, request));
      }
    }
  }

  private void update(Map<Long, Integer> places, JsonNode request) {
    Integer place = places.get(HoldBook.requestNumber(request.path("id").asText()));
    EraseResult old = place == null ? EraseResult.getDefaultInstance() : answers.get(place);
    if (place == null || old.getHeldRequest() == 0) {
      return;
    }
    switch (request.path("state").asText()) {
      case "erased" ->
          answers.set(
              place,
              EraseResult.newBuilder()
                  .setErasureId(request.path("erasure_id").asLong())
                  .setGeneration(old.getGeneration() + 1)
                  .setKeptDueAtMs(old.getKeptDueAtMs())
                  .setCreated(true)
                  .build());
      case "held" -> answers.set(place, old.toBuilder().clearBatch().build());
      case "cancelled" -> cancelled.add(old.getHeldRequest());
      default -> {}
    }
  }

  private static boolean inGrace(JsonNode batch) {
    return batch.path("state").asText().equals("waiting");
  }
}
