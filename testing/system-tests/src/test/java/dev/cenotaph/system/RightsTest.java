package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.notes.NotesMain;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.common.reflect.ClassPath;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Makes every call on every type of node with every kind of token, and pins who gets through. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RightsTest {
  private static final String AUTHORITY = "authority-0";
  private static final String LEDGER = "ledger-0";
  private static final String AGENT = "notes-0";
  private static final List<String> NODE_CALLERS = List.of("authority-1", "copy-0", AGENT);

  /** Any other call is refused to all, or not offered. {@code copy} is the ledger's replica. */
  private static final Map<String, String> RIGHTS =
      Map.of(
          AUTHORITY,
          """
          Erasures/AwaitComplete: operator auditor
          Erasures/AwaitSettled: operator auditor
          Erasures/CheckSubjects: operator
          Erasures/Erase: operator
          Erasures/GetErasure: operator auditor
          Erasures/GetRevision: operator
          Erasures/GetSubject: operator auditor writer other-writer
          Erasures/ListRefusals: operator auditor
          Erasures/Reopen: operator
          Levels/Meet: authority-1 copy-0 notes-0
          Members/Commit: authority-1
          Members/Part: authority-1
          Members/Poll: authority-1
          Members/Seat: authority-1
          Moves/Idle: copy-0 notes-0
          Moves/Look: copy-0 notes-0
          Moves/Report: copy-0 notes-0
          Participation/Barrier: copy-0 notes-0
          Participation/ChangeShard: copy-0 notes-0
          Participation/Confirm: copy-0 notes-0
          Participation/ConfirmAll: copy-0 notes-0
          Participation/Head: copy-0 notes-0
          Participation/Record: copy-0 notes-0
          Participation/Start: copy-0 notes-0
          Peer/Archived: authority-1
          Peer/AwaitApplied: authority-1
          Peer/AwaitVouched: authority-1
          Peer/Cleared: authority-1
          Peer/Restorable: authority-1
          Peer/ShareCommits: authority-1
          Peer/Sighted: authority-1
          Peer/Time: authority-1
          Shards/Watch: operator auditor writer other-writer authority-1 copy-0 notes-0
          Survivor/Admit: authority-1
          Survivor/Fetch: authority-1
          Survivor/Survey: authority-1
          Tokens/Watch: authority-1 copy-0 notes-0
          Witness/Attest: copy-0 notes-0
          """,
          LEDGER,
          """
          FenceCopy/Read: authority-1
          FenceCopy/ReadMirror: authority-1
          Replication/Donate: copy-0
          Replication/Follow: copy-0
          Replication/Inquire: copy-0
          Replication/Offer: copy-0
          Replication/Seed: copy-0
          Rows/Ack: writer
          Rows/Count: operator auditor writer authority-1
          Rows/CountEach: operator auditor writer authority-1
          Rows/DeadLetters: writer
          Rows/Get: writer authority-1
          Rows/List: writer authority-1
          Rows/ReadMany: writer authority-1
          Rows/Scan: writer
          Rows/Search: writer
          Rows/Take: writer
          Rows/Upload: writer
          Rows/Write: writer
          """,
          AGENT,
          """
          FenceCopy/Read: authority-1
          FenceCopy/ReadMirror: authority-1
          Rows/CatchUp: writer
          Rows/Count: operator auditor writer authority-1
          Rows/Get: authority-1
          Rows/List: authority-1
          """);

  private static final Set<Status.Code> SHUT =
      Set.of(Status.Code.PERMISSION_DENIED, Status.Code.UNAUTHENTICATED, Status.Code.UNIMPLEMENTED);

  private final Map<String, String> tokens = new LinkedHashMap<>();
  private final Map<String, MethodDescriptor<?, ?>> methods = new TreeMap<>();
  private final NetworkThread network = new NetworkThread("callers");
  private TestCluster cluster;
  private AgentProcess agent;

  @BeforeAll
  void up(@TempDir Path dir) throws Exception {
    List<StoreSpec> stores = new ArrayList<>(TestCluster.ledgerAndCopy().stores());
    stores.add(new StoreSpec("notes", StoreKind.EXTERNAL, 1, null));
    cluster = TestCluster.up(dir, new Topology(3, stores));
    Map<String, ?> limited =
        Map.of("name", "other-writer", "role", "writer", "stores", List.of("copy"));
    tokens.put("operator", cluster.tokens.operator());
    tokens.put("auditor", cluster.tokens.auditor());
    tokens.put("writer", cluster.tokens.writer());
    tokens.put(
        "other-writer", cluster.operate("POST", "/v1/tokens", limited).expect(201).text("token"));
    NODE_CALLERS.forEach(node -> tokens.put(node, cluster.layout.config(node).token()));
    tokens.put("stranger", Grant.newToken());
    agent = new AgentProcess(cluster, AGENT, NotesMain.class);
    agent.awaitReady();
    for (ClassPath.ClassInfo type :
        ClassPath.from(getClass().getClassLoader()).getTopLevelClassesRecursive("dev.cenotaph")) {
      if (type.getSimpleName().endsWith("Grpc")) {
        var service =
            (ServiceDescriptor) type.load().getMethod("getServiceDescriptor").invoke(null);
        service
            .getMethods()
            .forEach(m -> methods.put(m.getFullMethodName().replaceAll(".*\\.", ""), m));
      }
    }
  }

  @AfterAll
  void down() throws IOException {
    agent.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {AUTHORITY, LEDGER, AGENT})
  void bothRpcPortsLetThroughExactlyTheseCallers(String node) {
    NodeSpec spec = cluster.layout.spec(node);

    assertThat(
            table(
                caller ->
                    NODE_CALLERS.contains(caller)
                        ? Channels.peer(cluster.layout.config(caller), spec.rpc())
                        : Channels.client(spec.rpc(), tokens.get(caller), null)))
        .isEqualTo(RIGHTS.get(node));
    assertThat(
            table(
                caller ->
                    (NODE_CALLERS.contains(caller)
                            ? Channels.peers(cluster.layout.config(caller), network)
                            : Channels.clients(tokens.get(caller), null))
                        .apply(spec)))
        .isEqualTo(RIGHTS.get(node));
  }

  @ParameterizedTest
  @ValueSource(strings = {AUTHORITY, LEDGER, AGENT})
  void noNodesTokenMakesAnyHttpCall(String node) {
    List<JsonNode> routes =
        cluster.send(node, tokens.get("auditor"), "GET", "/v1/routes", "").items();
    assertThat(routes).isNotEmpty();
    for (JsonNode route : routes) {
      String[] call = route.asText().replaceAll("\\{\\w+}", "1").split(" ", 2);
      NODE_CALLERS.forEach(
          caller -> cluster.send(node, tokens.get(caller), call[0], call[1], "").expect(403));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Participation/Barrier, ledger-0, notes",
    "Participation/Start, ledger-0, notes",
    "Participation/Confirm, ledger-0, notes",
    "Participation/Record, ledger-0, notes",
    "Participation/Record, notes-0, ledger",
    "Witness/Attest, ledger-0, notes"
  })
  void aNodeSpeaksForNoOtherNodeOrStore(String call, String node, String store) {
    ManagedChannel channel =
        Channels.peer(cluster.layout.config(AGENT), cluster.layout.spec(AUTHORITY).rpc());
    try {
      assertThat(outcome(channel, methods.get(call), node, store))
          .isEqualTo(Status.Code.PERMISSION_DENIED);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void aNodesConfigurationHoldsNoTokenButItsOwn() throws IOException {
    String config = Files.readString(cluster.layout.folder(AGENT).config());

    assertThat(Maps.filterValues(tokens, config::contains)).containsOnlyKeys(AGENT);
  }

  private String table(Function<String, ManagedChannel> dial) {
    Map<String, String> callers = new TreeMap<>();
    tokens.forEach(
        (caller, token) -> {
          ManagedChannel channel = dial.apply(caller);
          String store = caller.replaceFirst("-0$", "");
          Maps.filterValues(
                  methods, method -> !SHUT.contains(outcome(channel, method, caller, store)))
              .keySet()
              .forEach(call -> callers.merge(call, " " + caller, String::concat));
          channel.shutdownNow();
        });
    return Joiner.on("\n").withKeyValueSeparator(":").join(callers) + "\n";
  }

  /** Sends a request that is empty but for its sender. A first answer counts as success. */
  private static <Q, R> Status.Code outcome(
      ManagedChannel channel, MethodDescriptor<Q, R> method, String node, String store) {
    Q empty = method.parseRequest(InputStream.nullInputStream());
    Message request = signed(((Message) empty).toBuilder(), node, store);
    CompletableFuture<Status> ended = new CompletableFuture<>();
    ClientCall<Q, R> call =
        channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(1, TimeUnit.MINUTES));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R answer) {
            ended.complete(Status.OK);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            ended.complete(status);
          }
        },
        new Metadata());
    call.request(2);
    call.sendMessage(method.parseRequest(request.toByteString().newInput()));
    call.halfClose();
    Status status = ended.join();
    call.cancel("Seen enough", null);
    return status.getCode();
  }

  private static Message signed(Message.Builder request, String node, String store) {
    for (FieldDescriptor field : request.getDescriptorForType().getFields()) {
      switch (field.getName()) {
        case "node" -> request.setField(field, node);
        case "store" -> request.setField(field, store);
        case "from" ->
            request.setField(field, signed(request.newBuilderForField(field), node, store));
        default -> {}
      }
    }
    return request.build();
  }
}
