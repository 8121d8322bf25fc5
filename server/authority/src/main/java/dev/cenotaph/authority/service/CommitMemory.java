package dev.cenotaph.authority.service;

import dev.cenotaph.authority.rpc.v1.HeardCommits;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * How far each copy's log is committed, by its barriers to this member. It tells the copy's next
 * incarnation, whose disk may have been put back. Any thread may call, for a current incarnation.
 */
final class CommitMemory {
  private final Map<CopyId, HeardCommits> copies = new ConcurrentHashMap<>();
  private volatile BiConsumer<CopyId, HeardCommits> saver = (copy, heard) -> {};

  void keepIn(CommitFile file) {
    file.atStart().forEach(heard -> copies.put(CopyId.of(heard.getFrom()), heard));
    saver = file::save;
  }

  void note(Incarnation from, LogMark committed) {
    copies.compute(
        CopyId.of(from),
        (copy, old) -> {
          // A relayed barrier can come after a later one.
          if (old != null
              && isSame(old.getFrom(), from)
              && committed.getOffset() <= old.getOwn().getOffset()) {
            return old;
          }
          HeardCommits.Builder next = bounded(copy, from, committed);
          Optional.ofNullable(old).flatMap(known -> before(from, known)).ifPresent(next::setBefore);
          HeardCommits heard = next.build();
          saver.accept(copy, heard);
          return heard;
        });
  }

  /** Leaves out any fields of a later release, so that the record fits its sector. */
  private static HeardCommits.Builder bounded(CopyId copy, Incarnation from, LogMark committed) {
    HeardCommits.Builder heard = HeardCommits.newBuilder();
    heard.getFromBuilder().setNode(copy.node()).setShard(copy.shard()).setNumber(from.getNumber());
    heard
        .getOwnBuilder()
        .setEpochId(committed.getEpochId())
        .setEpoch(committed.getEpoch())
        .setOffset(committed.getOffset());
    return heard;
  }

  Optional<LogMark> before(Incarnation from) {
    return Optional.ofNullable(copies.get(CopyId.of(from))).flatMap(known -> before(from, known));
  }

  private static Optional<LogMark> before(Incarnation from, HeardCommits known) {
    return isSame(known.getFrom(), from)
        ? Optional.of(known.getBefore()).filter(any -> known.hasBefore())
        : Optional.of(known.getOwn());
  }

  private static boolean isSame(Incarnation one, Incarnation other) {
    return one.getNumber() == other.getNumber();
  }
}
