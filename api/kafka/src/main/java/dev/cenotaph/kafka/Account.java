package dev.cenotaph.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.kafka.Receipt.Mark;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The gate's own account of one consumer, for one poll: how far each partition has been judged, and
 * where the consumer has yet to go back to.
 */
final class Account {
  /** What one poll has judged of a partition. It has no marks if it had no record. */
  record Stretch(@Nullable Mark first, @Nullable Mark last, OffsetAndMetadata next) {
    static Stretch of(List<? extends ConsumerRecord<?, ?>> records, OffsetAndMetadata next) {
      return records.isEmpty()
          ? new Stretch(null, null, next)
          : new Stretch(markOf(records.get(0)), markOf(records.get(records.size() - 1)), next);
    }

    private static Mark markOf(ConsumerRecord<?, ?> record) {
      return new Mark(record.offset(), record.timestamp());
    }

    long start() {
      return first == null ? next.offset() : first.offset();
    }
  }

  private record Place(long next, Receipt receipt) {
    static final Place NONE = new Place(0, Receipt.NONE);
  }

  /** It must not refer to its consumer, which could then never be collected. */
  private static final class Kept {
    final Map<TopicPartition, Place> judged = new HashMap<>();

    /** The offset that a poll last gave for each partition that has been read, or -1. */
    final Map<TopicPartition, Long> given = new HashMap<>();

    final Map<TopicPartition, OffsetAndMetadata> owed = new HashMap<>();
  }

  private static final Map<Consumer<?, ?>, Kept> KEPT =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Consumer<?, ?> consumer;
  private final Kept kept;
  private final Map<TopicPartition, Long> before = new HashMap<>();

  /** It throws for as long as the consumer cannot go back to where a failed poll began. */
  Account(Consumer<?, ?> consumer) {
    this.consumer = consumer;
    kept = KEPT.computeIfAbsent(consumer, any -> new Kept());
    goBack(Map.of());
    kept.given.keySet().retainAll(consumer.assignment());
    kept.judged.keySet().retainAll(kept.given.keySet());
    for (TopicPartition partition : kept.given.keySet()) {
      position(partition).ifPresent(offset -> before.put(partition, offset));
    }
  }

  /** The consumer has moved in these, so a later poll gives their offsets if this one fails. */
  void hasRead(Set<TopicPartition> partitions) {
    partitions.forEach(partition -> kept.given.putIfAbsent(partition, -1L));
  }

  /** Where the consumer stood before this poll, as far as that is known. */
  Map<TopicPartition, OffsetAndMetadata> before() {
    Map<TopicPartition, OffsetAndMetadata> places = new HashMap<>();
    before.forEach((partition, offset) -> places.put(partition, new OffsetAndMetadata(offset)));
    return places;
  }

