package dev.cenotaph.store.writable;

import io.grpc.BindableService;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's copies by shard, for the services that other nodes call. Thread-safe. */
public final class WritableCopies {
  private final Map<Integer, WritableCopy> byShard = new ConcurrentHashMap<>();

  public void add(int shard, WritableCopy primary) {
    byShard.put(shard, primary);
  }

  /** Each serves the whole node, and finds a call's copy with {@link #of}. */
  public List<BindableService> services() {
    return List.of(new ReplicationService(this), new CopiesService(this));
  }

  /** Throws UNAVAILABLE if the node has no copy of the shard, which it may yet be given. */
  public WritableCopy of(int shard) {
    WritableCopy primary = byShard.get(shard);
    if (primary == null) {
      throw Status.UNAVAILABLE
          .withDescription("This node has no copy of shard " + shard)
          .asRuntimeException();
    }
    return primary;
  }
}
