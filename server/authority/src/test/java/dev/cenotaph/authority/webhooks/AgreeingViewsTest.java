package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.cenotaph.authority.api.ApiFixture;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.Webhook;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After each random step, every view of every erasure must say what a plain model says. */
class AgreeingViewsTest {
  private static final int STEPS = 60;
  private static final int MOST_ERASURES = 3;
  private static final int MOST_STORES = 6;
  private static final String LATER = "{'due_at': '2999-01-01T00:00:00Z', 'reason': 'Asked for'}";

  /** What is known of one erasure. */
  private static final class Model {
    final Set<String> confirmed = new TreeSet<>();
    final Map<String, Integer> kept = new TreeMap<>();
    final Map<String, String> firstDates = new HashMap<>();
    boolean late;
    boolean lapsed;
    String hold = "";
  }

  @AutoClose private ApiFixture api;
  private final List<Model> erasures = new ArrayList<>();
  private final List<String> inService = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private final Map<String, Incarnation> nodes = new HashMap<>();
  private long sequence;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    api = new ApiFixture(folder);
    for (String store : ApiFixture.STORES) {
      begin(store);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyViewAgrees(long seed) throws Exception {
    Random random = new Random(seed);
    erase(random.nextBoolean());
    for (int step = 0; step < STEPS; step++) {
      int id = 1 + random.nextInt(erasures.size());
      String store = inService.get(random.nextInt(inService.size()));
      switch (random.nextInt(20)) {
        case 0, 1 -> erase(random.nextBoolean());
        case 2 -> addStore();
        case 3 -> retire(store);
        case 4 -> find(store, id);
        case 5, 6 -> toggleHold(id);
        case 7, 8 -> extend(id);
        case 9, 10, 11 -> confirm(store, id, 1 + random.nextInt(2));
        default -> confirm(store, id, 0);
      }
      for (int each = 1; each <= erasures.size(); each++) {
        check(each);
      }
      checkCounts();
    }
  }

  @Test
  void aRecheckThatCountsOtherKeptRowsHasThemListedAgain() throws Exception {
    erase(false);
    confirm("ledger", 1, 2);
    Observation.Builder seen = Observation.newBuilder();
    seen.getRecheckedBuilder().setNumber(1).setPosition(1).setRowsKept(2);
    report("ledger", Receipt.newBuilder(), seen);
    assertThat(view().directives("ledger-0").hasOverdue()).isFalse();

    seen.getRecheckedBuilder().setNumber(2).setRowsKept(0);
    report("ledger", Receipt.newBuilder(), seen);
    assertThat(Positions.from(view().directives("ledger-0").getOverdue()))
        .isEqualTo(Positions.of(1));
  }

  @Test
  void aRequestThatWaitsPastItsDueDateIsLateForGood() throws Exception {
    api.post("/v1/holds", "{'subject': 'ann', 'reason': 'Case 1'}");
    api.post("/v1/erasures", "{'subject': 'ann', 'due_at': '2020-01-01T00:00:00Z'}");
    JsonNode request = api.get("/v1/erasures/h1").json();
    assertThat(row(request).subList(6, 8)).containsExactly("late", "held");

    assertThat(api.post("/v1/erasures/h1/due-date", LATER).status()).isEqualTo(200);
    api.post("/v1/holds/1/lift", "{}");
    assertThat(row(api.get("/v1/erasures/1").json()).subList(6, 8))
        .containsExactly("late", "partial");
  }

  private void erase(boolean late) throws Exception {
    if (erasures.size() < MOST_ERASURES) {
      steps.add("erase");
      String due = late ? ", 'due_at': '2020-01-01T00:00:00Z'" : "";
      api.post("/v1/erasures", "{'subject': 's%s'%s}".formatted(erasures.size() + 1, due));
      erasures.add(new Model());
      erasures.get(erasures.size() - 1).late = late;
    }
  }

  private void addStore() throws IOException {
    if (nodes.size() < MOST_STORES) {
      String store = "late" + nodes.size();
      steps.add("add " + store);
      apply(Change.newBuilder().setRegister(Register.newBuilder().setStore(store).setShards(1)));
      begin(store);
    }
  }

  private void begin(String store) throws IOException {
    StartRequest.Builder start = StartRequest.newBuilder().setNode(store + "-0").setBootId(1);
    long number = apply(Change.newBuilder().setStart(start)).getStarted().getIncarnation();
    nodes.put(store, Incarnation.newBuilder().setNode(store + "-0").setNumber(number).build());
    inService.add(store);
  }

  private void retire(String store) throws IOException {
    if (inService.size() > 1) {
      steps.add("retire " + store);
      apply(Change.newBuilder().setRetire(store));
      inService.remove(store);
    }
  }

  private void find(String store, int id) throws IOException {
    Model erasure = erasures.get(id - 1);
    if (erasure.confirmed.remove(store)) {
      steps.add("find %s %s".formatted(store, id));
      erasure.lapsed = true;
      Observation.Builder seen = Observation.newBuilder();
      seen.getFoundBuilder().addFindsBuilder().setPosition(id).setRows(1);
      report(store, Receipt.newBuilder(), seen);
    }
  }

  private void confirm(String store, int id, int keptRows) throws IOException {
    steps.add("confirm %s %s keeping %s".formatted(store, id, keptRows));
    Model erasure = erasures.get(id - 1);
    erasure.lapsed |=
        !erasure.confirmed.add(store) && keptRows > erasure.kept.getOrDefault(store, 0);
    erasure.kept.put(store, keptRows);
    Observation.Builder seen = Observation.newBuilder();
    seen.getInspectedBuilder().setVerified(Positions.of(id).toMessage());
    if (keptRows > 0) {
      Finding.Builder left =
          seen.getInspectedBuilder().addRemaindersBuilder().setPosition(id).getFindingBuilder();
      left.addRetainedBuilder().setTable("t").setRows(keptRows).setUntilMs(9).setFirstDueMs(9);
    }
    report(store, Receipt.newBuilder().setVerified(Positions.of(id).toMessage()), seen);
  }

  private void toggleHold(int id) throws Exception {
    steps.add("hold " + id);
    Model erasure = erasures.get(id - 1);
    boolean saves = inService.stream().anyMatch(store -> erasure.kept.getOrDefault(store, 0) > 0);
    if (erasure.hold.isEmpty()) {
      var answer = api.post("/v1/holds", "{'subject': 's%s', 'reason': 'Case'}".formatted(id));
      assertThat(answer.status()).as("%s", steps).isEqualTo(saves ? 201 : 409);
      erasure.hold = answer.json().path("id").asText();
    } else {
      String path = "/v1/holds/" + erasure.hold;
      assertThat(api.get(path).json().at("/if_lifted/detail").asText().contains("will be deleted"))
          .isEqualTo(saves);
      api.post(path + "/lift", "{}");
      erasure.hold = "";
    }
  }

  private void extend(int id) throws Exception {
    steps.add("extend " + id);
    boolean answered = erasures.get(id - 1).firstDates.containsKey("first_answered_at");
    assertThat(api.post("/v1/erasures/" + id + "/due-date", LATER).status())
        .as("%s", steps)
        .isEqualTo(answered ? 409 : 200);
  }

  private String stateOf(Model erasure) {
    if (!erasure.confirmed.containsAll(inService)) {
      return "partial";
    }
    return rowsKept(erasure) > 0 ? "settled" : "complete";
  }

  private static int rowsKept(Model erasure) {
    return erasure.kept.values().stream().mapToInt(Integer::intValue).sum();
  }

  private void check(int id) throws Exception {
    Model erasure = erasures.get(id - 1);
    String state = stateOf(erasure);
    String as = "erasure %s after %s".formatted(id, steps);
    JsonNode status = api.get("/v1/erasures/" + id).json();
    assertThat(status.get("state").asText()).as(as).isEqualTo(state);
    for (JsonNode kept : status.get("retained")) {
      String store = kept.get("store").asText();
      assertThat(kept.get("rows").asInt()).as(as).isEqualTo(erasure.kept.get(store));
      assertThat(kept.path("held").asBoolean())
          .as(as)
          .isEqualTo(!erasure.hold.isEmpty() && inService.contains(store));
    }
    checkFirstDate(erasure, status, "first_answered_at", !state.equals("partial"), as);
    checkFirstDate(erasure, status, "first_completed_at", state.equals("complete"), as);

    JsonNode listed = api.get("/v1/erasures?ids=" + id + "&state=" + state).json().at("/items/0");
    for (String member : List.of("state", "retained", "late")) {
      assertThat(listed.get(member)).as(as).isEqualTo(status.get(member));
    }
    String inTime = status.hasNonNull("first_answered_at") ? "answered_in_time" : "open";
    List<String> row = row(status);
    assertThat(row.subList(5, 9))
        .as(as)
        .containsExactly(
            status.get("first_answered_at").asText(""),
            erasure.late ? "late" : inTime,
            state,
            Integer.toString(rowsKept(erasure)));
    assertThat(!row.get(9).equals("0")).as(as).isEqualTo(erasure.lapsed);
    if (!state.equals("partial")) {
      JsonNode certificate = api.get("/v1/erasures/" + id + "/certificate").json();
      for (String member :
          List.of("state", "retained", "first_answered_at", "first_completed_at")) {
        assertThat(certificate.get(member)).as(as).isEqualTo(status.get(member));
      }
      checkWebhooks(id, status, as);
    }
  }

  private static void checkFirstDate(
      Model erasure, JsonNode status, String member, boolean reached, String as) {
    if (reached) {
      assertThat(status.hasNonNull(member)).as("%s of %s", member, as).isTrue();
      erasure.firstDates.putIfAbsent(member, status.get(member).asText());
    }
    assertThat(status.get(member).textValue())
        .as("%s of %s", member, as)
        .isEqualTo(erasure.firstDates.get(member));
  }

  private void checkWebhooks(int id, JsonNode status, String as) {
    boolean complete = status.get("state").asText().equals("complete");
    View view = view();
    Webhook desk = new Webhook("desk", "http://127.0.0.1:1/", List.of(Webhook.newSecret()), 0);
    Message first =
        new Outbox(view, desk).completed(view.catalog().entries(Positions.of(id)).get(0));
    assertThat(first.type()).as(as).isEqualTo(complete ? "erasure.completed" : "erasure.retained");
    assertThat(Instant.ofEpochMilli(first.atMs()))
        .as(as)
        .isAfterOrEqualTo(status.get("first_answered_at").asText());

    Deliveries.Builder told = Deliveries.newBuilder().setCompleted(Positions.of(id).toMessage());
    told.getReversalBuilder().setPartial(Positions.of(id).toMessage());
    assertThat(
            Reversals.message(new Reversals().next(view, told.build()).orElseThrow(), view.ids())
                .type())
        .as(as)
        .isEqualTo(complete ? "erasures.complete_again" : "erasures.settled_again");
  }

  private void checkCounts() throws Exception {
    JsonNode counts = api.get("/v1/erasures/counts").json();
    for (String state : List.of("partial", "settled", "complete")) {
      long expected = erasures.stream().map(this::stateOf).filter(state::equals).count();
      assertThat(counts.get(state).asLong()).as("%s after %s", state, steps).isEqualTo(expected);
      assertThat(api.items("/v1/erasures?state=" + state)).as("%s", steps).hasSize((int) expected);
    }
  }

  /** Its cells in the report of its month. */
  private List<String> row(JsonNode status) throws Exception {
    String month = status.get("requested_at").asText().substring(0, 7);
    return api.get("/v1/reports/" + month + "?format=csv")
        .text()
        .lines()
        .map(line -> Splitter.on(',').splitToList(line.replaceAll("[\"']", "")))
        .filter(cells -> cells.get(0).equals(status.get("id").asText()))
        .findFirst()
        .orElseThrow();
  }

  private void report(String store, Receipt.Builder receipt, Observation.Builder seen)
      throws IOException {
    long atMs = nextMs();
    receipt.setFrom(nodes.get(store)).setSequence(++sequence).setVerifiedAtMs(atMs);
    apply(Change.newBuilder().setReceipt(receipt.addObservations(seen.setAtMs(atMs))));
  }

  private Outcome apply(Change.Builder change) throws IOException {
    Command.Builder command = Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(nextMs());
    byte[] answer =
        api.fenceGroup
            .submit(command.addChanges(change).build().toByteString())
            .join()
            .toByteArray();
    Outcome outcome = Answer.parseFrom(answer).getOutcomes(0);
    assertThat(outcome.getConflict()).isEmpty();
    return outcome;
  }

  /** No two steps share a time. */
  private static long nextMs() {
    long last = System.currentTimeMillis();
    while (System.currentTimeMillis() == last) {
      Thread.onSpinWait();
    }
    return System.currentTimeMillis();
  }

  private View view() {
    return api.fences.read(view -> view).orElseThrow();
  }
}
