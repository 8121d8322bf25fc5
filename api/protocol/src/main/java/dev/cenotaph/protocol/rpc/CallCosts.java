package dev.cenotaph.protocol.rpc;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Charges each call's connection for a large request until the call ends, and for its replies until
 * they have left. What nodes ask of each other is bounded where it is sent, and is not charged,
 * except for reads of rows.
 */
public final class CallCosts implements ServerInterceptor {
  private static final Context.Key<Claim> CLAIM = Context.key("claim");

  /** Roughly what the objects of an open call occupy. */
  static final int CALL_BYTES = 2 << 10;

  /** Up to this size, the queue in which a request waits has allowed for it. */
  private static final int UNCHARGED_REQUEST_BYTES = 1 << 10;

  /** A parsed request takes about this many times its length. */
  private static final int PARSED_FACTOR = 4;

  /** And this much more for each entry of a list, however short. */
  private static final int ENTRY_BYTES = 64;

  /** What gRPC takes of a stream's replies before it stops being ready. */
  private static final int STREAM_BUFFER_BYTES = 32 << 10;

  private static final Status NO_ROOM =
      Status.RESOURCE_EXHAUSTED.withDescription(new OverloadedException("memory").getMessage());

  private final ResourcePool memory;

  CallCosts(Capacity capacity) {
    memory = capacity.memory();
  }

  /** Where a handler holds what its answer costs. It is closed when the call ends. */
  public static Claim claim() {
    return Objects.requireNonNull(CLAIM.get(), "No call is being charged");
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ClientConnection connection = Objects.requireNonNull(call.getAttributes().get(Sockets.OF_CALL));
    Grant caller = Callers.current();
    if (caller.role() != Role.NODE) {
      connection.identify(caller.name());
    } else {
      connection.trust();
      if (!RowsGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
        return next.startCall(call, headers);
      }
    }
    Object owner =
        caller.role() == Role.NODE
            ? connection
            : new ResourcePool.Client(caller.name(), connection);
    Charged<Q, R> charged = new Charged<>(call, memory.claim(connection, owner));
    if (!charged.hasOneRequest() && !charged.tryHoldRequest(CALL_BYTES, Size.SMALL)) {
      call.close(NO_ROOM, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Context context = Context.current().withValue(CLAIM, charged.answer);
    try {
      return charged.watch(Contexts.interceptCall(context, charged, headers, next));
    } catch (RuntimeException e) {
      charged.release();
      throw e;
    }
  }

  /**
   * A second claim of the call's, for replies that it has yet to hand to gRPC. The caller closes
   * it.
   */
  public static Claim claimForUnsent() {
    return claim().another();
  }

  private static long entries(Message request) {
    return request.getDescriptorForType().getFields().stream()
        .filter(FieldDescriptor::isRepeated)
        .mapToLong(request::getRepeatedFieldCount)
        .sum();
  }

  private final class Charged<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final Claim answer;
    private @Nullable Claim request;
    private long unsentBytes;

    Charged(ServerCall<Q, R> call, Claim answer) {
      super(call);
      this.answer = answer;
    }

    /** Most calls never need this claim. */
    boolean tryHoldRequest(long bytes, Size size) {
      if (request == null) {
        request = answer.another();
      }
      return request.tryHold(bytes, size);
    }

    boolean hasOneRequest() {
      return getMethodDescriptor().getType().clientSendsOneMessage();
    }

    @Override
    public void sendMessage(R message) {
      super.sendMessage(message);
      int bytes = ((MessageLite) message).getSerializedSize();
      if (bytes <= Capacity.TINY_BYTES && connectionKeepsUp()) {
        return;
      }
      if (getMethodDescriptor().getType().serverSendsOneMessage()) {
        answer.buffer(CALL_BYTES + bytes);
      } else if (!isReady()) {
        synchronized (this) {
          unsentBytes = Math.max(unsentBytes, STREAM_BUFFER_BYTES) + bytes;
          answer.buffer(unsentBytes);
        }
        // The stream may have become ready before the charge was made.
        if (isReady()) {
          sent();
        }
      }
    }

    /** A stream's last replies may be too few to have made it unready. */
    @Override
    public void close(Status status, Metadata trailers) {
      if (hasOneRequest() && !connectionKeepsUp()) {
        answer.bufferAtLeast(CALL_BYTES + Capacity.TINY_BYTES);
      }
      super.close(status, trailers);
    }

    /** Frames are ready while the whole connection has little to send, and gRPC by the call. */
    private boolean connectionKeepsUp() {
      return !GrpcBuffers.carries(this) && isReady();
    }

    private synchronized void sent() {
      if (unsentBytes > 0) {
        unsentBytes = 0;
        answer.buffer(0);
      }
    }

    private void release() {
      if (request != null) {
        request.close();
      }
      answer.close();
    }

    ServerCall.Listener<Q> watch(ServerCall.Listener<Q> handler) {
      return new SimpleForwardingServerCallListener<>(handler) {
        private boolean refused;

        @Override
        public void onMessage(Q message) {
          GrpcBuffers.parsed();
          long bytes = hasOneRequest() ? ((MessageLite) message).getSerializedSize() : 0;
          if (bytes <= UNCHARGED_REQUEST_BYTES
              || tryHoldRequest(
                  PARSED_FACTOR * bytes + ENTRY_BYTES * entries((Message) message),
                  Size.ofBytes(bytes))) {
            super.onMessage(message);
          } else if (!refused) {
            refused = true;
            close(NO_ROOM, new Metadata());
          }
        }

        @Override
        public void onHalfClose() {
          if (!refused) {
            super.onHalfClose();
          }
        }

        @Override
        public void onReady() {
          sent();
          super.onReady();
        }

        @Override
        public void onComplete() {
          release();
          super.onComplete();
        }

        @Override
        public void onCancel() {
          release();
          super.onCancel();
        }
      };
    }
  }
}
