package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.HeadRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.ParticipationGrpc;
import dev.cenotaph.protocol.v1.ParticipationGrpc.ParticipationBlockingStub;
import dev.cenotaph.protocol.v1.Receipt;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A cluster from "cenotaph init", with TLS on, each of whose hosts has an address of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeploymentTest {
  private static final List<String> STORES = List.of("ledger", "notes");

  private Hosts hosts;

  @BeforeAll
  void deploy(@TempDir Path root) throws IOException {
    hosts = new Hosts(root);
    hosts.init(STORES);
    for (int host = 0; host < 3; host++) {
      hosts.install(host);
    }
    awaitServing();
  }

  @AfterAll
  void stop() {
    hosts.close();
  }

  @Test
  void clientsAndOperatorsWorkOverTls() throws IOException {
    assertThat(put("ledger", "ann")).isInstanceOf(Outcome.Accepted.class);
    assertThat(operate("export", "ann")).contains("\"store\":\"ledger\"");
    operate("backup", "ledger-0");
    assertThat(operate("erase", "ann", "--yes", "--wait", "--json")).contains("complete");
    assertThat(put("ledger", "ann")).isInstanceOf(Outcome.Erased.class);
    assertThat(operate("audit", "ann", "--json")).contains("write_refused");

    hosts.run(0, hosts.home(0), "stop", "ledger-0");
    hosts.run(0, hosts.home(0), "restore", "ledger-0");
    hosts.run(0, hosts.home(0), "start", "ledger-0", "--wait");
    assertThat(operate("export", "ann")).doesNotContain("\"store\"");
    operate("status");
  }

  @Test
  void aHostActsOnItsOwnNodesAlone() throws IOException {
    assertThat(hosts.run(2, hosts.home(0), "stop", "notes-0")).contains("runs on another host");
    assertThat(hosts.run(2, hosts.home(0), "erase", "bo", "--yes")).contains("holds no token");
    assertThat(hosts.run(2, hosts.office(), "up")).contains("run on its hosts");
  }

  @Test
  void aNodeConfirmsOnlyAsItself() throws IOException {
    NodeConfig ledger = hosts.layout(0).config("ledger-0");
    Receipt forNotes =
        Receipt.newBuilder().setFrom(Incarnation.newBuilder().setNode("notes-0")).build();
    assertThat(status(Channels.peer(ledger, authority()), stub -> stub.confirm(forNotes)))
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }

  @Test
  void aWrongOrMissingCertificateIsTurnedAway(@TempDir Path elsewhere) throws IOException {
    NodeConfig ledger = hosts.layout(0).config("ledger-0");
    String ca = ledger.tls().caPem();
    Tls foreign;
    try (Hosts others = new Hosts(elsewhere)) {
      others.init(STORES);
      foreign =
          NodeConfig.read(others.office().resolve("hosts/localhost/nodes/ledger-0/node.json"))
              .tls();
    }

    assertThat(head(Channels.peer(ledger, authority()))).isEqualTo(Status.Code.OK);
    assertThat(head(Channels.client(authority(), ledger.token(), ca)))
        .as("no certificate")
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(head(peer(ledger, hosts.layout(1).config("notes-0").tls())))
        .as("another node's certificate")
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    assertThat(head(peer(ledger, new Tls(ca, foreign.certificatePem(), foreign.keyPem()))))
        .as("its own name, from another cluster")
        .isIn(Status.Code.UNAUTHENTICATED, Status.Code.UNAVAILABLE);
    assertThat(
            head(
                peer(
                    ledger,
                    new Tls(
                        foreign.caPem(), ledger.tls().certificatePem(), ledger.tls().keyPem()))))
        .as("a caller that trusts another cluster")
        .isEqualTo(Status.Code.UNAVAILABLE);
    String byName = ledger.cluster().node("authority-0").rpc();
    assertThat(head(Channels.peer(ledger, byName))).isEqualTo(Status.Code.OK);
    assertThat(head(Channels.peer(ledger, byName.replace("localhost", "127.0.0.1"))))
        .as("a node at an address that its certificate lacks")
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(head(Channels.client(authority(), ledger.token(), null)))
        .as("no TLS")
        .isEqualTo(Status.Code.UNAVAILABLE);
    String raft = ledger.cluster().node("authority-1").raft().get(0);
    assertThat(head(Channels.client(raft, "", ca)))
        .as("Raft with no certificate")
        .isEqualTo(Status.Code.UNAVAILABLE);
    URI plain = URI.create(ledger.self().http().replace("https:", "http:") + "/readyz");
    assertThatThrownBy(() -> plain.toURL().openStream().close()).isInstanceOf(IOException.class);
  }

  @Test
  void aStoreIsAddedAndALostMachineReplaced() throws IOException {
    operate("erase", "cy", "--yes", "--wait");
    hosts.init(List.of("ledger", "notes", "later"));

    LocalCluster.of(hosts.layout(2)).killAll();
    MoreFiles.deleteRecursively(hosts.home(2), RecursiveDeleteOption.ALLOW_INSECURE);
    hosts.install(2);
    hosts.run(0, hosts.home(2), "start", "authority-2", "--wait");
    for (int host = 0; host < 2; host++) {
      hosts.run(0, hosts.home(host), "down");
      hosts.install(host);
      hosts.run(0, hosts.home(host), "start", "authority-" + host, "--wait");
    }
    awaitServing();

    assertThat(put("later", "cy")).isInstanceOf(Outcome.Erased.class);
    assertThat(put("later", "di")).isInstanceOf(Outcome.Accepted.class);
    assertThat(operate("export", "di")).contains("\"store\":\"later\"");
    operate("erase", "di", "--yes", "--wait");
    assertThat(operate("status", "di", "--json")).contains("\"later\":{\"rows_removed\":1");
  }

  private void awaitServing() throws IOException {
    for (int host = 0; host < 3; host++) {
      assertThat(hosts.run(0, hosts.home(host), "up", "--wait")).doesNotContain("not serving");
    }
  }

  private String operate(String... arguments) throws IOException {
    return hosts.run(0, hosts.office(), arguments);
  }

  private Outcome put(String store, String subject) {
    ClusterFile cluster = hosts.cluster();
    try (CenotaphClient client = new CenotaphClient(cluster, cluster.tokens().writer())) {
      Write write = Write.put(subject, 1, "key", ByteString.copyFromUtf8("value"));
      return soon().until(() -> client.store(store).write(write).join(), now -> !now.retryable());
    }
  }

  private String authority() {
    return hosts.cluster().map().node("authority-1").rpc();
  }

  private ManagedChannel peer(NodeConfig node, Tls tls) {
    return Channels.peer(
        new NodeConfig(
            1, node.name(), node.cluster(), node.bind(), node.token(), List.of(), tls, null),
        authority());
  }

  private static Status.Code head(ManagedChannel channel) {
    return status(channel, stub -> stub.head(HeadRequest.getDefaultInstance()));
  }

  private static Status.Code status(
      ManagedChannel channel, Consumer<ParticipationBlockingStub> call) {
    try {
      call.accept(ParticipationGrpc.newBlockingStub(channel).withDeadlineAfter(60, SECONDS));
      return Status.Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    } finally {
      channel.shutdownNow();
    }
  }
}
