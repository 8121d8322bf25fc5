package dev.cenotaph.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.ScanRequest;
import dev.cenotaph.protocol.v1.TakeRequest;
import dev.cenotaph.protocol.v1.WriteBatch;
import dev.cenotaph.protocol.v1.WriteReply;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final String TOKEN = "token";

  private final CompletableFuture<Void> takeCancelled = new CompletableFuture<>();
  private final CompletableFuture<ServerCallStreamObserver<WriteReply>> stream =
      new CompletableFuture<>();
  private final BlockingQueue<Long> batches = new LinkedBlockingQueue<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private Server server;
  private int rpcPort;
  private int framesPort;

  @BeforeEach
  void start() throws IOException {
    List<Grant> grants = List.of(Grant.of("app", Role.WRITER, TOKEN));
    ClusterMap alone = new ClusterMap("test", List.of(), List.of(node()));
    NodeConfig config =
        new NodeConfig(NodeConfig.FORMAT, "s-0", alone, "127.0.0.1", "", grants, null, null);
    server = Servers.start(config, new Grants(grants), List.of(new Rows()));
    rpcPort = server.getPort();
    framesPort = ((InetSocketAddress) server.getListenSockets().get(1)).getPort();
  }

  @AfterEach
  void stop() throws InterruptedException {
    channels.forEach(ManagedChannel::shutdownNow);
    server.shutdownNow().awaitTermination();
  }

  @Test
  void eachOfManyCallsGetsItsOwnAnswer() throws Exception {
    RowsGrpc.RowsFutureStub rows = RowsGrpc.newFutureStub(channel(TOKEN));
    var counts = IntStream.range(0, 3000).mapToObj(n -> rows.count(subjectOfLength(n))).toList();
    for (int n = 0; n < counts.size(); n++) {
      assertThat(counts.get(n).get(30, SECONDS).getRows()).isEqualTo(n);
    }
  }

  @Test
  void failuresKeepTheirStatusAndSpareTheConnection() throws Exception {
    RowsGrpc.RowsFutureStub rows = RowsGrpc.newFutureStub(channel(TOKEN));
    Status bad = failure(rows.list(ListRequest.getDefaultInstance()));
    assertThat(bad.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(bad.getDescription()).isEqualTo("Zoë is no cursor");
    assertThat(failure(rows.scan(ScanRequest.getDefaultInstance())).getCode())
        .isEqualTo(Status.Code.UNKNOWN);
    assertThat(failure(rows.count(subjectOfLength(Limits.MESSAGE_BYTES))).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(rows.count(subjectOfLength(2)).get(30, SECONDS).getRows()).isEqualTo(2);
  }

  @Test
  void callingEveryNthChannelStillUsesEveryThread() {
    int threads = Iterables.size(NetworkThread.shared());
    IntStream.range(0, threads * threads).forEach(n -> channel(TOKEN));
    var used =
        IntStream.range(0, threads).mapToObj(n -> NetworkThread.of(channels.get(n * threads)));
    assertThat(used.distinct().count()).isEqualTo(threads);
  }

  @Test
  void channelHasNotTerminatedUntilItsConnectionIsGone() throws Exception {
    ManagedChannel channel = channel(TOKEN);
    RowsGrpc.newFutureStub(channel).count(subjectOfLength(1)).get(30, SECONDS);
    CompletableFuture<Void> threadIsFree = new CompletableFuture<>();
    NetworkThread.of(channel).execute(threadIsFree::join);
    try {
      assertThat(channel.shutdownNow().awaitTermination(200, MILLISECONDS)).isFalse();
    } finally {
      threadIsFree.complete(null);
    }
    assertThat(channel.awaitTermination(30, SECONDS)).isTrue();
  }

  @Test
  void unknownTokenIsTurnedAway() {
    assertThat(
            failure(RowsGrpc.newFutureStub(channel("other")).count(subjectOfLength(5 << 20)))
                .getCode())
        .isEqualTo(Status.Code.UNAUTHENTICATED);
  }

  @Test
  void deadlineCancelsTheHandler() throws Exception {
    var rows = RowsGrpc.newFutureStub(channel(TOKEN)).withDeadlineAfter(50, MILLISECONDS);
    assertThat(failure(rows.take(TakeRequest.getDefaultInstance())).getCode())
        .isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    takeCancelled.get(30, SECONDS);
  }

  @Test
  void callsFailWhileTheNodeIsDownAndSucceedAtOnceWhenItIsBack() throws Exception {
    RowsGrpc.RowsFutureStub rows = RowsGrpc.newFutureStub(channel(TOKEN));
    Future<RowPage> waiting = rows.take(TakeRequest.getDefaultInstance());
    rows.count(subjectOfLength(1)).get(30, SECONDS);
    server.shutdownNow().awaitTermination();
    assertThat(failure(waiting).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    takeCancelled.get(30, SECONDS);
    assertThat(failure(rows.count(subjectOfLength(1))).getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    start();
    assertThat(rows.count(subjectOfLength(3)).get(30, SECONDS).getRows()).isEqualTo(3);
  }

  @Test
  void handlerThatIsBehindHoldsTheCallerBackAndLosesNothing() throws Exception {
    BlockingQueue<Boolean> ready = new LinkedBlockingQueue<>();
    var call = channel(TOKEN).newCall(RowsGrpc.getWriteMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onReady() {
            ready.add(true);
          }
        },
        new Metadata());
    assertThat(ready.poll(30, SECONDS)).isTrue();
    Mutation large = Mutation.newBuilder().setValue(ByteString.copyFrom(new byte[1 << 20])).build();
    long sent = 0;
    while (sent < 200 && (call.isReady() || ready.poll(500, MILLISECONDS) != null)) {
      if (call.isReady()) {
        call.sendMessage(WriteBatch.newBuilder().setFirstId(sent++).addWrites(large).build());
      }
    }
    assertThat(sent).isLessThan(200);
    assertThat(batches).isEmpty();

    stream.get(30, SECONDS).request(Integer.MAX_VALUE);
    for (long id = 0; id < sent; id++) {
      assertThat(batches.poll(30, SECONDS)).isEqualTo(id);
    }
  }

  @Test
  void unknownVersionIsNamed() throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(Frame.encode(0, Frame.Kind.HELLO, 9, "", null));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      Frame answer = new Frame(Unpooled.wrappedBuffer(in.readNBytes(in.readInt())));
      assertThat(answer.status().getDescription()).contains("version 1, not 9");
    }
  }

  @Test
  void callerWithNoTokenCannotStartALargeFrame() throws IOException {
    try (Socket socket = socket()) {
      new DataOutputStream(socket.getOutputStream()).writeInt(1 << 20);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void anotherProtocolIsClosedAtOnce() throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(ByteString.copyFromUtf8("GET / HTTP/1.1\r\n").toByteArray());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket socket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), framesPort);
    socket.setSoTimeout(30_000);
    return socket;
  }

  private NodeSpec node() {
    String host = "127.0.0.1:";
    return new NodeSpec("s-0", "s", 0, "", host + rpcPort, host + framesPort, List.of(), "", "");
  }

  private ManagedChannel channel(String token) {
    channels.add(Channels.clients(token, null).apply(node()));
    return channels.get(channels.size() - 1);
  }

  private static CountRequest subjectOfLength(int length) {
    return CountRequest.newBuilder().setSubject("x".repeat(length)).build();
  }

  private static Status failure(Future<?> call) {
    return Status.fromThrowable(catchThrowable(() -> call.get(30, SECONDS)));
  }

  private final class Rows extends RowsGrpc.RowsImplBase {
    @Override
    public void count(CountRequest request, StreamObserver<CountReply> client) {
      client.onNext(CountReply.newBuilder().setRows(request.getSubject().length()).build());
      client.onCompleted();
    }

    @Override
    public void list(ListRequest request, StreamObserver<RowPage> client) {
      throw new IllegalArgumentException("Zoë is no cursor");
    }

    @Override
    public void scan(ScanRequest request, StreamObserver<RowPage> client) {
      throw new IllegalStateException("A handler's bug");
    }

    @Override
    public void take(TakeRequest request, StreamObserver<RowPage> client) {
      ((ServerCallStreamObserver<RowPage>) client)
          .setOnCancelHandler(() -> takeCancelled.complete(null));
    }

    @Override
    public StreamObserver<WriteBatch> write(StreamObserver<WriteReply> client) {
      var call = (ServerCallStreamObserver<WriteReply>) client;
      call.disableAutoRequest();
      stream.complete(call);
      return new StreamObserver<>() {
        @Override
        public void onNext(WriteBatch batch) {
          batches.add(batch.getFirstId());
        }

        @Override
        public void onError(Throwable cancelled) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
