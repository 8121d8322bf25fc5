package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.http.RemovalNote;
import dev.cenotaph.launcher.AuthorityEdits;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The authority's members change, from the command line, while apps write and erase. */
class AuthorityMembersTest {
  private static final String MEMBERS = "/v1/authority/members";
  private static final int REFUSED = 4;

  @TempDir Path dir;

  private TestCluster cluster;

  @AfterEach
  void stop() throws IOException {
    if (cluster != null) {
      reopen();
      cluster.close();
    }
  }

  @Test
  void everyMemberIsReplacedWithNoFailedWriteAndAnEarlierBackupStillRecovers() throws Exception {
    try (TestCluster first = TestCluster.up(dir, TestCluster.ledgerAndCopy().withHubs(1))) {
      cluster = first;
      Path backup =
          Files.copy(
              Path.of(
                  Json.MAPPER
                      .readTree(run(0, "backup", "authority-1", "--json"))
                      .get("path")
                      .asText()),
              dir.resolve("backup"));
      Path formerConfig =
          Files.copy(first.node("authority-1").folder().config(), dir.resolve("former.json"));
      assertThat(run(REFUSED, "authority", "remove", "authority-0", "--yes"))
          .contains("add one first");

      try (CenotaphClient app = first.client(first.tokens.writer());
          CenotaphClient operator = first.client(first.tokens.operator());
          SteadyWriter writer = new SteadyWriter(app.store("ledger"));
          SteadyEraser eraser = new SteadyEraser(operator.authority(), app.store("ledger"))) {
        eraser.awaitMore(1);
        first.node("authority-2").kill();
        assertThat(run(0, "authority", "add", "--wait")).contains("authority-3 has joined");
        run(0, "authority", "remove", "authority-2", "--yes");
        run(0, "authority", "add", "--wait");
        run(0, "authority", "add", "--wait");
        run(0, "authority", "remove", "authority-0", "--yes");
        assertThat(run(0, "authority", "remove", "authority-1", "--yes"))
            .contains("members are authority-3, authority-4, authority-5.");

        writer.awaitMore(50);
        writer.checkAllAreStored();
        eraser.awaitMore(3);
        eraser.finish();
      }
      assertThat(first.processes.nodes())
          .filteredOn(LocalNode::isRunning)
          .extracting(LocalNode::name)
          .containsExactly("ledger-0", "copy-0", "hub-0");
      Files.move(formerConfig, first.node("authority-1").folder().config());
      first.wipe("authority-1");
      // As if it had been dead when it was removed.
      Files.deleteIfExists(first.node("authority-1").folder().path().resolve(RemovalNote.FILE));
      first.node("authority-1").start();

      reopen();
      soon()
          .until(
              () ->
                  cluster.look("/v1/nodes").items().stream()
                      .allMatch(node -> node.get("state").asText().equals("serving")));
      checkTheApi();
      recoverFrom(backup);
      assertThat(first.node("authority-1").isReady()).isFalse();
    }
  }

  private void checkTheApi() throws IOException {
    ApiFile api = new ApiFile(cluster);
    Map<String, Object> again = addition(cluster.layout.spec("authority-3"));
    api.checkRequest("POST " + MEMBERS, Json.MAPPER.valueToTree(again));
    api.checkAnswer("POST " + MEMBERS, cluster.operate("POST", MEMBERS, again).expect(200));
    String removal = MEMBERS + "/authority-0/remove";
    api.checkAnswer("POST " + removal, cluster.operate("POST", removal, Map.of()).expect(200));

    cluster.operate("POST", MEMBERS + "/ledger-0/remove", Map.of()).expect(404);
    again.put("name", "authority-0");
    assertThat(cluster.operate("POST", MEMBERS, again).expect(409).body())
        .contains("not used again");
    for (String address :
        List.of("", "127.0.0.1", "127.0.0.1:1/x", "127.0.0.1:99999", "elsewhere.invalid:1")) {
      again.put("rpc", address);
      cluster.operate("POST", MEMBERS, again).expect(400);
    }
    assertThat(cluster.look("/v1/audit?type=authority_member_removed").items()).hasSize(3);
    assertThat(cluster.look("/v1/nodes").items())
        .extracting(node -> node.get("name").asText())
        .startsWith("authority-3", "authority-4", "authority-5");
  }

  private void recoverFrom(Path backup) throws IOException {
    for (NodeSpec member : cluster.layout.cluster().map().authority()) {
      cluster.wipe(member.name());
    }
    for (String member : List.of("authority-4", "authority-5")) {
      cluster.node(member).start();
      soon().until(() -> cluster.send(member, "", "GET", "/readyz", "").status() != 0);
    }
    run(0, "restore", "authority-3", "--from", backup.toString(), "--yes");

    soon().until(() -> cluster.put("ledger-0", "ann", 1, "row").status() == 200);
    cluster.put("ledger-0", SteadyEraser.subject(0), 1, "late").expect(409);
    assertThat(run(0, "authority", "list"))
        .containsPattern("authority-5 +member")
        .containsPattern("authority-0 +removed");
  }

