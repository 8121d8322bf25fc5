package dev.cenotaph.protocol.rpc;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.google.protobuf.StringValue;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A client's connection to a frames port, from its single attempt to connect until it closes. */
final class CallerLink extends FrameLink {
  /** Looking up a name blocks. A link does it once, so there is at most a thread for each. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));

  /** Silent intervals are counted rather than timed, so a paused caller does not blame the node. */
  private static final int MAX_UNANSWERED_PINGS = 2;

  /** Netty reads 16 times in a turn, and a follower should take a whole window for one sync. */
  private static final int LONGEST_READ_BYTES = 512 << 10;

  /**
   * Where a link goes, and as whom.
   *
   * @param resendMs how long TCP may go on resending before the link closes, or 0 for its default
   */
  record Target(
      HostAndPort address,
      String authorization,
      @Nullable String store,
      @Nullable SslContext tls,
      int resendMs) {}

  private final Target target;
  private final Map<Integer, CallerCall<?, ?>> calls = new ConcurrentHashMap<>();
  private final AtomicInteger lastId = new AtomicInteger();
  private final CountDownLatch gone = new CountDownLatch(1);
  private volatile Status ending = Status.UNAVAILABLE.withDescription("the connection was lost");
  private @Nullable Channel channel;
  private @Nullable Future<?> keepalive;
  private int silentIntervals;
  private boolean answered;
  private boolean abandoned;

  CallerLink(EventLoop loop, Target target) {
    super(loop);
    this.target = target;
  }

  void connect() {
    StringValue store = StringValue.of(Strings.nullToEmpty(target.store));
    send(Frame.encode(0, Frame.Kind.HELLO, Frame.VERSION, target.authorization, store));
    HostAndPort to = target.address;
    CompletableFuture.supplyAsync(() -> new InetSocketAddress(to.getHost(), to.getPort()), LOOKUPS)
        .thenAccept(address -> later(() -> connect(address)));
  }

  /** Gives the call its id. If the link has closed, the call is about to be told so. */
  int register(CallerCall<?, ?> call) {
    int id;
    do {
      id = lastId.incrementAndGet();
    } while (id == 0 || calls.putIfAbsent(id, call) != null);
    if (isClosed()) {
      later(this::endCalls);
    }
    return id;
  }

  /** Returns whether the call was still open. */
  boolean forget(int id) {
    return calls.remove(id) != null;
  }

  void shutDown() {
    later(() -> abandon(Status.UNAVAILABLE.withDescription("the channel was shut down")));
  }

  /** Waits until the link has closed, and needs no further turn of its network thread. */
  boolean awaitGone(long timeout, TimeUnit unit) throws InterruptedException {
    return gone.await(timeout, unit);
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    gone.countDown();
  }

  @Override
  void received(Frame frame) throws IOException {
    silentIntervals = 0;
    answered = true;
    CallerCall<?, ?> call = calls.get(frame.call);
    if (call != null) {
      call.received(frame);
    } else if (frame.call == 0 && frame.kind == Frame.Kind.END) {
      abandon(frame.status());
    }
  }

  @Override
  void gainedRoom() {
    List.copyOf(calls.values()).forEach(CallerCall::gainedRoom);
  }

  @Override
  void closed(@Nullable Throwable cause) {
    if (cause != null) {
      ending = Status.UNAVAILABLE.withDescription(cause.toString()).withCause(cause);
    }
    if (answered && !abandoned) {
      ending = ending.withCause(new ConnectionLostException(cause));
    }
    if (keepalive != null) {
      keepalive.cancel(false);
    }
    endCalls();
    if (channel == null) {
      gone.countDown();
    }
  }

  private void abandon(Status why) {
    if (!isClosed()) {
      ending = why;
      abandoned = true;
      close(channel, null);
    }
  }

  private void endCalls() {
    List.copyOf(calls.values()).forEach(call -> call.end(ending));
  }

  private void connect(InetSocketAddress address) {
    if (isClosed()) {
      return;
    }
    if (address.isUnresolved()) {
      abandon(Status.UNAVAILABLE.withDescription("cannot resolve " + address.getHostString()));
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NetworkThread.SOCKET)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Channels.CONNECT_TIMEOUT_MS)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2048, LONGEST_READ_BYTES))
            .disableResolver()
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel fresh) {
                    // Only Linux's own transport has this option; the other ignores it.
                    fresh.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, target.resendMs);
                    secure(fresh);
                    attach(fresh);
                  }
                })
            .connect(address);
    Channel socket = connecting.channel();
    channel = socket;
    connecting.addListener(
        connected -> {
          SslHandler tls = socket.pipeline().get(SslHandler.class);
          if (connected.isSuccess() && tls != null) {
            tls.handshakeFuture().addListener(shaken -> settled(socket, shaken.cause()));
          } else {
            settled(socket, connected.cause());
          }
        });
  }

  private void secure(Channel socket) {
    if (target.tls != null) {
      HostAndPort to = target.address;
      socket.pipeline().addLast(target.tls.newHandler(socket.alloc(), to.getHost(), to.getPort()));
    }
  }

  private void settled(Channel socket, @Nullable Throwable failure) {
    if (failure != null) {
      close(socket, failure);
    } else if (!isClosed()) {
      int every = Channels.KEEPALIVE_S;
      keepalive = loop.scheduleWithFixedDelay(this::keepAlive, every, every, TimeUnit.SECONDS);
      open(socket);
    }
  }

  private void keepAlive() {
    if (silentIntervals > MAX_UNANSWERED_PINGS) {
      close(channel, new TimeoutException("the node has stopped answering"));
    } else if (silentIntervals++ > 0) {
      send(Frame.encode(0, Frame.Kind.PING, null));
    }
  }
}
