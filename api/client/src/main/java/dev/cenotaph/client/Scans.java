package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.ScanRequest;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Pages through one store's rows, or its dead letters. Each call names its shard's modulus. */
record Scans(
    StoreRoutes routes,
    StoreShardList shards,
    MethodDescriptor<ScanRequest, RowPage> method,
    Duration deadline) {
  CompletableFuture<RowPage> whole(String cursor, int limit) {
    return Scope.acrossSplits(
        () -> {
          ScanCursor left = ScanCursor.parse(cursor, routes.owners());
          return page(left.first(), limit).thenApply(left::after);
        });
  }

  CompletableFuture<RowPage> ofShard(ScanCursor.Part part, int limit) {
    ShardMap table = routes.owners();
    Objects.checkIndex(part.residue(), Math.max(part.modulus(), table.shards()));
    checkArgument(part.modulus() > 0, "The modulus must be at least 1");
    return part.residue() >= part.modulus()
        ? refusal(part)
        : Scope.unlessSplit(page(part, limit), () -> refusal(part));
  }

  private static CompletableFuture<RowPage> refusal(ScanCursor.Part part) {
    return CompletableFuture.failedFuture(
        Status.FAILED_PRECONDITION
            .withDescription(
                "This scan goes by "
                    + part.modulus()
                    + " shards, and the store has been split since. Scan the whole store by one cursor, or give the new modulus")
            .asRuntimeException());
  }

  /** A child that this client has yet to hear of is sought on its parent's nodes. */
  private CompletableFuture<RowPage> page(ScanCursor.Part part, int limit) {
    ScanRequest request =
        ScanRequest.newBuilder()
            .setShard(part.residue())
            .setModulus(part.modulus())
            .setCursor(part.position())
            .setLimit(limit)
            .build();
    return shards.get(routes.owners().ownerOf(part.residue())).call(method, request, deadline);
  }
}
