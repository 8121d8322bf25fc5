package dev.cenotaph.protocol.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.protocol.config.Grants;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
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

  private final Channel channel;
  private final Grants grants;
  private final Map<String, ServerMethodDefinition<?, ?>> methods;
  private final Map<Integer, ServedCall<?, ?>> calls = new HashMap<>();
  private final Set<ServedCall<?, ?>> pausedFor = new HashSet<>();
  private final Metadata headers = new Metadata();
  private final Future<?> helloDue;
  private Attributes attributes = Attributes.EMPTY;
  private boolean greeted;
  private boolean turnedAway;

  ServedLink(Channel channel, Grants grants, Map<String, ServerMethodDefinition<?, ?>> methods) {
    super(channel.eventLoop());
    this.channel = channel;
    this.grants = grants;
    this.methods = methods;
    helloDue = loop.schedule(() -> close(channel, null), HELLO_WITHIN_S, TimeUnit.SECONDS);
  }

  Attributes attributes() {
    return attributes;
  }

  void forget(int id) {
    calls.remove(id);
  }

  /** Says whether the call holds requests that its handler has yet to ask for. */
  void pauseFor(ServedCall<?, ?> call, boolean behind) {
    if (behind ? pausedFor.add(call) : !pausedFor.isEmpty() && pausedFor.remove(call)) {
      pace();
    }
  }

  /** A caller with no token gets no memory here. */
  @Override
  int longestFrame() {
    if (greeted) {
      return super.longestFrame();
    }
    return turnedAway ? 0 : Frame.MAX_OVERHEAD_BYTES;
  }

  @Override
  void received(Frame frame) throws InvalidProtocolBufferException {
    if (!greeted) {
      greet(frame);
      return;
    }
    switch (frame.kind) {
      case PING -> send(Frame.encode(0, Frame.Kind.PING, null));
      case OPEN, REQUEST -> start(frame);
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
    List.copyOf(calls.values()).forEach(ServedCall::cancel);
  }

  private void greet(Frame hello) {
    checkState(hello.kind == Frame.Kind.HELLO, "The first frame must be HELLO");
    if (hello.code != Frame.VERSION) {
      String why = "This node speaks frames of version " + Frame.VERSION + ", not " + hello.code;
      turnAway(Status.UNIMPLEMENTED.withDescription(why));
      return;
    }
    if (grants.authenticate(hello.text).isEmpty()) {
      turnAway(Callers.NO_TOKEN);
      return;
    }
    greeted = true;
    helloDue.cancel(false);
    headers.put(Callers.AUTHORIZATION, hello.text);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      attributes =
          Attributes.newBuilder()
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
      call.start(headers);
    }
  }

  private void pace() {
    boolean reading = pausedFor.isEmpty() && hasRoom();
    if (reading != channel.config().isAutoRead()) {
      channel.config().setAutoRead(reading);
    }
  }
}
