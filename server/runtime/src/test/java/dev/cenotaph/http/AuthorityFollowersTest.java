package dev.cenotaph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.LevelsGrpc;
import dev.cenotaph.protocol.v1.MeetReply;
import dev.cenotaph.protocol.v1.MeetRequest;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.TokenList;
import dev.cenotaph.protocol.v1.TokensGrpc;
import dev.cenotaph.protocol.v1.WatchTokensRequest;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** What a node keeps of the authority's news, and where it looks for them. */
class AuthorityFollowersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final List<Grant> GRANTS = List.of(Grant.of("authority-0", Role.NODE, "token"));

  @TempDir Path dir;

  private final List<AutoCloseable> running = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable part : running) {
      part.close();
    }
    running.clear();
  }

  @Test
  void aRemovalOutlastsTheDataFolderButNotTheCluster() throws Exception {
    NodeSpec self = member(0);
    NodeSpec gone = member(1);
    MemberList list = list(self).addRemoved(Membership.describe(gone)).build();
    start(config("test", self, gone)).authority().learn(list);
    stop();

    Files.move(Path.of(self.dataDir()), dir.resolve("deleted"));

    assertThat(start(config("another", self, gone)).authority().list().getVersion()).isZero();
    assertThat(start(config("test", self, gone)).authority().list()).isEqualTo(list);
  }

  @Test
  void aMemberThatKnowsNoLivingPeerAsksOneFromItsNewFile() throws Exception {
    NodeSpec self = member(0);
    NodeSpec newcomer = member(3);
    MemberList list = list(self).addMembers(Membership.describe(newcomer)).build();
    serve(
        newcomer,
        new LevelsGrpc.LevelsImplBase() {
          @Override
          public void meet(MeetRequest request, StreamObserver<MeetReply> reply) {
            reply.onNext(
                MeetReply.newBuilder().setMembers(list).setRelease(Levels.THIS_RELEASE).build());
            reply.onCompleted();
          }
        });
    Grants grants = start(config("test", self, member(1)));

    write(config("test", self, newcomer));

    await().atMost(PATIENCE).until(() -> grants.authority().list().equals(list));
  }

  @Test
  void tokensThatCouldNotBeSavedAreSavedOnceTheDiskWorks() throws Exception {
    NodeSpec other = member(1);
    NodeConfig config = config("test", member(0), other);
    serve(
        other,
        new TokensGrpc.TokensImplBase() {
          @Override
          public void watch(WatchTokensRequest request, StreamObserver<TokenList> lists) {
            lists.onNext(TokenList.newBuilder().setVersion(7).build());
          }
        });
    Path obstacle = Files.createFile(Path.of(config.self().dataDir()));
    AtomicBoolean failed = whenLogged("Cannot save the tokens");
    start(config);
    await().atMost(PATIENCE).untilTrue(failed);

    Files.delete(obstacle);

    await().atMost(PATIENCE).until(() -> SavedTokens.load(config).tokenList().getVersion() == 7);
  }

  @Test
  void aRemovedMembersTokenOpensOnlyTheCallThatTellsOfItsRemoval() throws Exception {
    NodeSpec removed = member(0);
    NodeSpec other = member(1);
    serve(other, new LevelsGrpc.LevelsImplBase() {}, new TokensGrpc.TokensImplBase() {})
        .authority()
        .learn(list(other).addRemoved(Membership.describe(removed)).build());
    ManagedChannel channel = Channels.peer(config("test", removed, other), other.rpc());
    running.add(channel::shutdownNow);

    assertThatThrownBy(
            () -> LevelsGrpc.newBlockingStub(channel).meet(MeetRequest.getDefaultInstance()))
        .hasMessageContaining("UNIMPLEMENTED");
    assertThatThrownBy(
            TokensGrpc.newBlockingStub(channel).watch(WatchTokensRequest.getDefaultInstance())
                ::next)
        .hasMessageContaining("A removed member");
  }

  private AtomicBoolean whenLogged(String words) {
    AtomicBoolean seen = new AtomicBoolean();
    AppenderBase<ILoggingEvent> watcher =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            seen.compareAndSet(false, event.getFormattedMessage().contains(words));
          }
        };
    Logger log = (Logger) LoggerFactory.getLogger(getClass().getPackageName());
    watcher.start();
    log.addAppender(watcher);
    running.add(() -> log.detachAppender(watcher));
    return seen;
  }

  private Grants start(NodeConfig config) throws IOException {
    Node node = Node.of(config);
    running.add(new AuthorityFollowers(node, write(config), why -> {}));
    return node.grants();
  }

  private Path write(NodeConfig config) throws IOException {
    return Files.write(dir.resolve("node.json"), Json.MAPPER.writeValueAsBytes(config));
  }

  private Grants serve(NodeSpec member, BindableService... services) throws IOException {
    Grants grants = new Grants(GRANTS);
    Server server = Servers.start(config("test", member), grants, List.of(services));
    running.add(server::shutdownNow);
    return grants;
  }

  private static MemberList.Builder list(NodeSpec member) {
    return MemberList.newBuilder().setVersion(6).addMembers(Membership.describe(member));
  }

  /** For the first of the nodes. */
  private static NodeConfig config(String cluster, NodeSpec... nodes) {
    ClusterMap map = new ClusterMap(cluster, List.of(), List.of(nodes));
    return new NodeConfig(1, nodes[0].name(), map, "127.0.0.1", "token", GRANTS, null, null);
  }

  private NodeSpec member(int number) {
    String name = "authority-" + number;
    String rpc = "127.0.0.1:" + TestPorts.reserve();
    return new NodeSpec(name, null, number, "", rpc, List.of(), dir.resolve(name).toString(), "");
  }
}
