package dev.cenotaph.store.data;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import dev.cenotaph.store.v1.Position;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** How replication's positions and failures are written in gRPC, in both directions. */
public final class ReplicationWire {
  private ReplicationWire() {}

  public static Position position(int shard, LogMarker marker) {
    return Position.newBuilder()
        .setShard(shard)
        .setEpochId(marker.logId())
        .setOffset(marker.offset())
        .build();
  }

  public static LogMarker marker(Position position) {
    return new LogMarker(position.getEpochId(), position.getOffset());
  }

  public static StatusRuntimeException status(ReplicationException failure) {
    Status status =
        switch (failure.kind()) {
          case AWAY -> Status.UNAVAILABLE;
          case LOG_LOST -> Status.DATA_LOSS;
          case NEEDS_SEED -> Status.OUT_OF_RANGE;
          case DIVERGED -> Status.FAILED_PRECONDITION;
          case REFUSED -> Status.PERMISSION_DENIED;
        };
    return status.withDescription(failure.why()).asRuntimeException();
  }

  public static ReplicationException failure(Status status) {
    Kind kind =
        switch (status.getCode()) {
          case OK, UNAVAILABLE, ABORTED, CANCELLED, DEADLINE_EXCEEDED, INTERNAL, UNKNOWN ->
              Kind.AWAY;
          case DATA_LOSS -> Kind.LOG_LOST;
          case OUT_OF_RANGE -> Kind.NEEDS_SEED;
          case FAILED_PRECONDITION -> Kind.DIVERGED;
          default -> Kind.REFUSED;
        };
    String code = kind == Kind.NEEDS_SEED ? "" : status.getCode() + ": ";
    return new ReplicationException(kind, code + status.getDescription());
  }
}
