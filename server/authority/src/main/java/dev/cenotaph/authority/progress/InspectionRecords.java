package dev.cenotaph.authority.progress;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.fences.PartialCensus;
import dev.cenotaph.authority.state.v1.Reverification;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Account;
import dev.cenotaph.protocol.v1.Coverage;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.Withdrawal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The part of the table that holds what inspections found. Erasures with kept rows are scattered
 * through the fence log and wait for years, so they are here, on disk, and in no set of ranges.
 */
public final class InspectionRecords {
  private static final byte LEFTOVERS = 'k';

  /** For each erasure with kept rows, newest first, the number of nodes that keep some. */
  private static final byte RETAINED = 'j';

  private static final byte RETAINED_COUNT = 'n';

  /**
   * For each stretch of the {@link PartialCensus}, how often its retained erasures have changed.
   */
  private static final byte RETAINED_CHANGES = 'o';

  /** Has a key for each node's erasures with kept rows, in the order in which they fall due. */
  private static final byte DUE = 'd';

  private static final byte COVERAGE = 't';
  private static final byte VERIFIED = 'g';
  private static final byte WITHDRAWAL = 'w';

  /** For each withdrawal of many erasures, the ranges in which they were confirmed again. */
  private static final byte WITHDRAWAL_ENDED = 'W';

  /** The same for each of a node's {@code doubts}, by its place among them. */
  private static final byte DOUBT_ENDED = 'u';

  /** The end of a withdrawal that has none yet. */
  static final long OPEN = Long.MAX_VALUE;

  private final Table table;
  private final ProgressTable records;

  InspectionRecords(Table table, ProgressTable records) {
    this.table = table;
    this.records = records;
  }

  Leftovers leftovers(int node, long position) {
    return records.get(LEFTOVERS, node, position, Leftovers.parser());
  }

  /** Those of the positions for which a node has a record. */
  List<Long> withLeftovers(int node, Positions positions) {
    List<Long> found = new ArrayList<>();
    positions.forEachRange(
        (first, last) ->
            records.scan(LEFTOVERS, node, first, (at, value) -> at <= last && found.add(at)));
    return found;
  }

  void put(int node, long position, Leftovers next) {
    Leftovers before = leftovers(node, position);
    int change =
        Integer.signum(next.getRetainedCount()) - Integer.signum(before.getRetainedCount());
    firstDueMs(before).ifPresent(atMs -> table.delete(dueKey(node, atMs, position)));
    firstDueMs(next).ifPresent(atMs -> table.put(dueKey(node, atMs, position), new byte[0]));
    table.put(ProgressTable.key(LEFTOVERS, node, position), next.toByteArray());
    if (change != 0) {
      countKeeper(position, change);
    }
  }

  /** The erasures of which a node keeps rows. */
  long[] keptBy(int node) {
    LongStream.Builder keeping = LongStream.builder();
    records.scan(
        LEFTOVERS,
        node,
        0,
        (position, value) -> {
          if (Io.call(() -> Leftovers.parseFrom(value)).getRetainedCount() > 0) {
            keeping.add(position);
          }
          return true;
        });
    return keeping.build().toArray();
  }

  void countKeeper(long position, int change) {
    long keepers = add(retainedKey(position), change);
    if (keepers == (change > 0 ? 1 : 0)) {
      add(ProgressTable.key(RETAINED_COUNT, 0, 0), change);
      add(ProgressTable.key(RETAINED_CHANGES, 0, PartialCensus.firstOfStretch(position)), 1);
    }
  }

