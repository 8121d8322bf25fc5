package dev.cenotaph.store;

import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.split.Portion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One of a node's copies, as its APIs see it. Any thread may call, and no call blocks unless it
 * says so. Futures and callbacks complete on the node's own threads, so what follows them must not
 * block.
 *
 * <p>Work that the node cannot do just now fails with {@link
 * dev.cenotaph.participant.GateClosedException}. A call that makes no sense for this store, or has
 * a bad argument, fails with {@link IllegalArgumentException}. One that needs the shard's primary
 * fails on another copy with {@link MisdirectedException}.
 */
public interface Store {
  int shard();

  /** The subjects that it serves. It only narrows, so a read checks it after it has run. */
  Portion portion();

  /** Whether it is the shard's primary, as far as it knows. No answer relies on that. */
  boolean leads();

  ShardWriter writer();

  /** Hears how far a writer was told that the log went, and raises an alert if it has lost that. */
  void recall(LogMark told);

  /** How far the shard's log is known here to be committed. It covers every accepted write. */
  LogMark confirmed();

  /** Starts staging a value that may be too large for memory, for a write that carries these. */
  Upload upload(String subject, long generation);

  /**
   * Runs a query on a worker thread, behind the gate and after every acknowledged write.
   *
   * @param wanted says whether the caller still waits. A long query ends once it does not.
   */
  <T> CompletableFuture<T> read(Query<T> query, BooleanSupplier wanted);

  /**
   * Completes when the gate would allow a {@link #read}. It does not confirm that the copy still
   * leads, which the commit of an {@link #ack} does.
   */
  CompletableFuture<?> passGate();

  /** A read of the engine, which may block. If it overruns its budget, it is run again. */
  interface Query<T> {
    T run(RowEngine engine, ReadFilter filter, WorkBudget budget) throws IOException;
  }

  /** Each subject's rows of any generation, from the verifier. Any copy answers. */
  CompletableFuture<long[]> count(List<String> subjects, BooleanSupplier wanted);

  /** The same count, as a query that only the primary would {@link #read}. */
  static Query<long[]> counting(List<String> subjects) {
    List<Target> everyRow =
        subjects.stream().map(name -> new Target(name, Long.MAX_VALUE)).toList();
    return (engine, filter, budget) -> engine.count(everyRow, budget);
  }

  /**
   * Hands out a queue's jobs, waiting up to {@code wait} if there is none. Cancelling the future
   * ends the wait.
   *
   * @param hasRoom asked just before jobs would be taken. If it says no, the wait ends with none.
   */
  CompletableFuture<List<StoredRow>> take(
      int max, Duration visibility, Duration wait, BooleanSupplier hasRoom);

  /**
   * Finishes jobs durably. A job that is no longer in the queue is not an error.
   *
   * @return the ids that this shard never handed out or has lost to a split, which finish nothing
   */
  CompletableFuture<List<Long>> ack(List<Long> jobIds);

  /** Those of these jobs that are from before a split, so that another shard may have them. */
  List<Long> inherited(List<Long> jobIds);

  /** Takes a backup while the node serves. */
  CompletableFuture<BackupInfo> backup();

  /**
   * Rids the present backups of every subject whose erasure was acknowledged before the call, and
   * lists those backups.
   */
  CompletableFuture<List<BackupInfo>> scrub();

  /**
   * Lets a primary whose log is lost serve again from the best surviving copy, or a replica give up
   * the rows that keep it from following. Fails with {@link IllegalStateException}, having changed
   * nothing, if the node is not waiting for that decision or a better copy may exist.
   */
  CompletableFuture<RepairReport> acceptLoss(RepairOptions options);

  StoreStatus status();
}