  @Test
  void aChangeOutlivesACrashOfEverythingAndCanBeGivenUp() throws Exception {
    try (TestCluster first = TestCluster.up(dir, TestCluster.ledgerAndCopy())) {
      cluster = first;
      first.erase("ann");
      assertThat(run(0, "authority", "add")).contains("authority-3 is joining");
      reopen();
      cluster.processes.killAll();
      cluster.processes.up();
      awaitNoChange();

      // With no store node to witness it, the removal cannot end.
      List.of("ledger-0", "copy-0").forEach(store -> cluster.node(store).kill());
      cluster.operate("POST", MEMBERS + "/authority-1/remove", Map.of()).expect(200);
      assertThat(run(REFUSED, "authority", "add")).contains("authority-1 is still leaving");
      cluster.processes.killAll();
      for (LocalNode node : cluster.processes.nodes()) {
        node.start();
      }
      awaitNoChange();
      soon().until(() -> !cluster.node("authority-1").isRunning());
      run(0, "authority", "remove", "authority-1", "--yes");

      // The command was cut short before it could start the node, whose draft is from above.
      NodeConfig draft = new AuthorityEdits(dir).find("authority-4").orElseThrow();
      cluster.operate("POST", MEMBERS, addition(draft.self())).expect(200);
      assertThat(run(0, "authority", "remove", "authority-4", "--yes"))
          .contains("members are authority-0, authority-2, authority-3.");
      reopen();
      soon().until(() -> cluster.put("ledger-0", "ann", 1, "late").status() == 409);
      cluster.awaitComplete(cluster.erase("bo"));

      soon().until(this::aLeaderThatIsStoppedHandsOver);
    }
  }

  @Test
  void anInterruptedAdditionIsFinishedThoughTheAuthorityWaitsForItsNode() throws Exception {
    try (TestCluster first = TestCluster.up(dir, TestCluster.ledgerAndCopy())) {
      cluster = first;
      AuthorityEdits files = new AuthorityEdits(dir);
      NodeConfig draft = files.draft(List.of(), null);
      files.noteUnreported(draft.name());
      Map<String, Object> addition = addition(draft.self());
      addition.put("token_sha256", Grant.of(draft.name(), Role.NODE, draft.token()).tokenSha256());
      cluster.operate("POST", MEMBERS, addition).expect(200);
      cluster.processes.down();
      cluster.processes.startAll();

      assertThat(run(0, "authority", "add", "--wait")).contains("authority-3 has joined");
    }
  }

  @Test
  void aDeployedMemberMovesToAnotherHostOverTls() throws Exception {
    try (Hosts hosts = new Hosts(dir)) {
      hosts.initUnplaced(List.of("ledger"), Map.of("copies", 1));
      for (int host = 0; host < 3; host++) {
        hosts.install(host);
      }
      hosts.run(0, hosts.home(0), "up", "--wait");
      String moved = hosts.layout(2).nodes().get(0);
      assertThat(hosts.run(2, hosts.office(), "authority", "add")).contains("--host");

      hosts.run(0, hosts.office(), "authority", "add", "--host", Hosts.ADDRESSES.get(1));
      hosts.copyBundle(1);
      hosts.run(0, hosts.home(1), "up", "--wait");
      soon()
          .until(
              () ->
                  hosts
                      .run(0, hosts.office(), "authority", "list")
                      .contains("authority-3    member"));
      // This is what a command leaves that is interrupted while it waits.
      new AuthorityEdits(hosts.office()).noteUnreported("authority-3");
      assertThat(hosts.run(0, hosts.office(), "authority", "add", "--host", Hosts.ADDRESSES.get(1)))
          .contains("authority-3 has joined");
      hosts.run(0, hosts.office(), "authority", "remove", moved, "--yes");
      soon().until(() -> !LocalCluster.of(hosts.layout(2)).node(moved).isRunning());
      checkItStaysRemovedWithoutItsData(LocalCluster.of(hosts.layout(2)).node(moved));

      // Host 0 still has its first bundle, which knows nothing of either change.
      hosts.run(0, hosts.home(0), "down");
      hosts.run(0, hosts.home(0), "up", "--wait");
      hosts.run(0, hosts.office(), "erase", "ann", "--yes", "--wait");

      List<NodeSpec> members = hosts.cluster().map().authority();
      hosts.initAgain(0);
      assertThat(hosts.cluster().map().authority()).isEqualTo(members).hasSize(3);
    }
  }

  private static void checkItStaysRemovedWithoutItsData(LocalNode removed) throws IOException {
    MoreFiles.deleteRecursively(removed.folder().data(), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.delete(removed.folder().output());
    removed.start();
    soon().until(() -> !removed.isRunning());
    assertThat(removed.folder().output()).content().contains("has been removed");
  }

  /** On a busy machine an election can come first, so the caller tries again. */
  private boolean aLeaderThatIsStoppedHandsOver() throws IOException {
    for (NodeSpec member : cluster.layout.cluster().map().authority()) {
      String name = member.name();
      if (cluster
          .send(name, cluster.tokens.auditor(), "GET", "/v1/cluster", "")
          .expect(200)
          .json()
          .hasNonNull("leader")) {
        Path log = cluster.node(name).folder().messages();
        int before = Files.readString(log).length();
        cluster.processes.stop(name);
        if (Files.readString(log).indexOf("Handed the fence group over", before) >= 0) {
          return true;
        }
        cluster.restart(name);
      }
    }
    return false;
  }

  private static Map<String, Object> addition(NodeSpec node) {
    return new HashMap<>(
        Map.of(
            "name",
            node.name(),
            "http",
            node.http(),
            "rpc",
            node.rpc(),
            "raft",
            node.raft(),
            "token_sha256",
            "0".repeat(64)));
  }

  private void awaitNoChange() {
    soon().until(() -> !cluster.look(MEMBERS).expect(200).json().get("changing").asBoolean());
  }

  private void reopen() throws IOException {
    cluster = new TestCluster(Layout.open(dir));
  }

  private String run(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, dir, arguments);
  }
}
