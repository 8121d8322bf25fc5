package dev.cenotaph.hub.service;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.Directory;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;

/** The calls that a hub makes to a service. An answer counts only if every field is in order. */
public record ServiceClient(ServiceCalls calls, ServiceAddress address)
    implements GuardedStore, Directory {
  /** The largest page of small rows takes most of this while it is parsed. */
  private static final long HEAP_PER_PAGE = 192 << 20;

  /** The pages that may be parsed at once. Waiting for a service takes none. */
  static final Semaphore PAGES =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_PER_PAGE), true);

  private static final int PROTOCOL = 1;
  private static final int MOST_RESOLVED = 1000;
  private static final int MOST_KEPT_TABLES = 100;
  private static final int LAST_YEAR = 9999;
  private static final int TABLES_NAMED = 5;
  private static final int UNLISTED_TABLES = 422;
  private static final Pattern LABEL = Pattern.compile("\\P{Cc}{1,200}");
  private static final Pattern SERVER = Pattern.compile("\\P{Cc}{1,400}");
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  public static final Set<Integer> NO_SUCH_CALL = Set.of(404, 405, 501);

  @Override
  public State state() throws StoreFailure {
    AnswerFields state = state(StoreLevel.FENCED);
    Local local = null;
    if (state.json().hasNonNull("local")) {
      var numbers = new AnswerFields(state.call(), state.json().get("local"));
      numbers.require(numbers.number("epoch") < Integer.MAX_VALUE, "epoch", "a likely number");
      String server = numbers.json().hasNonNull("server") ? numbers.text("server") : null;
      numbers.require(server == null || SERVER.matcher(server).matches(), "server", "a name");
      local = new Local(numbers.number("epoch"), numbers.number("guarded"), server, null);
    }
    return new State(state.text("mark"), state.text("progress"), local);
  }

  /** The level that the service claims. */
  public StoreLevel level() throws StoreFailure {
    return StoreLevel.parse(state(StoreLevel.ATTESTED).text("level"));
  }

  AnswerFields state(StoreLevel least) throws StoreFailure {
    AnswerFields state = AnswerFields.of(calls.send(address, "/state", null, STATE_TIMEOUT));
    state.require(state.number("protocol") == PROTOCOL, "protocol", "1");
    state.require(
        StoreLevel.find(state.text("level")).filter(level -> !level.isBelow(least)).isPresent(),
        "level",
        least.text());
    return state;
  }

  AnswerFields post(String path, Object body) throws StoreFailure {
    return AnswerFields.of(calls.send(address, path, body, TIMEOUT));
  }

  @Override
  public List<String> resolve(String kind, String value) throws StoreFailure {
    AnswerFields answer = post("/resolve", Map.of("kind", kind, "value", value));
    answer.require(
        answer.list("subjects").size() <= MOST_RESOLVED,
        "subjects",
        "a list of at most " + MOST_RESOLVED);
    return subjects(answer, "subjects");
  }

  @Override
  public Map<String, JsonNode> identifiers(String subject) throws StoreFailure {
    AnswerFields answer = post("/identifiers", Map.of("subject", subject));
    JsonNode found = answer.json().path("identifiers");
    answer.require(found.isObject(), "identifiers", "an object");
    return found
        .propertyStream()
        .filter(one -> !one.getValue().isNull())
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static List<String> subjects(AnswerFields answer, String name) throws StoreFailure {
    return answer.texts(name, id -> id.matches("[!-~]{1,128}"), "a list of subjects' ids");
  }

  private static long guard(AnswerFields answer, boolean required) throws StoreFailure {
    return required || answer.json().hasNonNull("generation")
        ? answer.number("generation")
        : NO_GUARD;
  }

  @Override
  public Optional<List<Removal>> erase(Erase call) throws StoreFailure {
    ServiceCalls.Answer answer = calls.send(address, "/erase", call, TIMEOUT);
    if (answer.status() == 409) {
      return Optional.empty();
    }
    List<Removal> removals = new ArrayList<>();
    for (AnswerFields result : AnswerFields.of(answer).results(call.targets().size())) {
      String status = result.text("status");
      result.require(status.equals("done") || status.equals("more"), "status", "done or more");
      long guard = result.json().hasNonNull("guard") ? result.number("guard") : 0;
      removals.add(new Removal(status.equals("done"), result.number("removed"), guard));
    }
    return Optional.of(removals);
  }

  @Override
  public List<Count> count(List<String> subjects) throws StoreFailure {
    return count(subjects, /* guarded= */ true);
  }

  List<Count> count(List<String> subjects, boolean guarded) throws StoreFailure {
    ServiceCalls.Answer said = calls.send(address, "/count", Map.of("subjects", subjects), TIMEOUT);
    if (said.status() == UNLISTED_TABLES) {
      throw unlistedTables(said);
    }
    AnswerFields answer = AnswerFields.of(said);
    List<Count> counts = new ArrayList<>();
    for (AnswerFields result : answer.results(subjects.size())) {
      counts.add(
          new Count(
              result.number("rows"),
              guard(result, guarded),
              subjects(result, "stored_as"),
              kept(result)));
    }
    return counts;
  }

  private static List<Kept> kept(AnswerFields result) throws StoreFailure {
    List<Kept> kept = new ArrayList<>();
    for (AnswerFields one : result.optionalList("retained")) {
      long rows = one.number("rows");
      one.require(rows <= Integer.MAX_VALUE, "rows", "a likely number");
      if (rows > 0) {
        long firstMs = time(one, "first_due");
        long untilMs = time(one, "until");
        one.require(
            firstMs <= untilMs && (firstMs == 0) == (untilMs == 0),
            "first_due",
            "given with \"until\", and no later");
        kept.add(new Kept(label(one, "table"), rows, label(one, "why"), firstMs, untilMs));
      }
    }
    result.require(kept.size() <= MOST_KEPT_TABLES, "retained", "at most 100 tables long");
    return kept;
  }

  /** 0 if there is none. */
  private static long time(AnswerFields kept, String name) throws StoreFailure {
    if (!kept.json().hasNonNull(name)) {
      return 0;
    }
    OffsetDateTime time;
    try {
      time = OffsetDateTime.parse(kept.text(name));
    } catch (DateTimeParseException e) {
      time = OffsetDateTime.MAX;
    }
    kept.require(time.getYear() >= 0 && time.getYear() <= LAST_YEAR, name, "an RFC 3339 time");
    return Math.max(1, time.toInstant().toEpochMilli());
  }

  private static String label(AnswerFields kept, String name) throws StoreFailure {
    kept.require(isLabel(kept.text(name)), name, "1 to 200 printable characters");
    return kept.text(name);
  }

  private static boolean isLabel(String text) {
    return LABEL.matcher(text).matches();
  }

  /** The way on comes first, since an erasure's error is cut short. */
  private static StoreFailure unlistedTables(ServiceCalls.Answer said) throws StoreFailure {
    List<String> tables =
        AnswerFields.of(new ServiceCalls.Answer(said.call(), 200, said.body()))
            .texts("unlisted", ServiceClient::isLabel, "a list of tables");
    if (tables.isEmpty()) {
      return new StoreFailure(said.call() + " answered " + said.status());
    }
    return StoreFailure.ofUnlisted(
        "the service must add to its delete and count, or list as kept or impersonal: "
            + String.join(", ", Iterables.limit(tables, TABLES_NAMED))
            + (tables.size() > TABLES_NAMED ? " and more, which its log names" : ""),
        tables);
  }

  @Override
  public Optional<Page> export(String subject, String cursor) throws StoreFailure {
    return export(subject, cursor, /* guarded= */ true);
  }

  Optional<Page> export(String subject, String cursor, boolean guarded) throws StoreFailure {
    ServiceCalls.Answer answer =
        calls.send(address, "/export", Map.of("subject", subject, "cursor", cursor), TIMEOUT);
    if (cursor.isEmpty() && NO_SUCH_CALL.contains(answer.status())) {
      return Optional.empty();
    }
    PAGES.acquireUninterruptibly();
    try {
      return Optional.of(pageOf(AnswerFields.of(answer), guarded));
    } finally {
      PAGES.release();
    }
  }

  private static Page pageOf(AnswerFields page, boolean guarded) throws StoreFailure {
    List<Item> items = new ArrayList<>();
    for (AnswerFields item : page.list("items")) {
      String value = item.text("value");
      item.require(BaseEncoding.base64().canDecode(value), "value", "base64");
      items.add(
          new Item(item.text("key"), ByteString.copyFrom(BaseEncoding.base64().decode(value))));
    }
    String next = page.json().hasNonNull("next") ? page.text("next") : "";
    return new Page(guard(page, guarded), items, next);
  }
}
