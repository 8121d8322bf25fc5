package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.launcher.WebhooksFile;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.system.Receiver.Attempt;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Webhooks and alerts, with a receiver on loopback. */
class WebhooksTest {
  private volatile boolean broken = true;

  @Test
  void messagesAreSignedAndRetriedUnderOneIdAcrossALeaderChange(@TempDir Path dir)
      throws Exception {
    try (Receiver receiver = new Receiver();
        TestCluster cluster = new TestCluster(dir, TestCluster.ledgerAndCopy())) {
      String secret = configure(dir, receiver);
      assertThat(cli(dir, 2, "webhook", "add", "plain", "http://example.invalid/"))
          .contains("https");
      cluster.processes.up();

      receiver.answer = body -> body.contains("stubborn") ? 307 : 204;
      cluster.erase("stubborn");
      cluster
          .operate("POST", "/v1/erasures", Map.of("subject", "ann", "ticket", "T-1"))
          .expect(202);
      cluster
          .operate("POST", "/v1/holds", Map.of("subject", "bob", "reason", "Privileged"))
          .expect(201);
      cluster.operate("POST", "/v1/erasures", Map.of("subject", "bob")).expect(423);
      JsonNode completed = receiver.awaitAccepted("erasure.completed", "ann").json();
      assertThat(completed.at("/data/ticket").asText()).isEqualTo("T-1");
      assertThat(completed.at("/data/nothing_found").asBoolean()).isTrue();
      assertThat(receiver.awaitAccepted("erasure.held", "bob").body()).doesNotContain("Privileged");
      soon().until(() -> receiver.of("erasure.acknowledged", "stubborn").size() >= 2);
      assertThat(cli(dir, 0, "webhook", "list")).contains("Status 307");

      String leader = new HttpApi(cluster.layout.cluster(), cluster.tokens.operator()).leader();
      cluster.node(leader).kill();
      receiver.answer = body -> 204;
      receiver.awaitAccepted("erasure.completed", "stubborn");

      List<Attempt> tries = receiver.of("erasure.acknowledged", "stubborn");
      assertThat(tries.stream().map(one -> one.id() + one.body()).distinct()).hasSize(1);
      assertThat(receiver.attempts.stream().map(Attempt::id).distinct()).hasSize(5);
      assertThat(receiver.of("erasure.acknowledged", "bob")).isEmpty();
      for (Attempt attempt : receiver.attempts) {
        assertThat(attempt.path()).isEqualTo("/hook");
        assertThat(attempt.signedWith(secret)).isTrue();
      }
    }
  }

  @Test
  void aSubjectThatKeepsFailingRaisesAnAlertUntilItsCheckPasses(@TempDir Path dir)
      throws IOException {
    Topology topology =
        new Topology(3, List.of(new StoreSpec("own", StoreKind.KEY_VALUE, 1, null)));
    Verifier verifier = targets -> targets.stream().mapToLong(target -> broken ? 1 : 0).toArray();
    try (Receiver receiver = new Receiver();
        TestCluster cluster = new TestCluster(dir, topology);
        ThreadLoop loop = new ThreadLoop("engine");
        LiveParticipant own =
            new LiveParticipant(
                cluster.layout.config("own-0"),
                new LiveParticipant.Store(
                    new Idle(), verifier, loop, dir.resolve("fences"), dir.resolve("spool")),
                new SimpleMeterRegistry())) {
      configure(dir, receiver);
      own.participant().open();
      for (int i = 0; i < 3; i++) {
        cluster.node("authority-" + i).start();
      }
      String id = cluster.erase("ann");
      // Left alone, the back-off would take far longer than a test waits to get this far.
      soon()
          .until(
              () -> {
                cluster.operate("POST", "/v1/erasures/" + id + "/retry", Map.of()).expect(202);
                return cluster.erasure(id).at("/stores/own/attempts").asInt() >= 16;
              });
      assertThat(cli(dir, 0, "alerts")).contains("ann", "own-0", "verifier found 1");
      assertThat(cluster.look("/metrics").body()).contains("cenotaph_alerts_open 1.0");
      receiver.awaitAccepted("alert.raised", "ann");
      assertThat(receiver.of("erasure.completed", "ann")).isEmpty();

      broken = false;
      cluster.operate("POST", "/v1/stores/own/retry", Map.of()).expect(200);
      receiver.awaitAccepted("alert.cleared", "ann");
      receiver.awaitAccepted("erasure.completed", "ann");
      // The test's own participant has no port on which the authority could ask after its health.
      assertThat(cluster.look("/v1/alerts").items())
          .map(alert -> alert.path("type").asText() + " " + alert.path("node").asText())
          .isSubsetOf("node_down own-0");
    }
  }

  private static String configure(Path dir, Receiver receiver) throws IOException {
    cli(dir, 0, "webhook", "add", "desk", receiver.url());
    return WebhooksFile.read(dir).get(0).secrets().get(0);
  }

  private static String cli(Path dir, int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, dir, arguments);
  }

  private static final class Idle implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) {
      return new long[targets.size()];
    }

    @Override
    public void commit(Positions progress) {}

    @Override
    public Positions progress() {
      return Positions.NONE;
    }
  }
}