  /** It tries every partition, and remembers those in which it fails. */
  void goBack(Map<TopicPartition, OffsetAndMetadata> places) {
    kept.owed.putAll(places);
    if (kept.owed.isEmpty()) {
      return;
    }
    kept.owed.keySet().retainAll(consumer.assignment());
    RuntimeException failure = null;
    for (var place : Map.copyOf(kept.owed).entrySet()) {
      try {
        seekUninterruptibly(place.getKey(), place.getValue());
        kept.owed.remove(place.getKey());
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** With {@code group.protocol=consumer}, a seek waits for another thread. */
  private void seekUninterruptibly(TopicPartition partition, OffsetAndMetadata place) {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        try {
          consumer.seek(partition, place);
          return;
        } catch (InterruptException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** A record that is thrown has been given too, so a seek past it skips nothing. */
  void enterAlone(TopicPartition partition, Mark record) {
    hasRead(Set.of(partition));
    var next = new OffsetAndMetadata(record.offset() + 1);
    enter(Map.of(partition, new Stretch(record, record, next)));
  }

  /**
   * Enters a poll's stretches, and gives what to commit for them, and for any partition that has
   * moved since a poll last gave its offset. If it throws, it has entered nothing.
   */
  Map<TopicPartition, OffsetAndMetadata> close(Map<TopicPartition, Stretch> polled) {
    Map<TopicPartition, Stretch> all = new HashMap<>(polled);
    before.forEach(
        (partition, offset) -> {
          if (!all.containsKey(partition)
              && !offset.equals(kept.given.get(partition))
              && consumer.assignment().contains(partition)) {
            position(partition)
                .map(now -> Stretch.of(List.of(), new OffsetAndMetadata(now)))
                .ifPresent(stretch -> all.put(partition, stretch));
          }
        });
    enter(all);
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    all.forEach(
        (partition, stretch) -> {
          Place place = requireNonNull(kept.judged.get(partition));
          kept.given.put(partition, place.next);
          offsets.put(
              partition,
              new OffsetAndMetadata(
                  place.next, stretch.next.leaderEpoch(), place.receipt.toString()));
        });
    return offsets;
  }

  private void enter(Map<TopicPartition, Stretch> stretches) {
    Map<TopicPartition, Receipt> rejoined = rejoin(stretches);
    stretches.forEach(
        (partition, stretch) -> {
          Receipt receipt = rejoined.getOrDefault(partition, placeOf(partition).receipt);
          if (stretch.first != null && stretch.last != null) {
            receipt = receipt.given(stretch.first, stretch.last);
          }
          kept.judged.put(partition, new Place(stretch.next.offset(), receipt));
        });
  }

  /** The receipts up to those stretches that do not plainly follow what was judged before. */
  private Map<TopicPartition, Receipt> rejoin(Map<TopicPartition, Stretch> stretches) {
    Set<TopicPartition> broken = new HashSet<>(stretches.keySet());
    broken.removeIf(one -> follows(one, requireNonNull(stretches.get(one)).start()));
    if (broken.isEmpty()) {
      return Map.of();
    }
    Map<TopicPartition, Long> logStarts = consumer.beginningOffsets(broken);
    Set<TopicPartition> moved = new HashSet<>(broken);
    moved.removeIf(this::stood);
    Map<TopicPartition, OffsetAndMetadata> commits = commits(moved);
    Map<TopicPartition, Receipt> receipts = new HashMap<>();
    for (TopicPartition partition : broken) {
      Place from = placeOf(partition);
      OffsetAndMetadata commit = commits.get(partition);
      if (commit != null && commit.offset() >= from.next) {
        Receipt committed = requireNonNullElse(Receipt.parse(commit.metadata()), Receipt.NONE);
        from = new Place(commit.offset(), committed);
      }
      long start = requireNonNull(stretches.get(partition)).start();
      long logStart = requireNonNull(logStarts.get(partition));
      // A consumer that was not out of range has passed only aborted records and markers.
      boolean fetchedOn = stood(partition) && logStart <= from.next;
      receipts.put(partition, from.receipt.moved(fetchedOn ? start : from.next, start, logStart));
    }
    return receipts;
  }

  /** One offset may lie between, since it is either a marker or has left the log. */
  private boolean follows(TopicPartition partition, long start) {
    Place place = kept.judged.get(partition);
    return place != null && (start == place.next || (start == place.next + 1 && stood(partition)));
  }

  /** Whether this poll began where the last one ended. */
  private boolean stood(TopicPartition partition) {
    Place place = kept.judged.get(partition);
    return place != null && place.next == before.getOrDefault(partition, -1L);
  }

  private Place placeOf(TopicPartition partition) {
    return kept.judged.getOrDefault(partition, Place.NONE);
  }

  private Map<TopicPartition, OffsetAndMetadata> commits(Set<TopicPartition> partitions) {
    try {
      return partitions.isEmpty() ? Map.of() : consumer.committed(partitions);
    } catch (InvalidGroupIdException e) {
      return Map.of();
    }
  }

  /** Empty while the consumer is still finding it out. */
  private Optional<Long> position(TopicPartition partition) {
    try {
      return Optional.of(consumer.position(partition, Duration.ZERO));
    } catch (TimeoutException e) {
      return Optional.empty();
    }
  }
}
