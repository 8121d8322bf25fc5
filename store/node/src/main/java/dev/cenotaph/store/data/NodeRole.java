package dev.cenotaph.store.data;

import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Upload;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What differs between a primary and a replica. See {@link dev.cenotaph.store.Store}. */
public interface NodeRole extends Closeable {
  /** The newest incarnation, which is closed while the data folder is being replaced. */
  StoreIncarnation incarnation();

  /** Why the node cannot serve until an operator acts, if that is so. */
  @Nullable String loss();

  ShardWriter writer();

  /** The upload, with whatever else must be done with its value on the way. */
  default Upload upload(StagedUpload staged) {
    return staged;
  }

  default void recall(LogMark told) {}

  default LogMark confirmed() {
    return LogMark.getDefaultInstance();
  }

  /**
   * Completes if no other copy can have confirmed a write before this call, and otherwise fails
   * with {@link dev.cenotaph.store.replication.NotPrimaryException}. Every read but a count, and
   * every hand-out of jobs, waits for it. It runs beside the barrier, and any thread may complete
   * it.
   */
  CompletableFuture<Void> confirmPrimary();

  /** The node that leads the shard as far as this one knows, or null if none does. */
  @Nullable String primary();

  CompletableFuture<List<Long>> ack(List<Long> jobIds);

  default List<Long> inherited(List<Long> jobIds) {
    return List.of();
  }

  /** Commits a split's cut, if this copy takes the shard's writes. It blocks. */
  default Optional<Cut> cut() {
    return Optional.empty();
  }

  /** On the upkeep thread. */
  RepairReport acceptLoss(RepairOptions options) throws IOException;

  /** Takes an operator's backup, on the upkeep thread. */
  Backup backup() throws IOException;

  /** Called often on the upkeep thread. */
  void maintain() throws IOException;

  /** Why it may hold rows that no other node has whole, or null if it cannot. It may block. */
  @Nullable String whyIrreplaceable();

  StoreStatus status();
}
