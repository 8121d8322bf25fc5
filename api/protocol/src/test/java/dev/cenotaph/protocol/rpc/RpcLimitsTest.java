package dev.cenotaph.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.CountEachReply;
import dev.cenotaph.protocol.v1.CountEachRequest;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.SearchRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class RpcLimitsTest {
  private static final String TOKEN = "token";
  private static final int MIB = 1 << 20;

  enum Port {
    GRPC,
    FRAMES
  }

  /** It has 32 MiB for calls, 64 MiB for buffers, and 64 connections. */
  private final Capacity capacity = Capacity.of(192 * MIB, 128);

  private final Closer closer = Closer.create();
  private final Semaphore searches = new Semaphore(0);
  private Server server;

  @BeforeEach
  void start() throws IOException {
    List<Grant> grants = List.of(Grant.of("app", Role.WRITER, TOKEN));
    ClusterMap alone = new ClusterMap("test", List.of(), List.of(node(0, 0)));
    NodeConfig config =
        new NodeConfig(NodeConfig.FORMAT, "s-0", alone, "127.0.0.1", "", grants, null, null);
    server = Servers.start(config, new Grants(grants), List.of(new Rows()), capacity);
  }

  @AfterEach
  void stop() throws Exception {
    closer.close();
    server.shutdownNow().awaitTermination();
    until(() -> capacity.memory().held() + capacity.buffers().held() == 0);
    until(() -> capacity.connections().size() == 0);
  }

  @ParameterizedTest
  @EnumSource
  void aTokenHasOneShareHoweverManyConnectionsItOpens(Port port) throws Exception {
    CountRequest large = CountRequest.getDefaultInstance();
    for (int connection = 0; connection < 2; connection++) {
      assertThat(rows(port).count(large)).isNotNull();
      searches.acquire();
    }

    assertThat(failure(rows(port).count(large)).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @ParameterizedTest
  @EnumSource
  void connectionsWithNoTokenMakeWay(Port port) throws Exception {
    Future<?> inFlight = rows(port).search(SearchRequest.getDefaultInstance());
    searches.acquire();
    for (int i = 0; i < 300; i++) {
      socket(port);
    }
    assertThat(rows(port).countEach(subjects(1)).get().getRowsList()).containsExactly(1L);
    assertThat(capacity.connections().size()).isLessThanOrEqualTo(64);
    assertThat(inFlight).isNotDone();
  }

  @ParameterizedTest
  @EnumSource
  void aRequestWithMillionsOfEntriesIsRefusedUnparsed(Port port) throws Exception {
    var rows = rows(port);
    Status refused = failure(rows.countEach(subjects(2_000_000)));
    assertThat(refused.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(refused.getDescription()).contains("more than 250000 entries");
    assertThat(rows.countEach(subjects(200_000)).get().getRowsList()).containsExactly(200_000L);
    assertThat(rows.countEach(subjects(0)).get().getRowsList()).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource
  void longRequestsThatWaitAreBoundedForEachConnection(Port port) throws Exception {
    var rows = rows(port);
    SearchRequest search = SearchRequest.newBuilder().setQuery("x".repeat(MIB)).build();
    for (int i = 0; i < 3; i++) {
      assertThat(rows.search(search)).isNotDone();
      searches.acquire();
    }
    assertThat(failure(rows.search(search)).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(rows(port).search(search)).isNotDone();
    searches.acquire();
  }

  @ParameterizedTest
  @EnumSource
  void aShortRequestIsChargedForItsEntries(Port port) throws Exception {
    long held =
        rows(port).countEach(subjects(1000).toBuilder().setShard(1).build()).get().getRows(0);
    assertThat(held).isGreaterThan(50_000);
  }

  @Test
  void unfinishedFramesAreBounded() throws Exception {
    for (int i = 0; i < 12; i++) {
      DataOutputStream out = new DataOutputStream(greeted().getOutputStream());
      try {
        out.writeInt(15 * MIB);
        out.write(new byte[14 * MIB]);
      } catch (IOException cut) {
        // The node may cut this one before it has all been sent.
      }
    }
    until(() -> capacity.buffers().cuts() >= 6 && capacity.buffers().held() <= 96 * MIB);
    assertThat(rows(Port.FRAMES).countEach(subjects(1)).get().getRowsCount()).isOne();
  }

  @Test
  void unfinishedGrpcRequestsAreBounded() throws Exception {
    ManagedChannel channel = channel(Port.GRPC);
    CompletableFuture<Status> ended = new CompletableFuture<>();
    SearchRequest search = SearchRequest.newBuilder().setQuery("x".repeat(2 * MIB)).build();
    for (int i = 0; i < 60; i++) {
      var call = channel.newCall(RowsGrpc.getSearchMethod(), CallOptions.DEFAULT);
      call.start(onClose(ended), new Metadata());
      call.sendMessage(search);
      // A call with one request is flushed only by its end, or by another call's.
      assertThat(RowsGrpc.newFutureStub(channel).countEach(subjects(0))).isNotNull();
    }
    assertThat(ended.get().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void callsThatNeverSendTheirRequestsAreCounted() throws Exception {
    Socket frames = greeted();
    ManagedChannel grpc = channel(Port.GRPC);
    String list = RowsGrpc.getListMethod().getFullMethodName();
    for (int id = 1; id <= 1024; id++) {
      frames.getOutputStream().write(Frame.encode(id, Frame.Kind.OPEN, 0, list, null));
      grpc.newCall(RowsGrpc.getListMethod(), CallOptions.DEFAULT)
          .start(new ClientCall.Listener<>() {}, new Metadata());
    }
    assertThat(RowsGrpc.newFutureStub(grpc).countEach(subjects(1)).get().getRowsCount()).isOne();
    until(() -> capacity.buffers().held() >= 4 * MIB);
  }

  @Test
  void aGrpcCallerThatNeverReadsIsCut() throws Exception {
    ManagedChannel channel = channel(Port.GRPC);
    for (int i = 0; i < 12; i++) {
      var call = channel.newCall(RowsGrpc.getListMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(ListRequest.getDefaultInstance());
      call.halfClose();
    }
    until(() -> capacity.memory().cuts() == 1 && capacity.memory().held() == 0);
  }

  @Test
  void framesCallersThatNeverReadAreCut() throws Exception {
    String list = RowsGrpc.getListMethod().getFullMethodName();
    for (int i = 0; i < 8; i++) {
      greeted().getOutputStream().write(Frame.encode(1, Frame.Kind.REQUEST, 0, list, null));
    }
    until(() -> capacity.memory().cuts() > 0 && capacity.memory().held() <= 32 * MIB);
  }

  @ParameterizedTest
  @EnumSource
  void aCallInFlightWhenTheNodeStopsIsUnavailable(Port port) throws Exception {
    List<Future<?>> calls = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      calls.add(rows(port).search(SearchRequest.getDefaultInstance()));
    }
    searches.acquire(10);
    server.shutdownNow();
    assertThat(calls).map(call -> failure(call).getCode()).containsOnly(Status.Code.UNAVAILABLE);
  }

  private static <R> ClientCall.Listener<R> onClose(CompletableFuture<Status> ended) {
    return new ClientCall.Listener<>() {
      @Override
      public void onClose(Status status, Metadata trailers) {
        ended.complete(status);
      }
    };
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  private static CountEachRequest subjects(int count) {
    return CountEachRequest.newBuilder().addAllSubjects(Collections.nCopies(count, "a")).build();
  }

  private static Status failure(Future<?> call) {
    return Status.fromThrowable(catchThrowable(() -> call.get(30, SECONDS)));
  }

  private static NodeSpec node(int rpc, int frames) {
    String host = "127.0.0.1:";
    return new NodeSpec("s-0", "s", 0, "", host + rpc, host + frames, List.of(), "", "");
  }

  private int port(Port port) {
    return ((InetSocketAddress) server.getListenSockets().get(port == Port.GRPC ? 0 : 1)).getPort();
  }

  private Socket socket(Port port) throws IOException {
    Socket socket = closer.register(new Socket());
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port(port)));
    return socket;
  }

  private Socket greeted() throws IOException {
    Socket socket = socket(Port.FRAMES);
    socket
        .getOutputStream()
        .write(Frame.encode(0, Frame.Kind.HELLO, Frame.VERSION, "Bearer " + TOKEN, null));
    return socket;
  }

  private ManagedChannel channel(Port port) {
    NodeSpec node = node(port(Port.GRPC), port(Port.FRAMES));
    ManagedChannel channel =
        port == Port.GRPC
            ? Channels.client(node.rpc(), TOKEN, null)
            : Channels.clients(TOKEN, null).apply(node);
    closer.register(channel::shutdownNow);
    return channel;
  }

  private RowsGrpc.RowsFutureStub rows(Port port) {
    return RowsGrpc.newFutureStub(channel(port));
  }

  private final class Rows extends RowsGrpc.RowsImplBase {
    /** Gives the number of subjects, or for a named shard the memory that is charged. */
    @Override
    public void countEach(CountEachRequest request, StreamObserver<CountEachReply> client) {
      long rows = request.hasShard() ? capacity.memory().held() : request.getSubjectsCount();
      client.onNext(CountEachReply.newBuilder().addRows(rows).build());
      client.onCompleted();
    }

    /** More than a socket's buffers or a call's window can take. */
    @Override
    public void list(ListRequest request, StreamObserver<RowPage> client) {
      Row.Builder row = Row.newBuilder().setValue(ByteString.copyFrom(new byte[10 * MIB]));
      client.onNext(RowPage.newBuilder().addRows(row).build());
      client.onCompleted();
    }

    /** Holds a quarter of the memory if it may, and then never answers. */
    @Override
    public void count(CountRequest request, StreamObserver<CountReply> client) {
      if (!CallCosts.claim().tryHold(8 * MIB, ResourcePool.Size.LARGE)) {
        throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
      }
      searches.release();
    }

    /** Never answers. */
    @Override
    public void search(SearchRequest request, StreamObserver<RowPage> client) {
      searches.release();
    }
  }
}
