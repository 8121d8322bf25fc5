package dev.cenotaph.store.writable;

import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import io.grpc.BindableService;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A node's copies by shard, for the services that other nodes call. Thread-safe. */
public final class WritableCopies {
  static final String NO_COPY = "This node has no copy of shard ";

  private static final long LEAVE_PATIENCE_S = 3;

  private final Map<Integer, WritableCopy> byShard = new ConcurrentHashMap<>();

  public void add(int shard, WritableCopy primary) {
    byShard.put(shard, primary);
  }

  public void remove(int shard) {
    byShard.remove(shard);
  }

  /** Each serves the whole node, and finds a call's copy with {@link #of}. */
  public List<BindableService> services() {
    return List.of(new ReplicationService(this), new CopiesService(this));
  }

  /**
   * Has every copy give up its lead, all at once. Each waits about a second at most, but one that
   * is being replaced by a rebuilt copy may never answer.
   */
  public CompletableFuture<Void> leaveAll() {
    return CompletableFuture.allOf(
            byShard.values().stream().map(WritableCopy::leave).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, LEAVE_PATIENCE_S, TimeUnit.SECONDS);
  }

  /** Throws PERMISSION_DENIED unless the caller is a replica of one of these shards. */
  void requireReplicaOfAny() {
    Grant caller = Callers.require(Role.NODE);
    if (byShard.entrySet().stream()
        .noneMatch(copy -> copy.getValue().context().peers().isReplica(caller, copy.getKey()))) {
      throw Status.PERMISSION_DENIED
          .withDescription(caller.name() + " is no replica of this node's shards")
          .asRuntimeException();
    }
  }

  /** Throws UNAVAILABLE if the node has no copy of the shard, which it may yet be given. */
  public WritableCopy of(int shard) {
    WritableCopy primary = byShard.get(shard);
    if (primary == null) {
      throw Status.UNAVAILABLE.withDescription(NO_COPY + shard).asRuntimeException();
    }
    return primary;
  }
}
