package dev.cenotaph.authority.replication;

import dev.cenotaph.protocol.config.NodeConfig;
import io.grpc.BindableService;
import java.io.IOException;

/** An authority node's membership of the fence group and the audit group. Not yet implemented. */
@SuppressWarnings("DoNotCallSuggester")
public final class Replication implements AutoCloseable {
  public Replication(NodeConfig config, Machine fence, Machine audit) {}

  public Group fence() {
    throw new UnsupportedOperationException();
  }

  public Group audit() {
    throw new UnsupportedOperationException();
  }

  /** What the node's gRPC server must offer to the other members. */
  public BindableService service() {
    throw new UnsupportedOperationException();
  }

  /** Loads the machines and opens the Raft ports. It does not wait for a leader. */
  public void start() throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
