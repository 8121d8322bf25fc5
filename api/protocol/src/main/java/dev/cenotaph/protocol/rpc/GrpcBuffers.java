package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes that gRPC has read from each socket and not yet handed to a call. gRPC bounds
 * them for one call only, and does not report them, so they are found by subtraction.
 */
final class GrpcBuffers {
  private static final Attributes.Key<Meter> METER = Attributes.Key.create("buffers");

  private static final Context.Key<Tracer> TRACER = Context.key("buffers");

  /** Caps the count, to discard bytes that were sent to calls that ended before reading them. */
  private static final long MOST_BYTES_PER_CALL = Limits.MESSAGE_BYTES + Channels.WINDOW_BYTES;

  /** More than HTTP/2 and TLS add to a call or a message, so that the count cannot drift up. */
  private static final int FRAMING_BYTES = 512;

  private static final int FRAMING_SHARE = 64;

  private final ResourcePool pool;
  private final Map<SocketAddress, Meter> unready = new ConcurrentHashMap<>();

  GrpcBuffers(ResourcePool pool) {
    this.pool = pool;
  }

  /** Says that the call being served has been handed a message. It may have come by frames. */
  static void parsed() {
    Tracer tracer = TRACER.get();
    if (tracer != null) {
      tracer.parsed();
    }
  }

  static boolean carries(ServerCall<?, ?> call) {
    return call.getAttributes().get(METER) != null;
  }

  void accepted(Channel socket, ClientConnection connection) {
    Meter meter = new Meter(connection, socket.remoteAddress());
    unready.put(meter.from, meter);
    socket.pipeline().addLast(meter);
  }

  void addTo(NettyServerBuilder server) {
    server.addTransportFilter(
        new ServerTransportFilter() {
          @Override
          public Attributes transportReady(Attributes known) {
            Meter meter = unready.remove(known.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            return meter == null
                ? known
                : known.toBuilder()
                    .set(METER, meter)
                    .set(Sockets.OF_CALL, meter.connection)
                    .build();
          }
        });
    server.addStreamTracerFactory(
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new Tracer();
          }
        });
  }

  private final class Meter extends ChannelDuplexHandler {
    private final ClientConnection connection;
    private final SocketAddress from;
    private final BufferCount count;
    private long bytes;
    private int calls;
    private int lackingRequest;

    Meter(ClientConnection connection, SocketAddress from) {
      this.connection = connection;
      this.from = from;
      count = new BufferCount(pool, connection);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      synchronized (this) {
        bytes += ((ByteBuf) message).readableBytes();
      }
      context.fireChannelRead(message);
      release(0);
    }

    /** HTTP/2 writes only what the caller's window and the socket have room for. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (!connection.isTrusted() && message instanceof ByteBuf sent) {
        connection.moved(sent.readableBytes());
      }
      context.write(message, promise);
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      unready.remove(from, this);
      count.close();
      context.fireChannelUnregistered();
    }

    synchronized void callStarted() {
      calls++;
    }

    synchronized void lackRequest(int moreCalls) {
      lackingRequest += moreCalls;
    }

    synchronized void callEnded(long unparsedBytes) {
      calls--;
      release(unparsedBytes + FRAMING_BYTES);
    }

    synchronized void release(long released) {
      long left = bytes - released - released / FRAMING_SHARE;
      bytes = Math.max(0, Math.min(left, calls * MOST_BYTES_PER_CALL));
      count.set(bytes, lackingRequest);
    }
  }

  private static final class Tracer extends ServerStreamTracer {
    private @Nullable Meter meter;
    private long unparsedBytes;
    private boolean lacksRequest;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(TRACER, this);
    }

    @Override
    public synchronized void serverCallStarted(ServerCallInfo<?, ?> call) {
      meter = call.getAttributes().get(METER);
      if (meter != null) {
        meter.callStarted();
        lacksRequest = call.getMethodDescriptor().getType().clientSendsOneMessage();
        meter.lackRequest(lacksRequest ? 1 : 0);
      }
    }

    @Override
    public synchronized void inboundWireSize(long bytes) {
      unparsedBytes += bytes;
    }

    @Override
    public synchronized void streamClosed(Status status) {
      if (meter != null) {
        stopLacking(meter);
        meter.callEnded(unparsedBytes);
        meter = null;
      }
    }

    synchronized void parsed() {
      if (meter != null) {
        stopLacking(meter);
        meter.release(unparsedBytes + FRAMING_BYTES);
      }
      unparsedBytes = 0;
    }

    private void stopLacking(Meter of) {
      of.lackRequest(lacksRequest ? -1 : 0);
      lacksRequest = false;
    }
  }
}
