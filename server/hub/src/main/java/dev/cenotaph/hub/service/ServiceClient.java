package dev.cenotaph.hub.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The calls that a hub makes to a service. An answer counts only if every field is in order. */
public record ServiceClient(ServiceCalls calls, ServiceAddress address) implements GuardedStore {
  private static final int PROTOCOL = 1;
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Set<Integer> NO_SUCH_CALL = Set.of(404, 405, 501);

  /** One object of an answer. Fields that it is not asked for are ignored. */
  private record Fields(String call, JsonNode json) {
    static Fields of(ServiceCalls.Answer answer) throws StoreFailure {
      return new Fields(answer.call(), answer.json());
    }

    String text(String name) throws StoreFailure {
      require(json.path(name).isTextual(), name, "a string");
      return json.path(name).textValue();
    }

    long number(String name) throws StoreFailure {
      JsonNode value = json.path(name);
      require(
          value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0,
          name,
          "a whole number");
      return value.longValue();
    }

    List<Fields> list(String name) throws StoreFailure {
      require(json.path(name).isArray(), name, "a list");
      return Streams.stream(json.path(name)).map(item -> new Fields(call, item)).toList();
    }

    List<Fields> results(int asked) throws StoreFailure {
      List<Fields> results = list("results");
      require(results.size() == asked, "results", "as long as the request");
      return results;
    }

    void require(boolean holds, String name, String what) throws StoreFailure {
      if (!holds) {
        throw new StoreFailure(call + " answered, but \"" + name + "\" is not " + what);
      }
    }
  }

  @Override
  public State state() throws StoreFailure {
    Fields state = Fields.of(calls.send(address, "/state", null, STATE_TIMEOUT));
    state.require(state.number("protocol") == PROTOCOL, "protocol", "1");
    state.require(state.text("level").equals(ServiceConnector.FENCED), "level", "fenced");
    return new State(state.text("mark"), state.text("progress"));
  }

  @Override
  public Optional<List<Removal>> erase(Erase call) throws StoreFailure {
    ServiceCalls.Answer answer = calls.send(address, "/erase", call, TIMEOUT);
    if (answer.status() == 409) {
      return Optional.empty();
    }
    List<Removal> removals = new ArrayList<>();
    for (Fields result : Fields.of(answer).results(call.targets().size())) {
      String status = result.text("status");
      result.require(status.equals("done") || status.equals("more"), "status", "done or more");
      removals.add(new Removal(status.equals("done"), result.number("removed")));
    }
    return Optional.of(removals);
  }

  @Override
  public List<Count> count(List<String> subjects) throws StoreFailure {
    Fields answer = Fields.of(calls.send(address, "/count", Map.of("subjects", subjects), TIMEOUT));
    List<Count> counts = new ArrayList<>();
    for (Fields result : answer.results(subjects.size())) {
      counts.add(new Count(result.number("rows"), result.number("generation")));
    }
    return counts;
  }

  @Override
  public Optional<Page> export(String subject, String cursor) throws StoreFailure {
    ServiceCalls.Answer answer =
        calls.send(address, "/export", Map.of("subject", subject, "cursor", cursor), TIMEOUT);
    if (cursor.isEmpty() && NO_SUCH_CALL.contains(answer.status())) {
      return Optional.empty();
    }
    Fields page = Fields.of(answer);
    List<Item> items = new ArrayList<>();
    for (Fields item : page.list("items")) {
      String value = item.text("value");
      item.require(BaseEncoding.base64().canDecode(value), "value", "base64");
      items.add(
          new Item(item.text("key"), ByteString.copyFrom(BaseEncoding.base64().decode(value))));
    }
    String next = page.json.hasNonNull("next") ? page.text("next") : "";
    return Optional.of(new Page(page.number("generation"), items, next));
  }
}
