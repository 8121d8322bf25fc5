package dev.cenotaph.kafka.connector;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job.Owner;
import dev.cenotaph.kafka.Label;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;

/** What the hub has read of one partition, since it last began at the first offset. */
final class PartitionLog {
  /** Past this, the partition as a whole is in doubt until its dead records have left. */
  static final int MOST_OWNERS = 10_000;

  private static final long NONE = -1;

  private record Dead(long records, long lastOffset) {}

  /** A group's last bare commit, and the one that it replaced if that was lower. */
  private record Commits(long last, long followed) {}

  final Uuid topicId;

  private final Map<Owner, Dead> dead = new HashMap<>();
  private final Map<String, Commits> commits = new HashMap<>();

  /** The first offset that was read of each leader's epoch. */
  private final NavigableMap<Integer, Long> epochs = new TreeMap<>();

  /** A consumer that names no epoch may have skipped the records from the one up to the other. */
  private long skippedFrom = NONE;

  private long skippedBefore = NONE;

  /** Whether a leader's first record has been read since {@link #consumersAreAt}. */
  private boolean newLeader;

  /** No record from here on may be dead by these. */
  private Fences strictest;

  private FencePoint clean = FencePoint.START;
  private String lastClosed = "";
  private int lastEpoch = -1;
  private OffsetAndMetadata next;
  private long first;
  private long lastRecord = NONE;
  private long lastUnlabelled = NONE;
  private long lastUnlisted = NONE;
  private long oldestReadAt = NONE;
  private long oldestStampMs;
  private long heldBefore;

  /** {@code confirmed} has the erasures of which no record at all should be left. */
  PartitionLog(Uuid topicId, long first, Fences confirmed) {
    this.topicId = topicId;
    this.first = first;
    next = new OffsetAndMetadata(first);
    strictest = confirmed;
  }

  /** {@code fences} gives those that a header's text names, if they are of this history. */
  void read(ConsumerRecord<?, ?> record, Function<String, Optional<Fences>> fences) {
    long offset = record.offset();
    Label label = Label.of(record.headers());
    lastRecord = offset;
    int epoch = record.leaderEpoch().orElse(lastEpoch);
    if (epoch != lastEpoch) {
      lastEpoch = epoch;
      epochs.putIfAbsent(epoch, offset);
      if (epoch > 0) {
        mayHaveBeenCutAt(offset);
      }
    }
    if (label == null) {
      if (record.headers().lastHeader(Label.PROBE_HEADER) == null) {
        lastUnlabelled = offset;
      }
      return;
    }
    if (!label.closed().equals(lastClosed)) {
      lastClosed = label.closed();
      fences.apply(lastClosed).ifPresent(this::expectNoneDeadBy);
    }
    if (strictest.of(label.subject(), label.generation()) != Fences.Fate.LIVE) {
      Owner owner = new Owner(label.subject(), label.generation());
      if (dead.size() < MOST_OWNERS || dead.containsKey(owner)) {
        dead.merge(owner, new Dead(1, offset), (was, one) -> new Dead(was.records + 1, offset));
      } else {
        lastUnlisted = offset;
      }
    }
  }

  /** Nothing tells whether a leader other than the first began with all of the log. */
  private void mayHaveBeenCutAt(long offset) {
    if (skippedBefore <= first) {
      skippedFrom = offset;
    }
    skippedBefore = Math.max(skippedBefore, offset + 1);
    newLeader = true;
  }

  /** Those that name no epoch had come no further than this when the last leader began. */
  void consumersAreAt(long offset) {
    if (newLeader) {
      skippedBefore = Math.max(skippedBefore, offset);
      newLeader = false;
    }
  }

  private void expectNoneDeadBy(Fences fences) {
    if (fences.point().position() > strictest.point().position()) {
      strictest = fences;
    }
  }

  /**
   * A bare commit names the epoch of the last record that its consumer read. If a later leader's
   * records begin before its offset, the log was cut short there, and the consumer will go back for
   * them. A consumer that names none does not go back, so its commit stops at what it may have
   * skipped.
   */
  long reachOf(OffsetAndMetadata commit) {
    if (commit.leaderEpoch().isEmpty()) {
      return skippedBefore > first ? Math.min(skippedFrom, commit.offset()) : commit.offset();
    }
    Map.Entry<Integer, Long> later = epochs.higherEntry(commit.leaderEpoch().get());
    return later == null ? commit.offset() : Math.min(later.getValue(), commit.offset());
  }

  /**
   * The same, once the log has reached {@code end}. A recreated topic gives an epoch out again, and
   * a consumer that has outlived the old one commits once more before it goes back. So a commit
   * with an epoch counts only when a later one has followed it, or nothing is left to read.
   */
  long reachOf(String group, OffsetAndMetadata commit, long end) {
    long offset = commit.offset();
    Commits seen =
        commits.merge(
            group,
            new Commits(offset, NONE),
            (was, now) ->
                was.last == offset ? was : was.last < offset ? new Commits(offset, was.last) : now);
    long reach = reachOf(commit);
    boolean atEnd = offset >= end || (offset > lastRecord && next.offset() >= end);
    return commit.leaderEpoch().isEmpty() || atEnd || reach < offset ? reach : seen.followed;
  }

  /** Where the hub's reading goes on. */
  OffsetAndMetadata next() {
    return next;
  }

  void wasReadUpTo(OffsetAndMetadata offset) {
    next = offset;
  }

  /** No record that has been read from here on is under a hold that the hub knows of. */
  long heldBefore() {
    return heldBefore;
  }

  void mayBeHeldBefore(long offset) {
    heldBefore = offset;
  }

  long first() {
    return first;
  }

  void startsAt(long offset) {
    first = offset;
    dead.values().removeIf(records -> records.lastOffset < offset);
  }

  /** Every record that these fences make dead has left, other than those that were found. */
  void isCleanThrough(Fences fences) {
    expectNoneDeadBy(fences);
    if (fences.point().position() > clean.position()) {
      clean = fences.point();
    }
  }

  FencePoint clean() {
    return clean;
  }

  /** Whether a record that has been read is still there. */
  boolean holdsRecords() {
    return lastRecord >= first;
  }

  boolean hasUnreadOldest() {
    return holdsRecords() && oldestReadAt != first;
  }

  void oldestWasRead(long stampMs) {
    oldestReadAt = first;
    oldestStampMs = stampMs;
  }

  /** Whether the oldest record that was looked at is later than this, and the log has records. */
  boolean beginsAfter(long stampMs) {
    return holdsRecords() && oldestStampMs > stampMs;
  }

  boolean holdsUnlabelled() {
    return lastUnlabelled >= first;
  }

  boolean holdsUnlisted() {
    return lastUnlisted >= first;
  }

  void addFoundTo(Map<Owner, Long> found) {
    dead.forEach((owner, records) -> found.merge(owner, records.records, Long::sum));
  }
}
