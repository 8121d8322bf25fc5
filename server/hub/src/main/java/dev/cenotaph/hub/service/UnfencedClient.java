package dev.cenotaph.hub.service;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.StoreSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The calls to a service that is registered as counted or attested. */
public record UnfencedClient(ServiceClient service, StoreLevel level) implements UnfencedStore {
  @Override
  public List<String> needs() throws StoreFailure {
    return service.state(level).texts("needs", StoreSpec::isName, "a list of kinds of identifier");
  }

  @Override
  public List<UnfencedStore.Answer> erase(List<UnfencedStore.Request> requests, int limit)
      throws StoreFailure {
    Map<String, Object> body = new HashMap<>(markFields());
    body.putAll(Map.of("limit", limit, "targets", requests));
    List<UnfencedStore.Answer> answers = new ArrayList<>();
    for (AnswerFields result : service.post("/erase", body).results(requests.size())) {
      answers.add(answer(result));
    }
    return answers;
  }

  /** A service that has taken up a library demands these before its level is raised. */
  private Map<String, Object> markFields() throws StoreFailure {
    try {
      AnswerFields state = service.state(level);
      return state.text("level").equals(StoreLevel.FENCED.text())
          ? Map.of(
              "expect", state.text("mark"), "mark", UUID.randomUUID().toString(), "progress", "")
          : Map.of();
    } catch (StoreFailure e) {
      throw e.beforeTheCall();
    }
  }

  private UnfencedStore.Answer answer(AnswerFields result) throws StoreFailure {
    long removed = result.json().hasNonNull("removed") ? result.number("removed") : UNCOUNTED;
    result.require(removed <= Integer.MAX_VALUE, "removed", "a likely number");
    String status = result.text("status");
    if (status.equals("waiting")) {
      return new UnfencedStore.Answer(
          UnfencedStore.Status.WAITING,
          removed,
          Duration.ofSeconds(result.number("retry_after_s")),
          "");
    }
    if (status.equals("more")) {
      result.require(removed > 0, "removed", "above 0, though there is more");
      return new UnfencedStore.Answer(UnfencedStore.Status.MORE, removed, Duration.ZERO, "");
    }
    result.require(status.equals("done"), "status", "done, more or waiting");
    String reference = "";
    if (level == StoreLevel.ATTESTED) {
      reference = result.text("reference");
      result.require(Ids.isReference(reference), "reference", Ids.REFERENCE_RULE);
    }
    return new UnfencedStore.Answer(UnfencedStore.Status.DONE, removed, Duration.ZERO, reference);
  }

  @Override
  public List<Count> count(List<String> subjects) throws StoreFailure {
    if (level == StoreLevel.ATTESTED) {
      throw new StoreFailure("it is attested, and offers no count");
    }
    return service.count(subjects, /* guarded= */ false);
  }

  @Override
  public Optional<Page> export(String subject, String cursor) throws StoreFailure {
    return service.export(subject, cursor, /* guarded= */ false);
  }
}
