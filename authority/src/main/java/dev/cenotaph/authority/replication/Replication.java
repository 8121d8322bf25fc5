package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.Seat.SnapshotInterval;
import dev.cenotaph.protocol.config.NodeConfig;
import io.grpc.BindableService;
import java.io.IOException;
import java.util.Map;

/** An authority node's membership of the fence group and the audit group. */
public final class Replication implements AutoCloseable {
  private static final String FENCE = "fence";
  private static final String AUDIT = "audit";

  private final Member fence;
  private final Member audit;
  private final MembersService service;

  /** Does no I/O. The groups can be handed out at once, but commit nothing before the start. */
  public Replication(NodeConfig config, Machine fence, Machine audit) {
    this(config, fence, audit, SnapshotInterval.DEFAULT);
  }

  Replication(NodeConfig config, Machine fence, Machine audit, SnapshotInterval snapshots) {
    this.fence = new Member(new Seat(config, FENCE, 0, snapshots), fence);
    this.audit = new Member(new Seat(config, AUDIT, 1, snapshots), audit);
    service =
        new MembersService(Seat.othersOf(config), Map.of(FENCE, this.fence, AUDIT, this.audit));
  }

  public Group fence() {
    return fence;
  }

  public Group audit() {
    return audit;
  }

  /** What the node's gRPC server must offer to the other members. */
  public BindableService service() {
    return service;
  }

  /** Loads the machines and opens the Raft ports. It does not wait for a leader. */
  public void start() throws IOException {
    fence.start();
    audit.start();
  }

  @Override
  public void close() {
    fence.close();
    audit.close();
  }
}
