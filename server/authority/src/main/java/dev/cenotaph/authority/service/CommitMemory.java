package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How far each copy's log is committed, by its barriers since this member started. It tells the
 * copy's next incarnation, whose disk may have been put back. Any thread may call, for a current
 * incarnation.
 */
final class CommitMemory {
  private record Known(long incarnation, LogMark own, @Nullable LogMark before) {}

  private final Map<CopyId, Known> copies = new ConcurrentHashMap<>();

  void note(Incarnation from, LogMark committed) {
    long number = from.getNumber();
    copies.compute(
        CopyId.of(from),
        (copy, old) -> {
          if (old == null || old.incarnation() != number) {
            return new Known(number, committed, old == null ? null : old.own());
          }
          // A relayed barrier can come after a later one.
          return committed.getOffset() > old.own().getOffset()
              ? new Known(number, committed, old.before())
              : old;
        });
  }

  Optional<LogMark> before(Incarnation from) {
    return Optional.ofNullable(copies.get(CopyId.of(from)))
        .map(known -> known.incarnation() == from.getNumber() ? known.before() : known.own());
  }
}
