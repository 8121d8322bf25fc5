package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A ledger and its copy with three subjects' rows, and the operator's steps in a recovery. */
abstract class RecoveryFixture {
  static final List<String> AUTHORITY = List.of("authority-0", "authority-1", "authority-2");
  static final String LEDGER = "ledger-0";
  static final String COPY = "copy-0";
  static final int REFUSED = 4;

  @TempDir Path dir;
  TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy());
    for (String subject : List.of("ann", "bo", "cy")) {
      cluster.put(LEDGER, subject, 1, "row").expect(200);
      cluster.awaitCount(COPY, subject, 1);
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** Copies the disks by hand, makes changes, and puts the copies back. */
  void rollBackTheDisksAfter(Runnable changes) throws IOException {
    List<Path> disks = new ArrayList<>();
    for (String node : AUTHORITY) {
      disks.add(cluster.copyDisk(node));
    }
    changes.run();
    for (String node : AUTHORITY) {
      cluster.swapDisk(node, disks.remove(0));
    }
    for (String node : AUTHORITY) {
      cluster.node(node).start();
    }
  }

  /** Waits until the authority's status says that its disks are old. */
  void awaitExposed() {
    soon()
        .until(
            () ->
                cluster
                    .send(AUTHORITY.get(0), cluster.tokens.auditor(), "GET", "/v1/holds/counts", "")
                    .body()
                    .contains("cenotaph recover"));
  }

  void awaitDiverged() {
    for (String store : List.of(LEDGER, COPY)) {
      soon().until(() -> status(store).contains("diverged"));
    }
  }

  void wipeAuthority() throws IOException {
    for (String node : AUTHORITY) {
      cluster.wipe(node);
    }
    bringToGates();
  }

  void bringToGates() throws IOException {
    AUTHORITY.forEach(node -> cluster.node(node).kill());
    restartToGate("authority-1");
    restartToGate("authority-2");
  }

  void restartToGate(String node) throws IOException {
    cluster.processes.stop(node);
    cluster.node(node).start();
    awaitListening(node);
  }

  void awaitListening(String node) {
    soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
  }

  String status(String store) {
    return cluster.send(store, cluster.tokens.operator(), "GET", "/v1/status", "").body();
  }

  void assertErased(String... subjects) {
    for (String subject : subjects) {
      assertThat(cluster.firstCount(LEDGER, subject)).isZero();
      assertThat(cluster.firstCount(COPY, subject)).isZero();
      cluster.put(LEDGER, subject, 1, "late").expect(409);
    }
  }

  String hold(String subject) {
    Map<String, String> hold = Map.of("subject", subject, "reason", "Case 7");
    return cluster.operate("POST", "/v1/holds", hold).expect(201).text("id");
  }

  List<JsonNode> recoveries() {
    return events("authority_recovered");
  }

  List<JsonNode> events(String type) {
    return cluster.look("/v1/audit").items().stream()
        .filter(event -> event.get("type").asText().equals(type))
        .toList();
  }

  String backup() throws IOException {
    return Json.MAPPER
        .readTree(Hosts.command(Map.of(), 0, dir, "backup", "authority-1", "--json"))
        .get("path")
        .asText();
  }

  String run(int exitCode, String... arguments) throws IOException {
    List<String> confirmed = new ArrayList<>(List.of(arguments));
    confirmed.add("--yes");
    return Hosts.command(Map.of(), exitCode, dir, confirmed.toArray(String[]::new));
  }

  static String mode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  static void has(JsonNode object, String field, String value) {
    assertThat(object.path(field).asText()).as(object.toString()).isEqualTo(value);
  }
}
