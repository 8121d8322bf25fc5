package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.authority.api.ApiFixture;
import dev.cenotaph.authority.api.ApiTest;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.witness.ArchiveLink;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Webhook;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an endpoint on loopback is told, as a type and a subject or id. */
class WebhookDeliveryTest extends ApiTest {
  private final List<String> accepted = new CopyOnWriteArrayList<>();
  private final List<String> rejected = new CopyOnWriteArrayList<>();
  private volatile Predicate<String> accepts = message -> true;
  private final Map<String, Instant> times = new ConcurrentHashMap<>();
  private volatile int rejection = 400;
  private volatile boolean auditLogIsAway;
  private HttpServer receiver;
  private Webhooks webhooks;

  @AfterEach
  void stopDelivering() {
    webhooks.close();
    receiver.stop(0);
  }

  @Test
  void anErasureThatNobodyHasWitnessedIsNotCalledAcknowledged() throws Exception {
    ApiFixture.STORES.forEach(store -> api.confirm(store, 0));
    api.authority.witnesses().archiveTo(ArchiveLink.NONE);
    deliverSince(0);
    assertThat(api.post("/v1/erasures", "{'subject': 'ann'}").status()).isEqualTo(503);
    api.post("/v1/holds", "{'subject': 'bob', 'reason': 'Case 1'}");
    api.post("/v1/erasures", "{'subject': 'bob'}");
    awaitAccepted("erasure.held bob");
    assertThat(accepted).doesNotContain("erasure.acknowledged ann");

    api.authority
        .witnesses()
        .archiveTo((mark, enough) -> CompletableFuture.completedFuture(enough));

    awaitAccepted("erasure.acknowledged ann");
  }

  @Test
  void messagesThatKeepFailingHoldUpNoOther() throws Exception {
    accepts = message -> !message.contains("stubborn");
    deliverSince(0);
    List<String> subjects = IntStream.range(0, 64).mapToObj(i -> "'stubborn" + i + "'").toList();
    api.post("/v1/erasures/batch", "{'subjects': " + subjects + "}");
    await().atMost(Duration.ofSeconds(50)).until(() -> rejected.size() >= 64);

    api.post("/v1/erasures", "{'subject': 'ann'}");

    awaitAccepted("erasure.acknowledged ann");
  }

  @Test
  void aLongRunOfRejectedMessagesHoldsUpNoLaterOne() throws Exception {
    accepts = message -> !message.contains("stubborn");
    deliverSince(0);
    List<String> subjects = IntStream.range(0, 1000).mapToObj(i -> "'stubborn" + i + "'").toList();
    api.post("/v1/erasures/batch", "{'subjects': " + subjects + "}");
    await().atMost(Duration.ofSeconds(50)).until(() -> rejected.size() >= 64);

    api.post("/v1/erasures", "{'subject': 'ann'}");

    awaitAccepted("erasure.acknowledged ann");
  }

  @Test
  void norDoRetriesThatAreSlowToFail() throws Exception {
    accepts =
        message -> {
          if (rejected.contains(message)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          }
          return !message.contains("stubborn");
        };
    deliverSince(0);
    List<String> subjects = IntStream.range(0, 250).mapToObj(i -> "'stubborn" + i + "'").toList();
    api.post("/v1/erasures/batch", "{'subjects': " + subjects + "}");
    await().atMost(Duration.ofSeconds(50)).until(() -> rejected.size() >= 250 + 50);

    api.post("/v1/erasures", "{'subject': 'ann'}");
    int before = rejected.size();

    awaitAccepted("erasure.acknowledged ann");
    assertThat(rejected.size() - before).isLessThan(80);
  }

  @Test
  void aStoreWhoseClockIsBehindHidesNoCompletion() throws Exception {
    api.post("/v1/erasures", "{'subject': 'ann'}");
    deliverSince(System.currentTimeMillis() + 1);
    api.post("/v1/erasures", "{'subject': 'bob'}");
    awaitAccepted("erasure.acknowledged bob");

    ApiFixture.STORES.forEach(store -> api.confirm(store, 2, 1_000));

    awaitAccepted("erasure.completed ann");
  }

  @Test
  void norOneInTheirMidst() throws Exception {
    accepts = message -> !message.contains("stubborn");
    deliverSince(0);
    List<String> subjects =
        IntStream.range(0, 400).mapToObj(i -> i == 200 ? "'ann'" : "'stubborn" + i + "'").toList();

    api.post("/v1/erasures/batch", "{'subjects': " + subjects + "}");

    awaitAccepted("erasure.acknowledged ann");
  }

  @Test
  void anEndpointThatOnceAnswersGoneStillGetsEverything() throws Exception {
    rejection = 410;
    accepts = message -> !rejected.isEmpty();
    deliverSince(0);
    api.post("/v1/erasures", "{'subject': 'ann'}");
    await().atMost(Duration.ofSeconds(50)).until(() -> !rejected.isEmpty());

    api.post("/v1/erasures", "{'subject': 'bob'}");

    awaitAccepted("erasure.acknowledged bob");
    awaitAccepted("erasure.acknowledged ann");
  }

  @Test
  void anEndpointThatIsGoneIsOnlyProbedAndLosesNothing() throws Exception {
    rejection = 410;
    List<Long> arrivals = new CopyOnWriteArrayList<>();
    int inFlight = 16;
    accepts = message -> arrivals.add(System.nanoTime()) && arrivals.size() > inFlight;
    List<String> subjects = IntStream.range(0, 40).mapToObj(i -> "'s" + i + "'").toList();
    api.post("/v1/erasures/batch", "{'subjects': " + subjects + "}");

    deliverSince(0);

    await().atMost(Duration.ofSeconds(50)).until(() -> Set.copyOf(accepted).size() == 40);
    assertThat(Duration.ofNanos(arrivals.get(inFlight) - arrivals.get(inFlight - 1)))
        .isGreaterThan(Duration.ofSeconds(4));
  }

