package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.Limits;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of one call over frames. Its listener runs on the network thread and gets each
 * reply as it comes, whatever it has requested. Headers are not sent.
 */
final class CallerCall<Q, R> extends ClientCall<Q, R> {
  private final CallerLink link;
  private final MethodDescriptor<Q, R> method;
  private final @Nullable Deadline deadline;
  private volatile Listener<R> listener = new Listener<>() {};
  private volatile int id;
  private @Nullable Future<?> timer;
  private boolean ended;

  CallerCall(CallerLink link, MethodDescriptor<Q, R> method, @Nullable Deadline deadline) {
    this.link = link;
    this.method = method;
    this.deadline = deadline;
  }

  @Override
  public void start(Listener<R> replies, Metadata headers) {
    listener = replies;
    // The network thread may end the call as soon as it is registered, and needs the id for that.
    synchronized (this) {
      id = link.register(this);
    }
    if (!sendsOne()) {
      link.send(Frame.encode(id, Frame.Kind.OPEN, 0, method.getFullMethodName(), null));
      link.later(this::started);
    }
  }

  @Override
  public void sendMessage(Q message) {
    byte[] frame =
        sendsOne()
            ? Frame.encode(id, Frame.Kind.REQUEST, 0, method.getFullMethodName(), message)
            : Frame.encode(id, Frame.Kind.MESSAGE, message);
    if (frame.length > Limits.MESSAGE_BYTES) {
      abort(Status.RESOURCE_EXHAUSTED.withDescription("A message may be at most 16 MiB"));
      return;
    }
    link.send(frame);
    if (sendsOne()) {
      link.later(this::started);
    }
  }

  @Override
  public void halfClose() {
    if (!sendsOne()) {
      link.send(Frame.encode(id, Frame.Kind.END, null));
    }
  }

  @Override
  public void request(int replies) {}

  @Override
  public boolean isReady() {
    return link.hasRoom();
  }

  @Override
  public void cancel(@Nullable String why, @Nullable Throwable cause) {
    abort(Status.CANCELLED.withDescription(why).withCause(cause));
  }

  void received(Frame frame) throws IOException {
    if (frame.kind != Frame.Kind.END) {
      listener.onMessage(frame.message(method.getResponseMarshaller()));
    }
    if (frame.kind != Frame.Kind.MESSAGE) {
      end(frame.status());
    }
  }

  void gainedRoom() {
    if (!ended && !sendsOne() && link.hasRoom()) {
      listener.onReady();
    }
  }

  /** On the network thread. */
  void end(Status status) {
    synchronized (this) {
      if (!link.forget(id)) {
        return;
      }
    }
    ended = true;
    if (timer != null) {
      timer.cancel(false);
    }
    listener.onClose(status, new Metadata());
  }

  private void started() {
    if (deadline != null && !ended) {
      timer =
          link.loop.schedule(
              () -> abort(Status.DEADLINE_EXCEEDED.withDescription("no answer in time")),
              deadline.timeRemaining(TimeUnit.NANOSECONDS),
              TimeUnit.NANOSECONDS);
    }
    gainedRoom();
  }

  private void abort(Status why) {
    link.send(Frame.encode(id, Frame.Kind.CANCEL, null));
    link.later(() -> end(why));
  }

  private boolean sendsOne() {
    return method.getType().clientSendsOneMessage();
  }
}
