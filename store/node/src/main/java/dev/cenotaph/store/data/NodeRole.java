package dev.cenotaph.store.data;

import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Write;
import io.grpc.BindableService;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What differs between a primary and a replica. See {@link dev.cenotaph.store.Store}. */
public interface NodeRole extends Closeable {
  /** The newest incarnation, which is closed while the data folder is being replaced. */
  StoreIncarnation incarnation();

  /** Why the node cannot serve until an operator acts, if that is so. */
  @Nullable String loss();

  void write(List<Write> writes, Outcomes outcomes);

  CompletableFuture<List<Long>> ack(List<Long> jobIds);

  /** On the upkeep thread. */
  RepairReport acceptLoss(RepairOptions options) throws IOException;

  /** Called often on the upkeep thread. */
  void maintain() throws IOException;

  StoreStatus status();

  /** What other nodes call. */
  List<BindableService> services();
}
