package dev.cenotaph.store.replication;

import static java.util.Comparator.comparingLong;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.log.WriteLog;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks a primary's log against the authority's record of it, and keeps that record current.
 *
 * <p>Each epoch is recorded before it takes a write, and the log's end as it grows, so no disk that
 * was wiped or put back passes for the one that last served. One thread calls at a time.
 */
final class LogWitness {
  private final WriteLog log;
  private final LogRegistry registry;
  private LogMark sent = LogMark.getDefaultInstance();
  private CompletableFuture<Void> committed = CompletableFuture.completedFuture(null);

  LogWitness(WriteLog log, LogRegistry registry) {
    this.log = log;
    this.registry = registry;
  }

  /** Why this is not the log that the authority's record speaks of, or null if it is. */
  @Nullable String mismatch(List<LogMark> recorded) {
    if (recorded.isEmpty()) {
      // The node first ran under a release that recorded only its number of starts.
      boolean replaced = !log.predatesMarks() || registry.incarnation() > log.starts();
      return log.durableOffset() == 0 && replaced
          ? "this node has run before, but not with this log, which is empty"
          : null;
    }
    LogMarker mark =
        recorded.stream()
            .map(each -> new LogMarker(each.getEpochId(), each.getOffset()))
            .filter(each -> !each.equals(LogMarker.NONE) && !log.accountsFor(each))
            .max(comparingLong(LogMarker::offset))
            .orElse(null);
    if (mark == null) {
      return null;
    }
    return String.format(
        Locale.ROOT,
        ("this node has run before, with a log that reached offset %d at least. This log ends"
            + " at %d, and is an older copy or another log"),
        mark.offset(),
        log.durableOffset());
  }

  /** Completes when the authority knows of the log's present end. */
  CompletableFuture<Void> record() {
    LogMark mark =
        LogMark.newBuilder().setEpochId(log.epochId()).setOffset(log.durableOffset()).build();
    if (!mark.equals(sent)) {
      sent = mark;
      committed = registry.recordLog(mark);
    }
    return committed;
  }
}
