package dev.cenotaph.authority.webhooks;

import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.core.Positions;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Remembers which of an endpoint's messages have failed, and shares the attempts out so that no
 * number of them keeps another message from its turn. One thread uses it.
 */
final class Retries {
  static final long FIRST_BACKOFF_MS = 1000;

  private static final int MAX_DOUBLINGS = 9;
  private static final int MESSAGES_PER_FEED = 256;

  /**
   * This many have a back-off of their own. Older failures are kept as ranges, and rest together.
   */
  private static final int MAX_TIMED = 10_000;

  private static final long OVERFLOW_REST_MS = 10_000;
  private static final long LONGEST_LAP_MS = FIRST_BACKOFF_MS << MAX_DOUBLINGS;

  private record Failing(int failures, long dueAtMs) {}

  /**
   * Failed messages that are due, and take turns.
   *
   * @param lastRetried retries go downwards from here, so that new failures cannot prolong a lap
   */
  record Lap(Positions due, long lastRetried) {
    Positions next(Positions owed) {
      Positions all = owed.intersect(due);
      Positions left = all.intersect(Positions.range(1, lastRetried - 1));
      return (left.isEmpty() ? all : left).highest(MESSAGES_PER_FEED);
    }
  }

  /** What one round may send of a feed. */
  record Share(Positions failed, Lap timed, Lap overflow) {
    Positions resting() {
      return failed.minus(timed.due).minus(overflow.due);
    }

    /** The oldest that are untried, the next retries, and the newest in case the oldest fail. */
    Positions choose(Positions owed) {
      Positions untried = owed.minus(failed);
      return untried
          .lowest(MESSAGES_PER_FEED)
          .plus(failed.isEmpty() ? Positions.NONE : untried.highest(1))
          .plus(timed.next(owed))
          .plus(overflow.next(owed));
    }
  }

  /** In the order of their first failures. */
  private final Map<Message.Key, Failing> timed = new LinkedHashMap<>();

  private final Map<Feed, Positions> overflow = new EnumMap<>(Feed.class);
  private final Map<Feed, Long> lastTimed = new EnumMap<>(Feed.class);
  private final Map<Feed, Long> lastOfOverflow = new EnumMap<>(Feed.class);
  private long overflowDueAtMs;

  Map<Feed, Share> shares(long nowMs) {
    Map<Feed, Share> shares = new EnumMap<>(Feed.class);
    for (Feed feed : Feed.values()) {
      Positions failed = timed(feed, any -> true).plus(overflow(feed));
      Positions overflowDue = overflowDueAtMs > nowMs ? Positions.NONE : overflow(feed);
      shares.put(
          feed,
          new Share(
              failed,
              new Lap(timed(feed, one -> one.dueAtMs <= nowMs), lastTimed.getOrDefault(feed, 1L)),
              new Lap(overflowDue, lastOfOverflow.getOrDefault(feed, 1L))));
    }
    return shares;
  }

  /** The order of sending: untried messages, oldest first, and then retries, downwards. */
  List<Message> inOrder(List<Message> messages) {
    return messages.stream()
        .sorted(
            Comparator.comparingLong(
                one -> hasFailed(one.key()) ? -one.key().number() : Long.MIN_VALUE))
        .toList();
  }

  /**
   * A message for an endpoint that seems down, and may only dislike the others. The attempts go
   * round the feeds, and in each from the newest untried message to the next retry.
   */
  Message probe(List<Message> messages, long attempt) {
    record Kind(Feed feed, boolean failed) {}
    Map<Kind, Message> highest =
        messages.stream()
            .collect(
                Collectors.toMap(
                    one -> new Kind(one.key().feed(), hasFailed(one.key())),
                    one -> one,
                    (a, b) -> a.key().number() > b.key().number() ? a : b,
                    () ->
                        new TreeMap<>(
                            Comparator.comparing(Kind::feed).thenComparing(Kind::failed))));
    return List.copyOf(highest.values()).get(Math.floorMod(attempt, highest.size()));
  }

  void failed(Message.Key key, long nowMs) {
    Feed feed = key.feed();
    if (overflow(feed).contains(key.number())) {
      lastOfOverflow.put(feed, key.number());
      long most = overflow.values().stream().mapToLong(Positions::size).max().orElseThrow();
      overflowDueAtMs =
          nowMs + Math.min(OVERFLOW_REST_MS, LONGEST_LAP_MS * MESSAGES_PER_FEED / most);
      return;
    }
    if (timed.containsKey(key)) {
      lastTimed.put(feed, key.number());
    } else if (timed.size() >= MAX_TIMED) {
      Message.Key eldest = timed.keySet().iterator().next();
      timed.remove(eldest);
      overflow.put(eldest.feed(), overflow(eldest.feed()).plus(Positions.of(eldest.number())));
    }
    int earlier = timed.getOrDefault(key, new Failing(0, 0)).failures;
    long backoffMs = FIRST_BACKOFF_MS << Math.min(earlier, MAX_DOUBLINGS);
    long jitterMs = ThreadLocalRandom.current().nextLong(backoffMs / 4);
    timed.put(key, new Failing(earlier + 1, nowMs + backoffMs + jitterMs));
  }

  /** Forgets what has been delivered, by this node or by another leader. */
  void forget(Deliveries delivered) {
    for (Feed feed : Feed.values()) {
      Positions done = feed.done(delivered);
      timed.keySet().removeIf(key -> key.feed() == feed && done.contains(key.number()));
      overflow.put(feed, overflow(feed).minus(done));
    }
  }

  void clear() {
    timed.clear();
    overflow.clear();
  }

  boolean isEmpty() {
    return timed.isEmpty() && !overflows();
  }

  /** Empty if nothing is failing. */
  OptionalLong nextDueAtMs() {
    return LongStream.concat(
            timed.values().stream().mapToLong(Failing::dueAtMs),
            overflows() ? LongStream.of(overflowDueAtMs) : LongStream.empty())
        .min();
  }

  boolean hasFailed(Message.Key key) {
    return timed.containsKey(key) || overflow(key.feed()).contains(key.number());
  }

  private boolean overflows() {
    return !overflow.values().stream().allMatch(Positions::isEmpty);
  }

  private Positions overflow(Feed feed) {
    return overflow.getOrDefault(feed, Positions.NONE);
  }

  private Positions timed(Feed feed, Predicate<Failing> which) {
    return Positions.of(
        timed.entrySet().stream()
            .filter(one -> one.getKey().feed() == feed && which.test(one.getValue()))
            .mapToLong(one -> one.getKey().number())
            .toArray());
  }
}
