package dev.cenotaph.store.replication;

import dev.cenotaph.participant.LogMarks;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the authority keeps about one node's log. Any thread may call. */
public interface LogRegistry {
  /** See {@link LogMarks#atStart}. */
  CompletableFuture<Optional<LogMark>> recordedLog();

  /** Every mark that the log must have reached. Marks of two histories cannot be compared. */
  default CompletableFuture<List<LogMark>> witnessedMarks() {
    return recordedLog().thenApply(recorded -> recorded.stream().toList());
  }

  /** See {@link LogMarks#record}. */
  CompletableFuture<Void> recordLog(LogMark mark);

  /** Counts the node's starts as the authority saw them; 0 until it has answered. */
  long incarnation();
}
