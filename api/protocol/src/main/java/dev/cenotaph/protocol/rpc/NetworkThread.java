package dev.cenotaph.protocol.rpc;

import com.google.common.collect.ImmutableList;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.internal.ThreadExecutorMap;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One thread that both carries some channels' traffic and runs their owner's tasks, so that sending
 * a message and handling its answer wake no other thread. Shutting down its executor ends it.
 */
public final class NetworkThread {
  static final Class<? extends Channel> SOCKET =
      Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  static final Class<? extends ServerChannel> SERVER_SOCKET =
      Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;

  /** Netty's default number of threads. Each starts when it is first used. */
  private static final EventLoopGroup SHARED = group("frames", 0);

  /** Serves gRPC's port, whose long transfers would otherwise delay the frames. */
  static final EventLoopGroup GRPC = group("grpc", 0);

  /** Accepts connections, for which it may have to wait. */
  static final EventLoopGroup ACCEPTOR = group("accept", 1);

  private final EventLoopGroup group;

  public NetworkThread(String name) {
    this(group(name, 1));
  }

  private NetworkThread(EventLoopGroup ofOne) {
    group = ofOne;
  }

  /**
   * One of the threads that serve the frames port, and always the same for the same number. It must
   * not be stopped.
   */
  public static NetworkThread shared(int number) {
    var threads = ImmutableList.copyOf(SHARED);
    return new NetworkThread((EventLoop) threads.get(number % threads.size()));
  }

  /** The network thread that is running a call's handler. Sending from it wakes no other. */
  public static Executor current() {
    return Objects.requireNonNull(ThreadExecutorMap.currentExecutor(), "Not a network thread");
  }

  /**
   * The thread that carries a channel's frames, or else any of the JVM's. It must not be stopped.
   */
  public static ScheduledExecutorService of(ManagedChannel channel) {
    return channel instanceof FrameChannel frames ? frames.loop() : SHARED.next();
  }

  public ScheduledExecutorService executor() {
    return loop();
  }

  /** The threads of every frames connection that has none of its own. */
  static EventLoopGroup shared() {
    return SHARED;
  }

  EventLoop loop() {
    return group.next();
  }

  NettyChannelBuilder carry(NettyChannelBuilder channel) {
    return channel.eventLoopGroup(group).channelType(SOCKET);
  }

  private static EventLoopGroup group(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }
}
