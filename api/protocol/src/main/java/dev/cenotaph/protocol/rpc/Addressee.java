package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.config.NodeSpec;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns away a call that names another store than this node's. An address can pass to another node
 * while a caller still has it.
 */
public record Addressee(NodeSpec self) implements ServerInterceptor {
  /** The header by which a call may name its store, over HTTP and gRPC. */
  public static final String HEADER = "Cenotaph-Store";

  static final Metadata.Key<String> KEY = Metadata.Key.of(HEADER, Metadata.ASCII_STRING_MARSHALLER);

  /** Why this node must not answer a call that names this store, if it must not. */
  public Optional<String> against(@Nullable String store) {
    return store == null || store.equals(self.store())
        ? Optional.empty()
        : Optional.of(
            "This is %s, which is no node of %s. Read the shard table again"
                .formatted(self.name(), store));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Optional<String> mismatch = against(headers.get(KEY));
    if (mismatch.isEmpty()) {
      return next.startCall(call, headers);
    }
    // To the caller, the node that it wants is not there.
    call.close(Status.UNAVAILABLE.withDescription(mismatch.get()), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
