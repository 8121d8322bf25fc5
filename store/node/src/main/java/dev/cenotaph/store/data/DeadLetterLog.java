package dev.cenotaph.store.data;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a queue's primary records that jobs have become dead letters. */
public interface DeadLetterLog {
  /** Takes the jobs' offsets without blocking, and completes once the records are committed. */
  CompletableFuture<?> log(List<Long> jobs);
}
