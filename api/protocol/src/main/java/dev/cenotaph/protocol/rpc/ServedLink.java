package dev.cenotaph.protocol.rpc;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of a connection to its frames port. It stops reading while the caller is not taking
 * its replies, or a handler its requests, which bounds what either can queue here.
 */
final class ServedLink extends FrameLink {
  private static final int MAX_CALLS = 32_768;
  private static final int HELLO_WITHIN_S = 120;

  private record AfterSending(long writtenBytes, Runnable step) {}

  private final Channel channel;
  private final ClientConnection connection;
  private final BufferCount buffers;
  private final Deque<AfterSending> afterSending = new ArrayDeque<>();
  private final Grants grants;
  private final Map<String, ServerMethodDefinition<?, ?>> methods;
  private final Map<Integer, ServedCall<?, ?>> calls = new HashMap<>();
  private final Set<ServedCall<?, ?>> pausedFor = new HashSet<>();
  private final Set<Integer> lackingRequest = new HashSet<>();
  private final Metadata headers = new Metadata();
  private final Future<?> helloDue;
  private Attributes attributes;
  private long writtenBytes;
  private boolean greeted;
  private boolean turnedAway;

  ServedLink(
      Channel channel,
      Grants grants,
      Map<String, ServerMethodDefinition<?, ?>> methods,
      ResourcePool pool) {
    super(channel.eventLoop());
    this.channel = channel;
    connection = channel.attr(Sockets.OF_SOCKET).get();
    buffers = new BufferCount(pool, connection);
    attributes = Attributes.newBuilder().set(Sockets.OF_CALL, connection).build();
    this.grants = grants;
    this.methods = methods;
    helloDue = loop.schedule(() -> close(channel, null), HELLO_WITHIN_S, TimeUnit.SECONDS);
  }

  Attributes attributes() {
    return attributes;
  }

  void forget(int id) {
    calls.remove(id);
    if (!lackingRequest.isEmpty()) {
      lackingRequest.remove(id);
    }
  }

  /** Says whether the call holds requests that its handler has yet to ask for. */
  void pauseFor(ServedCall<?, ?> call, boolean behind) {
    if (behind ? pausedFor.add(call) : !pausedFor.isEmpty() && pausedFor.remove(call)) {
      pace();
      countBuffers();
    }
  }

  /** Runs the step once the socket has taken all that has been sent. On the network thread. */
  void afterSending(Runnable step) {
    long unsent = unsentBytes();
    if (unsent == 0) {
      step.run();
    } else {
      afterSending.add(new AfterSending(writtenBytes + unsent, step));
    }
  }

  @Override
  void wrote(int bytes) {
    writtenBytes += bytes;
    if (!connection.isTrusted()) {
      connection.moved(bytes);
    }
    while (!afterSending.isEmpty() && afterSending.element().writtenBytes <= writtenBytes) {
      later(afterSending.remove().step);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    countBuffers();
  }

  /** Only short frames are accepted until the caller has shown a token. */
  @Override
  int longestFrame() {
    if (greeted) {
      return super.longestFrame();
    }
    return turnedAway ? 0 : Frame.MAX_OVERHEAD_BYTES;
  }

  @Override
  void received(Frame frame) throws IOException {
    if (!greeted) {
      greet(frame);
      return;
    }
    switch (frame.kind) {
      case PING -> send(Frame.encode(0, Frame.Kind.PING, null));
      case OPEN, REQUEST -> start(frame);
      case END -> lackingRequest.remove(frame.call);
      default -> {}
    }
    ServedCall<?, ?> call = calls.get(frame.call);
    if (call != null) {
      call.received(frame);
    }
    pace();
  }

  @Override
  void gainedRoom() {
    List.copyOf(calls.values()).forEach(ServedCall::gainedRoom);
    pace();
  }

  @Override
  void closed(@Nullable Throwable cause) {
    helloDue.cancel(false);
    buffers.close();
    List.copyOf(calls.values()).forEach(ServedCall::cancel);
  }

  private void greet(Frame hello) throws IOException {
    checkState(hello.kind == Frame.Kind.HELLO, "The first frame must be HELLO");
    if (hello.code != Frame.VERSION) {
      String why = "This node speaks frames of version " + Frame.VERSION + ", not " + hello.code;
      turnAway(Status.UNIMPLEMENTED.withDescription(why));
      return;
    }
    String bearer = Credential.read(hello.text).bearer();
    Grant caller = grants.authenticate(bearer).orElse(null);
    if (caller == null) {
      turnedAway = true;
      var unused = Callers.refusal(grants, bearer).thenAcceptAsync(this::turnAway, loop);
      return;
    }
    greeted = true;
    attributes = attributes.toBuilder().set(Callers.GREETED_AS, caller).build();
    connection.identify(caller.name());
    if (caller.role() != Role.NODE) {
      // Barriers and heartbeats wait while every ready socket is read, by default for 1 MiB each.
      channel
          .config()
          .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
          .maxMessagesPerRead(1);
    }
    helloDue.cancel(false);
    headers.put(Callers.AUTHORIZATION, hello.text);
    if (!hello.store().isEmpty()) {
      headers.put(Addressee.KEY, hello.store());
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      attributes =
          attributes.toBuilder()
              .set(Grpc.TRANSPORT_ATTR_SSL_SESSION, tls.engine().getSession())
              .build();
    }
    open(channel);
  }

  /** The caller closes the connection. Closing it here could lose the reason on its way. */
  private void turnAway(Status why) {
    turnedAway = true;
    send(Frame.end(0, why));
    open(channel);
  }

  private void start(Frame frame) {
    checkState(!calls.containsKey(frame.call), "That call is open already");
    ServerMethodDefinition<?, ?> method = methods.get(frame.text);
    if (method == null) {
      send(Frame.end(frame.call, Status.UNIMPLEMENTED.withDescription("No method " + frame.text)));
    } else if (calls.size() >= MAX_CALLS) {
      String why = "A connection may have " + MAX_CALLS + " calls open";
      send(Frame.end(frame.call, Status.RESOURCE_EXHAUSTED.withDescription(why)));
    } else {
      ServedCall<?, ?> call = new ServedCall<>(this, frame.call, method);
      calls.put(frame.call, call);
      if (frame.kind == Frame.Kind.OPEN
          && method.getMethodDescriptor().getType().clientSendsOneMessage()) {
        lackingRequest.add(frame.call);
      }
      call.start(headers);
    }
  }

  private void countBuffers() {
    long bytes = isClosed() ? 0 : unfinishedBytes();
    for (ServedCall<?, ?> call : pausedFor) {
      bytes += call.untakenBytes();
    }
    buffers.set(bytes, lackingRequest.size());
  }

  private void pace() {
    boolean reading = pausedFor.isEmpty() && hasRoom();
    if (reading != channel.config().isAutoRead()) {
      channel.config().setAutoRead(reading);
    }
  }
}
