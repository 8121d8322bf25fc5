package dev.cenotaph.protocol.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A node's side of one call over frames. Its listener runs on the network thread. */
final class ServedCall<Q, R> extends ServerCall<Q, R> {
  /** This is java.util.logging, where gRPC also reports a handler's failure. */
  private static final Logger LOG = Logger.getLogger(ServedCall.class.getName());

  private final ServedLink link;
  private final int id;
  private final ServerMethodDefinition<Q, R> method;
  private volatile boolean cancelled;
  private volatile boolean closed;
  private @Nullable R onlyReply;

  // Used only on the network thread.
  private final Deque<Q> untaken = new ArrayDeque<>(1);
  private Listener<Q> listener = new Listener<>() {};
  private long wanted;
  private boolean halfClosed;
  private boolean halfCloseOwed;
  private boolean inListener;
  private boolean over;

  ServedCall(ServedLink link, int id, ServerMethodDefinition<Q, R> method) {
    this.link = link;
    this.id = id;
    this.method = method;
  }

  void start(Metadata headers) {
    tell(() -> listener = method.getServerCallHandler().startCall(this, headers));
    gainedRoom();
  }

  void received(Frame frame) throws IOException {
    if (frame.kind == Frame.Kind.CANCEL) {
      cancel();
      return;
    }
    if (closed) {
      return;
    }
    checkState(!halfClosed, "The caller had said that it would send no more");
    if (frame.kind == Frame.Kind.REQUEST || frame.kind == Frame.Kind.MESSAGE) {
      untaken.add(frame.message(getMethodDescriptor().getRequestMarshaller()));
    }
    halfClosed = frame.kind == Frame.Kind.REQUEST || frame.kind == Frame.Kind.END;
    halfCloseOwed = halfClosed;
    deliver();
  }

  long untakenBytes() {
    return untaken.stream().mapToLong(request -> ((MessageLite) request).getSerializedSize()).sum();
  }

  void gainedRoom() {
    if (isReady()) {
      tell(listener::onReady);
      deliver();
    }
  }

  void cancel() {
    if (!over) {
      cancelled = true;
      finish(listener::onCancel);
    }
  }

  @Override
  public void request(int requests) {
    if (link.loop.inEventLoop() && inListener) {
      wanted += requests;
    } else {
      link.later(
          () -> {
            wanted += requests;
            deliver();
          });
    }
  }

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public void sendMessage(R message) {
    if (getMethodDescriptor().getType().serverSendsOneMessage()) {
      onlyReply = message;
    } else if (!cancelled && !closed) {
      link.send(Frame.encode(id, Frame.Kind.MESSAGE, message));
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (closed) {
      return;
    }
    closed = true;
    link.send(
        status.isOk() && onlyReply != null
            ? Frame.encode(id, Frame.Kind.REPLY, onlyReply)
            : Frame.end(id, status));
    onlyReply = null;
    // As with gRPC, a call is complete only when its replies have left.
    link.later(() -> link.afterSending(() -> finish(listener::onComplete)));
  }

  @Override
  public boolean isReady() {
    return !closed && !cancelled && link.hasRoom();
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public Attributes getAttributes() {
    return link.attributes();
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method.getMethodDescriptor();
  }

  private void deliver() {
    while (!over && !closed && wanted > 0 && !untaken.isEmpty()) {
      wanted--;
      Q request = untaken.remove();
      tell(() -> listener.onMessage(request));
    }
    if (!over && !closed && halfCloseOwed && untaken.isEmpty()) {
      halfCloseOwed = false;
      tell(listener::onHalfClose);
    }
    link.pauseFor(this, !untaken.isEmpty());
  }

  private void finish(Runnable lastWord) {
    if (!over) {
      over = true;
      untaken.clear();
      link.forget(id);
      link.pauseFor(this, false);
      tell(lastWord);
    }
  }

  private void tell(Runnable event) {
    inListener = true;
    try {
      event.run();
    } catch (RuntimeException e) {
      LOG.log(Level.SEVERE, "A handler failed", e);
      close(Status.UNKNOWN.withDescription("The node failed to handle the call"), new Metadata());
    } finally {
      inListener = false;
    }
  }
}
