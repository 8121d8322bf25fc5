package dev.cenotaph.authority.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.BindableService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An authority node's membership of the fence group and the audit group. */
public final class Replication implements AutoCloseable {
  public static final String FENCE = "fence";
  public static final String AUDIT = "audit";

  private final Clearance clearance = new Clearance();
  private final Member fence;
  private final Member audit;
  private final MembersService service;

  /** Does no I/O. The groups can be handed out at once, but commit nothing before the start. */
  public Replication(NodeConfig config, Grants grants, Machine fence, Machine audit) {
    this(config, grants, fence, audit, SnapshotInterval.DEFAULT);
  }

  Replication(
      NodeConfig config, Grants grants, Machine fence, Machine audit, SnapshotInterval snapshots) {
    this.fence =
        new Member(new MemberConfig(config, grants, FENCE, 0, snapshots), fence, clearance);
    this.audit =
        new Member(new MemberConfig(config, grants, AUDIT, 1, snapshots), audit, clearance);
    service =
        new MembersService(
            () -> members().othersThan(config.name()),
            Map.of(FENCE, this.fence, AUDIT, this.audit));
  }

  /** Holds a folder for each group, and so all that the node must not lose. */
  public static Path folder(NodeConfig config) {
    return Path.of(config.self().dataDir(), "raft").toAbsolutePath().normalize();
  }

  public Group fence() {
    return fence;
  }

  public Group audit() {
    return audit;
  }

  /** Reads the state at a moment when the {@link #fenceLog} shows all that it has applied. */
  public <T> T betweenFenceCommands(Supplier<T> reader) {
    return fence.betweenCommands(reader);
  }

  /** Only once started. */
  public CommittedLog fenceLog() {
    return fence.log();
  }

  /** Only once started. */
  public CommittedLog auditLog() {
    return audit.log();
  }

  /** What the node's gRPC server must offer to the other members. */
  public BindableService service() {
    return service;
  }

  /**
   * To be called before the start. See {@link Clearance}.
   *
   * @param cleared whether this process has found that the disks are not old. It must not block
   * @param objects whether the node refuses to serve
   */
  public void heed(BooleanSupplier cleared, BooleanSupplier objects) {
    clearance.follow(cleared, objects);
  }

  /** Loads the machines and opens the Raft ports. It does not wait for a leader. */
  public void start() throws IOException {
    startBeside(() -> {});
  }

  /**
   * The same, while this thread does other work. No store takes a write during a start of the whole
   * authority, and most of its time goes into loading classes, which three threads can share.
   */
  public void startBeside(Io.Action other) throws IOException {
    CompletableFuture<Void> groups =
        CompletableFuture.allOf(apart("start", fence::start), apart("start", audit::start));
    other.run();
    try {
      groups.join();
    } catch (CompletionException e) {
      Io.checked(() -> Throwables.throwIfUnchecked(requireNonNull(e.getCause())));
      throw e;
    }
  }

  private static CompletableFuture<Void> apart(String thread, Io.Action work) {
    return CompletableFuture.runAsync(() -> Io.run(work), task -> new Thread(task, thread).start());
  }

  /** The newest member list that this node has heard of. */
  public Membership members() {
    return fence.members();
  }

  /** Has both groups' leaders give them a list's intended members. See {@link Seating}. */
  public CompletableFuture<Void> seat(MemberList list) {
    return CompletableFuture.allOf(fence.seat(list), audit.seat(list));
  }

  /**
   * Passes on the lead of both groups, if it can within a second or so. The node never stands
   * again.
   */
  public void handOver() {
    CompletableFuture.allOf(fence.retire(), audit.retire()).join();
  }

  /** Whether this node has lately been in touch with a leader of each group. */
  public boolean led() {
    return fence.led() && audit.led();
  }

  public boolean started() {
    return fence.started() && audit.started();
  }

  /** Whether both start-up gates have kept this node out of Raft so far. */
  public boolean waiting() {
    return !fence.polled() && !audit.polled();
  }

  /**
   * Makes this node wait after its next start, even if it stops cleanly. That ends if the
   * recovering member returns with no recovery, or is removed.
   */
  public void awaitRecovery(String recovering) {
    fence.awaitRecovery(recovering);
    audit.awaitRecovery(recovering);
  }

  /** Gives both gates a recovery's snapshot as their floor. Only once started. */
  public void admit(LogPosition recovered) {
    fence.admit(recovered);
    audit.admit(recovered);
  }

  /**
   * Saves both machines as {@link StoppedGroup} reads them. The audit group goes first, so that the
   * fence log holds every entry that an event speaks of.
   */
  public void saveTo(Path raft) throws IOException {
    audit.saveTo(raft);
    fence.saveTo(raft);
  }

  @Override
  public void close() {
    // Each may wait seconds for silent members.
    CompletableFuture.allOf(apart("close", fence::close), apart("close", audit::close)).join();
  }
}