  @Test
  void anAcknowledgementThatWaitedForALeaseHasTheCertificatesTime() throws Exception {
    deliverSince(0);
    StartRequest.Builder start = StartRequest.newBuilder().setClusterId("test").setBootId(1);
    api.authority.participants().start(start.setNode("ledger-0").setLeaseMs(1000).build()).join();
    api.post("/v1/erasures", "{'subject': 'ann'}");
    awaitAccepted("erasure.acknowledged ann");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    awaitAccepted("erasure.completed ann");

    Instant certified =
        Instant.parse(
            api.get("/v1/erasures/1/certificate").json().findValue("acknowledged_at").asText());
    assertThat(times.get("erasure.acknowledged ann")).isAfterOrEqualTo(certified);
    assertThat(times.get("erasure.completed ann")).isAfterOrEqualTo(certified);
  }

  @Test
  void anEndpointHearsOfEveryCompletionAfterItWasAddedAndOfNoEarlierOne() throws Exception {
    api.post("/v1/erasures/batch", "{'subjects': ['done', 'meanwhile', 'open']}");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    long added = System.currentTimeMillis() + 1;
    ApiFixture.STORES.forEach(store -> api.confirm(store, 2, added));
    deliverSince(added);
    awaitAccepted("erasure.completed meanwhile");

    ApiFixture.STORES.forEach(store -> api.confirm(store, 3, added));

    awaitAccepted("erasure.completed open");
    assertThat(accepted).containsOnly("erasure.completed meanwhile", "erasure.completed open");
  }

  @Test
  void aClockThatIsBehindTheEndpointsStartDropsNothingNew() throws Exception {
    deliverSince(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
    Controls controls = api.authority.operations().controls();
    await()
        .atMost(Duration.ofSeconds(50))
        .until(
            () -> controls.read(view -> view.controls().saved()).join().getDeliveriesCount() > 0);

    api.post("/v1/holds", "{'subject': 'ann', 'reason': 'Case 1'}");
    api.post("/v1/erasures/batch", "{'subjects': ['ann', 'bob']}");

    awaitAccepted("erasure.held ann");
    awaitAccepted("erasure.acknowledged bob");
  }

  @Test
  void anEndpointHearsThatAnErasureIsPartialAgainAndThenComplete() throws Exception {
    deliverSince(0);
    api.post("/v1/erasures", "{'subject': 'ann'}");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    awaitAccepted("erasure.completed ann");

    api.authority.operations().register("crm", 1, "olga").join();
    awaitAccepted("erasures.partial_again 1");
    api.confirm("crm", 1);
    awaitAccepted("erasures.complete_again 1");

    assertThat(accepted).hasSize(4);
  }

  @Test
  void soDoesOneWhoseAnswerToTheCompletionWasLost() throws Exception {
    rejection = 504;
    accepts = message -> !message.equals("erasure.completed ann");
    deliverSince(0);
    api.post("/v1/erasures", "{'subject': 'ann'}");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    await().atMost(Duration.ofSeconds(50)).until(() -> !rejected.isEmpty());

    api.authority.operations().register("crm", 1, "olga").join();

    awaitAccepted("erasures.partial_again 1");
    accepts = message -> true;
    api.confirm("crm", 1);
    awaitAccepted("erasures.complete_again 1");
    awaitAccepted("erasure.completed ann");
  }

  @Test
  void onlyAMessageThatNeedsItsTimeWaitsForTheAuditLog() throws Exception {
    auditLogIsAway = true;
    deliverSince(0);
    api.post("/v1/erasures", "{'subject': 'ann'}");
    api.post("/v1/holds", "{'subject': 'bob', 'reason': 'Case 1'}");
    api.post("/v1/erasures", "{'subject': 'bob'}");
    awaitAccepted("erasure.held bob");
    assertThat(accepted).doesNotContain("erasure.acknowledged ann");

    auditLogIsAway = false;

    awaitAccepted("erasure.acknowledged ann");
  }

  private void awaitAccepted(String message) {
    await().atMost(Duration.ofSeconds(50)).until(() -> accepted.contains(message));
  }

  private void deliverSince(long epochMs) throws IOException {
    receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        call -> {
          JsonNode body = Json.MAPPER.readTree(call.getRequestBody().readAllBytes());
          String message =
              body.get("type").asText()
                  + " "
                  + body.at("/data/subject").asText()
                  + body.at("/data/erasure_ids/0").asText();
          times.put(message, Instant.parse(body.get("timestamp").asText()));
          boolean welcome = accepts.test(message);
          (welcome ? accepted : rejected).add(message);
          call.sendResponseHeaders(welcome ? 204 : rejection, -1);
          call.close();
        });
    receiver.start();
    String url = "http://127.0.0.1:" + receiver.getAddress().getPort();
    Webhook desk = new Webhook("desk", url, List.of(Webhook.newSecret()), epochMs);
    webhooks =
        new Webhooks(
            Node.of(api.config.withWebhooks(List.of(desk))),
            api.authority.operations().controls(),
            erasures -> {
              if (auditLogIsAway) {
                throw new UnavailableException("The audit group has no leader");
              }
              return api.proof.acknowledgedAtMs(erasures);
            });
  }
}
