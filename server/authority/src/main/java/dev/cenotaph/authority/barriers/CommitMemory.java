package dev.cenotaph.authority.barriers;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.rpc.v1.HeardCommits;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.protocol.Marks;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each copy's log is committed, by its barriers to this member. Any copy of the shard may
 * ask, since the disks that had those writes may have been put back.
 *
 * <p>A mark goes by its epoch, whose id is drawn at random. So no later start can overwrite it,
 * whatever that start's number or era, and it waits here for a copy that could not reach this
 * member at first. Any thread may call, for a current incarnation.
 */
final class CommitMemory {
  /** So many marks fit a sector, beside the longest name. */
  static final int EPOCHS_KEPT = 8;

  private record Owed(LogMark mark, long told, LongConsumer tell) {}

  private final Map<CopyId, HeardCommits> copies = new ConcurrentHashMap<>();
  private final Map<CopyId, Owed> owed = new ConcurrentHashMap<>();
  private volatile @Nullable CommitFile file;

  void keepIn(CommitFile kept) {
    kept.atStart().forEach(heard -> copies.put(CopyId.of(heard.getFrom()), heard));
    // The last process may have written these and died before its sync.
    copies.forEach((copy, heard) -> kept.save(copy, heard, true));
    file = kept;
    kept.onSync(this::tellSynced);
  }

  void note(Incarnation from, LogMark told) {
    copies.compute(
        CopyId.of(from),
        (copy, old) -> {
          // A barrier can come after a later one, as on a new stream.
          LogMark known = ofEpoch(old, told);
          LogMark joined = Marks.joined(known, told);
          boolean reachesFurther = Marks.reach(joined) > Marks.reach(known);
          if (!reachesFurther && joined.getOffset() == known.getOffset()) {
            return old;
          }
          List<LogMark> marks = marks(old);
          marks.remove(known);
          marks.add(joined);
          return save(copy, from.getNumber(), marks, lostIn(old), reachesFurther);
        });
  }

  /**
   * Drops the marks whose loss a copy of their shard has put on record. It remembers that, even of
   * a mark that it never had, so that no {@link #merge} spreads the mark again.
   */
  void forget(Incarnation from, List<LogMark> lost) {
    forgetByChecksum(from, Lists.transform(lost, CommitMemory::checksum));
  }

  private void forgetByChecksum(Incarnation from, List<Integer> lost) {
    // Every barrier repeats them, so the same ones must be chosen each time.
    List<Integer> kept = lost.stream().sorted().limit(EPOCHS_KEPT).toList();
    copies.compute(
        CopyId.of(from),
        (copy, old) -> {
          if (lostIn(old).containsAll(kept)) {
            return old;
          }
          List<Integer> all = new ArrayList<>(lostIn(old));
          all.removeAll(kept);
          all.addAll(kept);
          long number = old == null ? from.getNumber() : old.getFrom().getNumber();
          return save(copy, number, marks(old), all, true);
        });
    for (CopyId each : copiesBeside(from)) {
      copies.computeIfPresent(
          each,
          (copy, old) -> {
            List<LogMark> marks = marks(old);
            return marks.removeIf(mark -> lost.contains(checksum(mark)))
                ? save(copy, old.getFrom().getNumber(), marks, old.getLostList(), true)
                : old;
          });
    }
  }

  CommitRecords all() {
    return CommitRecords.newBuilder().addAllCopies(copies.values()).build();
  }

  /** Takes in other members' records, but for the marks whose loss any of them knows of. */
  void merge(CommitRecords others) {
    others.getCopiesList().stream()
        .filter(heard -> heard.getLostCount() > 0)
        .forEach(heard -> forgetByChecksum(heard.getFrom(), heard.getLostList()));
    Set<Integer> lost =
        Stream.concat(copies.values().stream(), others.getCopiesList().stream())
            .flatMap(heard -> heard.getLostList().stream())
            .collect(toSet());
    for (HeardCommits heard : others.getCopiesList()) {
      List<LogMark> theirs = marks(heard);
      theirs.removeIf(mark -> lost.contains(checksum(mark)));
      copies.compute(
          CopyId.of(heard.getFrom()),
          (copy, old) -> merged(copy, old, heard.getFrom().getNumber(), theirs));
    }
  }

  private HeardCommits merged(
      CopyId copy, @Nullable HeardCommits old, long incarnation, List<LogMark> theirs) {
    long known = old == null ? 0 : old.getFrom().getNumber();
    // The later incarnation's marks go last, since the first are dropped if there are too many.
    Map<Long, LogMark> byEpoch = new LinkedHashMap<>();
    (incarnation > known
            ? Iterables.concat(marks(old), theirs)
            : Iterables.concat(theirs, marks(old)))
        .forEach(mark -> byEpoch.merge(mark.getEpochId(), mark, Marks::joined));
    List<LogMark> marks = List.copyOf(byEpoch.values());
    return old != null && Set.copyOf(marks).equals(Set.copyOf(marks(old)))
        ? old
        : save(copy, Math.max(known, incarnation), marks, lostIn(old), true);
  }