  /** The first few erasures of which a node is said to keep rows that were due before a time. */
  Positions dueBefore(int node, long atMs, int limit) {
    byte[] end = dueKey(node, atMs, 0);
    List<Long> found = new ArrayList<>();
    table.scan(
        dueKey(node, 0, 0),
        (key, value) ->
            Arrays.compareUnsigned(key, end) < 0
                && found.add(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES))
                && found.size() < limit);
    return Positions.of(Longs.toArray(found));
  }

  private static OptionalLong firstDueMs(Leftovers left) {
    return left.getRetainedList().stream().mapToLong(Retained::getFirstDueMs).min();
  }

  private static byte[] dueKey(int node, long atMs, long position) {
    return Bytes.concat(
        ProgressTable.key(DUE, node, Math.max(0, atMs)), Longs.toByteArray(position));
  }

  public boolean isRetained(long position) {
    return table.get(retainedKey(position)) != null;
  }

  public long retainedCount() {
    return number(ProgressTable.key(RETAINED_COUNT, 0, 0));
  }

  /** By the first position of each stretch that has ever had kept rows. */
  public Map<Long, Long> retainedChanges() {
    Map<Long, Long> changes = new HashMap<>();
    records.scan(
        RETAINED_CHANGES,
        0,
        0,
        (first, count) -> changes.put(first, Longs.fromByteArray(count)) == null);
    return changes;
  }

  /** The newest erasures with kept rows from {@code first} to {@code last}, up to a limit. */
  public Positions retained(long first, long last, int limit) {
    List<Long> found = new ArrayList<>();
    records.scan(
        RETAINED,
        0,
        Long.MAX_VALUE - last,
        (key, value) ->
            Long.MAX_VALUE - key >= first
                && found.add(Long.MAX_VALUE - key)
                && found.size() < limit);
    return Positions.of(Longs.toArray(found));
  }

  void putCoverage(int node, long id, Coverage coverage) {
    table.put(ProgressTable.key(COVERAGE, node, id), coverage.toByteArray());
  }

  /** Replaces what is recorded for these positions, and splits a range that they cut. */
  void putVerified(int node, Positions positions, long atMs, long coverageId) {
    positions.forEachRange(
        (first, last) -> {
          Reverification before = verified(node, first - 1);
          if (before.getFirst() != 0) {
            table.put(ProgressTable.key(VERIFIED, node, first - 1), before.toByteArray());
          }
          List<Long> ends = new ArrayList<>();
          records.scan(VERIFIED, node, first, (end, value) -> end < last && ends.add(end));
          ends.forEach(end -> table.delete(ProgressTable.key(VERIFIED, node, end)));
          table.put(
              ProgressTable.key(VERIFIED, node, last),
              Reverification.newBuilder()
                  .setFirst(first)
                  .setAtMs(atMs)
                  .setCoverageId(coverageId)
                  .build()
                  .toByteArray());
        });
  }

  /** For a withdrawal of many erasures at once. */
  void putWithdrawal(int node, long number, Withdrawal withdrawal) {
    table.put(ProgressTable.key(WITHDRAWAL, node, number), withdrawal.toByteArray());
  }

  Account.Builder account(int node, long position) {
    Reverification latest = verified(node, position);
    Account.Builder account =
        Account.newBuilder()
            .setLeftovers(leftovers(node, position))
            .setVerifiedAtMs(latest.getAtMs());
    Coverage coverage = records.get(COVERAGE, node, latest.getCoverageId(), Coverage.parser());
    if (coverage.getTablesCount() > 0) {
      account.setCoverage(coverage);
    }
    account.getLeftoversBuilder().clearWithdrawals().addAllWithdrawals(withdrawals(node, position));
    return account;
  }

  /** The erasure's own, and those that it shares with others. */
  List<Withdrawal> withdrawals(int node, long position) {
    List<Withdrawal> found = new ArrayList<>(leftovers(node, position).getWithdrawalsList());
    sharedWithdrawals(node)
        .forEach(
            (number, shared) -> {
              if (Positions.from(shared.getPositions()).contains(position)) {
                Withdrawal.Builder own = shared.toBuilder().clearPositions();
                if (shared.getEndedAtMs() == OPEN) {
                  own.setEndedAtMs(endedAtMs(WITHDRAWAL_ENDED, node, number, position));
                }
                found.add(own.build());
              }
            });
    return found;
  }

  /** Dates the end of each position's latest withdrawal, which is the only one that can be open. */
  void endWithdrawals(int node, Positions mended, long atMs) {
    LongStream.Builder own = LongStream.builder();
    for (long position : withLeftovers(node, mended)) {
      Leftovers.Builder left = leftovers(node, position).toBuilder();
      int latest = left.getWithdrawalsCount() - 1;
      if (latest >= 0 && left.getWithdrawals(latest).getEndedAtMs() == OPEN) {
        left.getWithdrawalsBuilder(latest).setEndedAtMs(atMs);
        put(node, position, left.build());
        own.add(position);
      }
    }
    Positions rest = mended.minus(Positions.of(own.build().toArray()));
    for (var shared : sharedWithdrawals(node).descendingMap().entrySet()) {
      Positions ended = rest.intersect(Positions.from(shared.getValue().getPositions()));
      putEnded(WITHDRAWAL_ENDED, node, shared.getKey(), ended, atMs);
      rest = rest.minus(ended);
    }
  }

  void endDoubt(int node, int doubt, Positions mended, long atMs) {
    putEnded(DOUBT_ENDED, node, doubt, mended, atMs);
  }

  OptionalLong doubtEndedAtMs(int node, int doubt, long position) {
    long atMs = endedAtMs(DOUBT_ENDED, node, doubt, position);
    return atMs == OPEN ? OptionalLong.empty() : OptionalLong.of(atMs);
  }

  private void putEnded(byte kind, int node, long number, Positions ended, long atMs) {
    ended.forEachRange(
        (first, last) ->
            table.put(
                endedKey(kind, node, number, last),
                Reverification.newBuilder().setFirst(first).setAtMs(atMs).build().toByteArray()));
  }

  private long endedAtMs(byte kind, int node, long number, long position) {
    byte[] from = endedKey(kind, node, number, position);
    int prefix = from.length - Long.BYTES;
    long[] atMs = {OPEN};
    table.scan(
        from,
        (key, value) -> {
          if (key.length == from.length && Arrays.equals(key, 0, prefix, from, 0, prefix)) {
            Reverification range = Io.call(() -> Reverification.parseFrom(value));
            atMs[0] = range.getFirst() <= position ? range.getAtMs() : OPEN;
          }
          return false;
        });
    return atMs[0];
  }

  private static byte[] endedKey(byte kind, int node, long number, long last) {
    return Bytes.concat(ProgressTable.key(kind, node, number), Longs.toByteArray(last));
  }

  private NavigableMap<Long, Withdrawal> sharedWithdrawals(int node) {
    NavigableMap<Long, Withdrawal> all = new TreeMap<>();
    records.scan(
        WITHDRAWAL,
        node,
        0,
        (number, value) -> all.put(number, Io.call(() -> Withdrawal.parseFrom(value))) == null);
    return all;
  }

  /** Empty if no range holds the position. */
  private Reverification verified(int node, long position) {
    byte[] value = records.atOrAfter(VERIFIED, node, position);
    Reverification none = Reverification.getDefaultInstance();
    Reverification next = value == null ? none : Io.call(() -> Reverification.parseFrom(value));
    return next.getFirst() <= position ? next : none;
  }

  private static byte[] retainedKey(long position) {
    return ProgressTable.key(RETAINED, 0, Long.MAX_VALUE - position);
  }

  private long add(byte[] key, int change) {
    long sum = number(key) + change;
    if (sum == 0) {
      table.delete(key);
    } else {
      table.put(key, Longs.toByteArray(sum));
    }
    return sum;
  }

  private long number(byte[] key) {
    byte[] value = table.get(key);
    return value == null ? 0 : Longs.fromByteArray(value);
  }
}
