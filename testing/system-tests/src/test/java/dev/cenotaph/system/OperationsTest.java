package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Release;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an operator watches a cluster by: its metrics, its logs and the audit of its upkeep. */
class OperationsTest extends SharedCluster {
  private static final Pattern METRIC = Pattern.compile("cenotaph_[a-z_]+");

  /** This cluster has no queue or agent, so HealthTest and StoreReportsTest look for these. */
  private static final Set<String> ELSEWHERE =
      Set.of("cenotaph_queue_depth", "cenotaph_queue_dead_letters", "cenotaph_agent_standing_by");

  private static final List<String> AUTHORITY =
      List.of("authority-0", "authority-1", "authority-2");

  @Test
  void everyMetricThatTheRulesOrTheManualNameIsExported() throws IOException {
    List<String> exported =
        Stream.of("authority-0", "ledger-0", "copy-0")
            .flatMap(this::scrape)
            .flatMap(OperationsTest::names)
            .toList();
    for (String file :
        List.of(
            "examples/prometheus/alerts.yml",
            "examples/prometheus/grafana-dashboard.json",
            "docs/monitoring.md")) {
      List<String> named =
          names(Files.readString(Path.of("../..", file)))
              .filter(name -> !ELSEWHERE.contains(name))
              .toList();
      assertThat(named).hasSizeGreaterThan(10).isSubsetOf(exported);
    }
  }

  @Test
  void everyNodeExportsItsRelease() {
    for (String node : List.of("authority-0", "ledger-0")) {
      assertThat(scrape(node))
          .anyMatch(
              line -> line.startsWith("cenotaph_build_info{version=\"" + Release.VERSION + "\"}"));
    }
  }

  @Test
  void metricsFollowAnErasureThroughAnOutage() throws IOException {
    cluster.put("ledger-0", "ann", 1, "k").expect(200);
    assertThat(metric("ledger-0", "cenotaph_log_sync_seconds_count")).isPositive();
    soon().until(() -> metric("ledger-0", "cenotaph_barrier_round_trip_seconds_count") > 0);

    cluster.node("copy-0").kill();
    cluster.erase("ann");
    String due = Instant.now().plusSeconds(5).toString();
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "bob", "due_at", due)).expect(202);
    awaitMetric("cenotaph_erase_acknowledgement_seconds_count", 2);
    awaitMetric("cenotaph_erasures_partial", 2);
    awaitMetric("cenotaph_erasures_overdue", 1);
    awaitMetric("cenotaph_store_backlog{store=\"copy\"}", 2);
    awaitMetric("cenotaph_store_backlog{store=\"ledger\"}", 0);
    assertThat(metric("authority-0", "cenotaph_erasures_oldest_partial_seconds")).isPositive();

    cluster.restart("copy-0");
    awaitMetric("cenotaph_erasures_partial", 0);
    awaitMetric("cenotaph_erasures_overdue", 0);
    awaitMetric("cenotaph_erasures_oldest_partial_seconds", 0);
  }

  @Test
  void logsAreJsonLines() throws IOException {
    List<String> lines = Files.readAllLines(cluster.node("ledger-0").folder().messages());
    assertThat(lines).isNotEmpty();
    for (String line : lines) {
      assertThat(Json.MAPPER.readTree(line).fieldNames())
          .toIterable()
          .contains("timestamp", "level", "loggerName", "formattedMessage");
    }
  }

  @Test
  void upkeepIsAuditedByNameEvenDuringAnOutage() throws IOException {
    ask("ledger-0", "/v1/scrub").expect(200);
    ask("ledger-0", "/v1/accept-loss").expect(409);
    ask("authority-1", "/v1/backup").expect(200);

    AUTHORITY.forEach(node -> cluster.node(node).kill());
    ask("ledger-0", "/v1/backup").expect(200);
    cluster.node("ledger-0").kill();
    Restore.newest(cluster.layout.config("ledger-0"), "lost to damage");
    Restore.newest(cluster.layout.config("ledger-0"), "dana");
    Path spool = cluster.node("ledger-0").folder().auditSpool().resolve("spool");
    String spooled = Files.readString(spool, StandardCharsets.ISO_8859_1);
    Files.writeString(spool, spooled.replace("lost to", "LOST to"), StandardCharsets.ISO_8859_1);
    cluster.processes.up();

    awaitAudited("scrub_requested", "operator on ledger-0");
    awaitAudited("accept_loss_requested", "operator on ledger-0");
    awaitAudited("backup_requested", "operator on authority-1", "operator on ledger-0");
    awaitAudited("restore_requested", "dana on ledger-0");
    awaitAudited("spool_damaged", "ledger-0 on ledger-0");
  }

  private TestCluster.Answer ask(String node, String path) {
    return cluster.send(node, cluster.tokens.operator(), "POST", path, "");
  }

  private void awaitAudited(String type, String... expected) {
    soon()
        .untilAsserted(
            () ->
                assertThat(cluster.look("/v1/audit?type=" + type).items())
                    .map(OperationsTest::whoAndWhere)
                    .containsExactlyInAnyOrder(expected));
  }

  private static String whoAndWhere(JsonNode event) {
    return event.path("by").asText() + " on " + event.path("node").asText();
  }

  private void awaitMetric(String name, double value) {
    soon().untilAsserted(() -> assertThat(metric("authority-0", name)).as(name).isEqualTo(value));
  }

  /** The sum over its labels, or NaN if it is not exported. */
  private double metric(String node, String name) {
    return scrape(node)
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  private Stream<String> scrape(String node) {
    String text = cluster.send(node, cluster.tokens.auditor(), "GET", "/metrics", "").body();
    return text.lines().filter(line -> !line.startsWith("#"));
  }

  private static Stream<String> names(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group);
  }
}
