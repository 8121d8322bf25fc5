package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.replication.wire.MembersGrpc;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may reach a member, and what stops it from starting. */
class AccessTest {
  private static final String POLL = "cenotaph.replication.Members/Poll";
  private static final String VOTE = "ratis.grpc.RaftServerProtocolService/requestVote";
  private static final String ADMIN = "ratis.grpc.AdminProtocolService/groupList";
  private static final String PASSWORD = "throwaway";

  @TempDir Path root;

  @Test
  void overTlsMembersReplicateAndNobodyElseGetsIn() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.tls =
          certify(List.of("authority-0", "authority-1", "authority-2", Cluster.STORE_NODE))::get;
      cluster.startAll().commit(1, "X");
      assertThat(cluster.read(2)).containsExactly("X");

      NodeConfig store = cluster.config(Cluster.STORE_NODE);
      NodeConfig member = cluster.config(1);
      String rpc = cluster.config(0).self().rpc();
      String raft = cluster.config(0).self().raft().get(0);
      assertThat(call(Channels.peer(member, rpc), POLL)).isEqualTo(Status.Code.OK);
      assertThat(call(Channels.peer(store, rpc), POLL)).isEqualTo(Status.Code.PERMISSION_DENIED);
      assertThat(call(Channels.peer(store, raft), VOTE)).isEqualTo(Status.Code.PERMISSION_DENIED);
      assertThat(call(Channels.peer(member, raft), ADMIN)).isEqualTo(Status.Code.PERMISSION_DENIED);
      assertThat(call(Channels.client(raft, "", store.tls().caPem()), VOTE))
          .isEqualTo(Status.Code.UNAVAILABLE);
    }
  }

  @Test
  void withoutTlsARaftPortNeedsAMembersToken() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.startAll().commit(1, "X");
      String raft = cluster.config(0).self().raft().get(0);

      assertThat(call(Channels.client(raft, "", null), VOTE))
          .isEqualTo(Status.Code.PERMISSION_DENIED);
      assertThat(
              call(Channels.client(raft, cluster.config(Cluster.STORE_NODE).token(), null), VOTE))
          .isEqualTo(Status.Code.PERMISSION_DENIED);
      assertThat(cluster.read(2)).containsExactly("X");
    }
  }

  @Test
  void aBadSetUpIsAClearError() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      NodeConfig good = cluster.config(0);
      assertThatThrownBy(
              () ->
                  new NodeConfig(
                      1, good.name(), good.cluster(), "0.0.0.0", "", List.of(), null, null))
          .hasMessageContaining("only on loopback");

      cluster.start(0);
      assertThatThrownBy(() -> start(good))
          .hasMessageContainingAll("Cannot listen on", "Process " + ProcessHandle.current().pid());

      cluster.stop(0);
      Files.writeString(cluster.disk(0).resolve("raft/fence/format"), "format 2 of cluster test");
      assertThatThrownBy(() -> start(good)).hasMessageContaining("holds format 2");
    }
  }

  private static void start(NodeConfig config) throws IOException {
    try (Replication node =
        new Replication(
            config, new Grants(config.grants()), new ListMachine(), new ListMachine())) {
      node.start();
    }
  }

  private static Status.Code call(ManagedChannel channel, String method) {
    try {
      ClientCalls.blockingUnaryCall(
          channel,
          MembersGrpc.getPollMethod().toBuilder().setFullMethodName(method).build(),
          CallOptions.DEFAULT,
          PollRequest.newBuilder().setGroup("fence").build());
      return Status.Code.OK;
    } catch (RuntimeException e) {
      return Status.fromThrowable(e).getCode();
    } finally {
      channel.shutdownNow();
    }
  }

  /** Gives each node a self-signed certificate, and has all of them trust all of those. */
  private Map<String, Tls> certify(List<String> names) throws Exception {
    Path file = root.resolve("keys.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    for (String name : names) {
      Process process =
          new ProcessBuilder(
                  keytool,
                  "-genkeypair",
                  "-keyalg",
                  "EC",
                  "-alias",
                  name,
                  "-dname",
                  "CN=" + name,
                  "-ext",
                  "san=ip:127.0.0.1",
                  "-keystore",
                  file.toString(),
                  "-storepass",
                  PASSWORD)
              .start();
      assertThat(process.waitFor()).isZero();
    }
    KeyStore keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    Map<String, String> certificates = new HashMap<>();
    for (String name : names) {
      certificates.put(name, pem("CERTIFICATE", keys.getCertificate(name).getEncoded()));
    }
    Map<String, Tls> material = new HashMap<>();
    for (String name : names) {
      String key = pem("PRIVATE KEY", keys.getKey(name, PASSWORD.toCharArray()).getEncoded());
      material.put(
          name, new Tls(String.join("", certificates.values()), certificates.get(name), key));
    }
    return material;
  }

  private static String pem(String label, byte[] der) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(der), label);
  }
}
