package dev.cenotaph.store.writable;

import static java.util.Comparator.comparingLong;

import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.replication.LogRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * All that is known at a start of how far a shard's log went: the authority's record, the mark in
 * the copy's spool, and the marks of a majority of the members. The log proves itself against them
 * before it serves.
 */
final class WitnessedLog implements LogRegistry {
  private final Fencing authority;
  private final LogMark inSpool;
  private final Supplier<Lineage> lineage;
  private final CompletableFuture<Optional<LogMark>> recorded;

  WitnessedLog(Fencing authority, LogMark inSpool, Supplier<Lineage> lineage) {
    this.authority = authority;
    this.inSpool = inSpool;
    this.lineage = lineage;
    recorded =
        authority.recordedLog().thenCompose(mark -> authority.gatherMarks().thenApply(all -> mark));
  }

  /** The furthest of them. */
  @Override
  public CompletableFuture<Optional<LogMark>> recordedLog() {
    return recorded.thenApply(
        mark ->
            Stream.concat(mark.stream(), committed(authority.membersMarks().stream()))
                .max(comparingLong(LogMark::getOffset)));
  }

  /** The members also remember histories that a repair has ended, which do not count. */
  @Override
  public CompletableFuture<List<LogMark>> witnessedMarks() {
    return recorded.thenApply(
        mark ->
            Stream.concat(
                    mark.stream(),
                    committed(authority.membersMarks().stream().filter(lineage.get()::dropped)))
                .toList());
  }

  private Stream<LogMark> committed(Stream<LogMark> ofMembers) {
    return Stream.concat(Stream.of(inSpool), ofMembers)
        .filter(mark -> mark.getOffset() > 0)
        .map(mark -> mark.toBuilder().clearWritten().build());
  }

  @Override
  public CompletableFuture<Void> recordLog(LogMark reached) {
    return authority.recordLog(reached);
  }

  @Override
  public long incarnation() {
    return authority.incarnation();
  }
}
