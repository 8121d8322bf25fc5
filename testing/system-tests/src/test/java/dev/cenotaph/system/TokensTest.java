package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.ClientOptions;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokensGrpc;
import dev.cenotaph.protocol.v1.WatchTokensRequest;
import dev.cenotaph.system.TestCluster.Answer;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens that are created and revoked while the cluster runs. */
class TokensTest {
  private TestCluster cluster;

  @BeforeEach
  void up(@TempDir Path dir) throws IOException {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
            new StoreSpec("notes", StoreKind.KEY_VALUE, 1, null));
    cluster = TestCluster.up(dir, new Topology(3, stores));
    cluster.awaitWitnesses("ledger-0", "notes-0");
  }

  @AfterEach
  void down() {
    cluster.close();
  }

  @Test
  void aWritersTokenWorksOnlyOnItsStoresAndOnlyUntilItIsRevoked() throws Exception {
    String token = create("billing", "writer", "ledger");
    soon().until(() -> put("ledger-0", token) == 200);
    soon().until(() -> put("notes-0", token) == 403);
    Write write = Write.put("ann", 1, "key", ByteString.copyFromUtf8("value"));
    try (CenotaphClient client = cluster.client(token)) {
      assertThat(client.store("ledger").write(write).join()).isInstanceOf(Outcome.Accepted.class);
      assertThat(client.store("notes").write(write).join()).isNotInstanceOf(Outcome.Accepted.class);

      cli(Map.of(), 0, "token", "revoke", "billing");
      soon().until(() -> put("ledger-0", token) == 401);
      Write onTheOpenStream = Write.put("bob", 1, "key", ByteString.copyFromUtf8("value"));
      assertThat(client.store("ledger").write(onTheOpenStream).join())
          .isNotInstanceOf(Outcome.Accepted.class);
    }
    assertThat(cluster.count("ledger-0", "bob")).isZero();
    assertThat(cluster.count("notes-0", "ann")).isZero();
    cluster.put("ledger-0", "bob", 1, "key").expect(200);
    assertThat(cluster.look("/v1/tokens").body())
        .contains("billing")
        .doesNotContain(token, "sha256");
    assertThat(cluster.look("/v1/audit?type=token_revoked").items()).hasSize(1);
    assertThat(cli(Map.of(), 4, "token", "create", "billing", "--role", "writer"))
        .contains("already named");
  }

  @Test
  void aRevocationReachesANodeThatWasDownAndOutlastsARestartWithNoAuthority() throws IOException {
    String fresh = create("fresh", "writer");
    cluster.node("ledger-0").kill();
    cluster.operate("POST", "/v1/tokens/writer/revoke", Map.of()).expect(200);
    cluster.node("ledger-0").start();
    assertThat(firstAnswer(cluster.tokens.writer())).isEqualTo(401);
    soon().until(() -> put("ledger-0", fresh) == 200);

    cluster.processes.down();
    cluster.node("ledger-0").start();
    assertThat(firstAnswer(cluster.tokens.writer())).isEqualTo(401);
    cluster.send("ledger-0", fresh, "GET", "/v1/status", "").expect(200);
  }

  @Test
  void aNodeThatMissedTokenChangesNeitherDeniesTheNewTokenNorServesTheRevokedOne()
      throws Exception {
    cluster.node("ledger-0").kill();
    String fresh = create("fresh", "writer");
    cluster.operate("POST", "/v1/tokens/writer/revoke", Map.of()).expect(200);
    cluster.processes.down();
    cluster.node("ledger-0").start();

    assertThat(firstAnswer(fresh)).isEqualTo(421);
    assertThat(put("ledger-0", "not a token")).isEqualTo(401);
    try (CenotaphClient client =
        new CenotaphClient(
            cluster.layout.cluster(),
            fresh,
            ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)))) {
      Write write = Write.put("ann", 1, "key", ByteString.copyFromUtf8("value"));
      assertThat(client.store("ledger").write(write).join()).isNotInstanceOf(Outcome.Invalid.class);
    }

    // A write waits at the gate for the authority, so the one that is there when it returns is old.
    CompletableFuture<Integer> revoked =
        CompletableFuture.supplyAsync(
            () ->
                soon().until(() -> put("ledger-0", cluster.tokens.writer()), code -> code != 503));
    List.of("authority-0", "authority-1", "authority-2", "notes-0")
        .forEach(name -> Io.run(cluster.node(name)::start));
    assertThat(revoked.join()).isEqualTo(401);
    assertThat(cluster.firstCount("ledger-0", "probe")).isZero();
    soon().until(() -> put("ledger-0", fresh) == 200);
  }

  @Test
  void theFirstOperatorCanBeRevokedButNeverTheLast() throws IOException {
    assertThat(cli(Map.of(), 4, "token", "revoke", "operator")).contains("last operator");
    String dpo = create("dpo", "operator");
    Map<String, String> asDpo = Map.of("CENOTAPH_TOKEN", dpo);
    cli(asDpo, 0, "token", "revoke", "operator");
    for (String node : List.of("authority-0", "authority-1", "authority-2", "notes-0")) {
      soon()
          .until(
              () ->
                  cluster.send(node, cluster.tokens.operator(), "GET", "/metrics", "").status()
                      == 401);
    }
    assertThat(cli(asDpo, 4, "token", "revoke", "dpo")).contains("last operator");
    Answer erasure =
        cluster
            .send("authority-1", dpo, "POST", "/v1/erasures", "{\"subject\": \"ann\"}")
            .expect(202);
    assertThat(erasure.text("requested_by")).isEqualTo("dpo");
  }

  @Test
  void aRecoveryFromAnOldBackupKeepsRevocationsAndStartsNoHeldRequest() throws IOException {
    String token = create("leaver", "auditor");
    String expiry = Instant.now().plus(Duration.ofDays(1)).toString();
    cluster
        .operate(
            "POST", "/v1/holds", Map.of("subject", "ann", "reason", "Case", "expires_at", expiry))
        .expect(201);
    String held =
        cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).expect(423).text("id");
    Answer backup = cluster.operate("POST", "/v1/backup", Map.of()).expect(200);
    Path saved =
        Files.copy(Path.of(backup.text("path")), cluster.layout.dir().resolve("saved.zip"));
    cluster.operate("POST", "/v1/tokens/leaver/revoke", Map.of()).expect(200);
    soon().until(() -> cluster.send("ledger-0", token, "GET", "/v1/status", "").status() == 401);

    restoreFrom(saved);

    assertThat(cluster.send("authority-0", token, "GET", "/v1/me", "").status()).isEqualTo(401);
    assertThat(cluster.erasure(held).get("state").asText()).isEqualTo("held");
    assertThat(cluster.erasure(held).at("/holds/0/expires_at").isTextual()).isTrue();
  }

  @Test
  void afterARecoveryAStoreCannotMakeUpARevocation() throws IOException {
    String token = create("bystander", "auditor");
    Path backup = Path.of(cluster.operate("POST", "/v1/backup", Map.of()).expect(200).text("path"));
    restoreFrom(Files.copy(backup, cluster.layout.dir().resolve("saved.zip")));
    Supplier<Integer> status =
        () -> cluster.send("authority-0", token, "GET", "/v1/me", "").status();
    soon().until(() -> status.get() == 200);

    Token.Builder claim =
        Token.newBuilder()
            .setSha256(Grant.of("bystander", Role.AUDITOR, token).tokenSha256())
            .setRevokedIn(1);
    ManagedChannel store =
        Channels.peer(cluster.layout.config("ledger-0"), cluster.layout.spec("authority-0").rpc());
    try {
      TokensGrpc.newBlockingStub(store)
          .withDeadlineAfter(1, TimeUnit.MINUTES)
          .watch(WatchTokensRequest.newBuilder().addRevoked(claim).build())
          .next();
      for (int looks = 0; looks < 300 && status.get() != 401; looks++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    } finally {
      store.shutdownNow();
    }

    assertThat(status.get()).isEqualTo(200);
  }

  private void restoreFrom(Path saved) throws IOException {
    for (int i = 0; i < 3; i++) {
      cluster.wipe("authority-" + i);
    }
    cluster.node("authority-1").start();
    cluster.node("authority-2").start();
    soon().until(() -> cluster.send("authority-1", "", "GET", "/readyz", "").status() != 0);
    soon().until(() -> cluster.send("authority-2", "", "GET", "/readyz", "").status() != 0);
    assertThat(cli(Map.of(), 0, "restore", "authority-0", "--from", saved.toString(), "--yes"))
        .contains("legal holds");
  }

  private String create(String name, String role, String... stores) {
    return cluster
        .operate(
            "POST", "/v1/tokens", Map.of("name", name, "role", role, "stores", List.of(stores)))
        .expect(201)
        .text("token");
  }

  private int firstAnswer(String token) {
    return soon().until(() -> put("ledger-0", token), status -> status != 0);
  }

  private int put(String node, String token) {
    return cluster
        .send(node, token, "PUT", "/v1/subjects/probe/rows/k", "v", "Cenotaph-Generation", "1")
        .status();
  }

  private String cli(Map<String, String> environment, int exitCode, String... arguments)
      throws IOException {
    return Hosts.command(environment, exitCode, cluster.layout.dir(), arguments);
  }
}