  /** Whether all that a merge kept of these records would outlast a power cut. */
  boolean hasSynced(CommitRecords merged) {
    CommitFile kept = file;
    return kept == null
        || merged.getCopiesList().stream()
            .allMatch(
                heard -> {
                  CopyId copy = CopyId.of(heard.getFrom());
                  HeardCommits now = copies.get(copy);
                  return marks(heard).stream()
                      .allMatch(
                          mark ->
                              syncedReach(kept, copy, mark)
                                  >= Math.min(Marks.reach(mark), Marks.reach(ofEpoch(now, mark))));
                });
  }

  private static int checksum(LogMark mark) {
    return Checksum.of(mark.toByteString().asReadOnlyByteBuffer());
  }

  private static List<Integer> lostIn(@Nullable HeardCommits heard) {
    return heard == null ? List.of() : heard.getLostList();
  }

  private HeardCommits save(
      CopyId copy, long incarnation, List<LogMark> marks, List<Integer> lost, boolean atOnce) {
    HeardCommits.Builder next = HeardCommits.newBuilder();
    next.addAllLost(lost.subList(Math.max(0, lost.size() - EPOCHS_KEPT), lost.size()));
    next.getFromBuilder().setNode(copy.node()).setShard(copy.shard()).setNumber(incarnation);
    if (!marks.isEmpty()) {
      int newest = marks.size() - 1;
      next.addAllBefore(marks.subList(Math.max(0, marks.size() - EPOCHS_KEPT), newest))
          .setOwn(marks.get(newest));
    }
    HeardCommits heard = next.build();
    Optional.ofNullable(file).ifPresent(kept -> kept.save(copy, heard, atOnce));
    return heard;
  }

  /** The last offset of a mark's epoch that would outlast a power cut, unless the mark would. */
  OptionalLong syncedOnlyTo(Incarnation from, LogMark committed) {
    CommitFile kept = file;
    if (kept == null) {
      return OptionalLong.empty();
    }
    long offset = syncedReach(kept, CopyId.of(from), committed);
    return offset < Marks.reach(committed) ? OptionalLong.of(offset) : OptionalLong.empty();
  }

  private static long syncedReach(CommitFile kept, CopyId copy, LogMark of) {
    return Marks.reach(ofEpoch(kept.synced(copy).orElse(null), of));
  }

  /**
   * Says how far a mark's epoch is synced whenever that rises, until it covers the mark. A later
   * call for the same copy replaces this one.
   *
   * @param told what the copy has heard so far
   */
  void tellWhenSynced(Incarnation from, LogMark mark, long told, LongConsumer tell) {
    CopyId copy = CopyId.of(from);
    owed.put(copy, new Owed(mark, told, tell));
    // The sync may have ended since the caller looked.
    tellSynced(copy);
  }

  private void tellSynced(CopyId copy) {
    Owed next = owed.get(copy);
    if (next == null) {
      return;
    }
    long offset = syncedReach(requireNonNull(file), copy, next.mark);
    if (offset >= Marks.reach(next.mark)) {
      owed.remove(copy, next);
    }
    if (offset > next.told) {
      next.tell.accept(offset);
    }
  }

  Optional<LogMark> newest(Incarnation from) {
    return Optional.ofNullable(copies.get(CopyId.of(from)))
        .filter(HeardCommits::hasOwn)
        .map(HeardCommits::getOwn);
  }

  /** The marks of all the shard's copies, since the one that confirmed a write may never return. */
  List<LogMark> ofShard(Incarnation from) {
    return copiesBeside(from).stream()
        .flatMap(copy -> marks(copies.get(copy)).stream())
        .distinct()
        .toList();
  }

  private List<CopyId> copiesBeside(Incarnation from) {
    CopyId asker = CopyId.of(from);
    return copies.keySet().stream()
        .filter(copy -> copy.shard() == asker.shard() && copy.store().equals(asker.store()))
        .toList();
  }

  /** What a record has of this mark's epoch, which may be an empty mark. */
  private static LogMark ofEpoch(@Nullable HeardCommits heard, LogMark of) {
    for (LogMark mark : Lists.reverse(marks(heard))) {
      if (mark.getEpochId() == of.getEpochId()) {
        return mark;
      }
    }
    return LogMark.getDefaultInstance();
  }

  /** A new list, oldest first. */
  private static List<LogMark> marks(@Nullable HeardCommits heard) {
    List<LogMark> marks = new ArrayList<>();
    if (heard != null && heard.hasOwn()) {
      marks.addAll(heard.getBeforeList());
      marks.add(heard.getOwn());
    }
    return marks;
  }
}
