package dev.cenotaph.kafka.connector;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Post;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Works out on each hub which fences are <em>closed</em>: no write that was judged without them can
 * land any more. It has to see every partition's leader refuse the last stamp that such a write can
 * have. Clocks only tell it when that is worth trying.
 *
 * <p>One thread calls {@link #step}, and any may read.
 */
final class Prober {
  /** They fit one batch of {@link Clients#PROBE_BATCH_BYTES}. */
  private static final int MOST_WAITING = 64;

  /** A broker logs each probe as an error, so there are only this many in one time limit. */
  private static final int PROBES_PER_LIMIT = 10;

  /** A change of leader fails one or two. */
  private static final int FAILURES_FOR_A_FAULT = 3;

  interface Leaders {
    /** For each partition, whether its leader refuses each stamp. */
    Map<TopicPartition, List<Boolean>> refusals(Topics topics, List<Long> stamps)
        throws StoreFailure;
  }

  private record Candidate(FencePoint point, long lastMs) {}

  private record Closed(Topics topics, FencePoint point) {}

  private record Trouble(Topics topics, String why) {}

  private final Leaders leaders;

  /** Oldest first. One that is closed stays until a later one is, to be tried on new leaders. */
  private final List<Candidate> candidates = new ArrayList<>();

  private volatile @Nullable Closed closed;
  private volatile @Nullable Trouble trouble;
  private @Nullable Topics probed;
  private long probedAtMs;
  private int failures;

  Prober(Leaders leaders) {
    this.leaders = leaders;
  }

  Optional<FencePoint> closed() {
    return Optional.ofNullable(closed).map(Closed::point);
  }

  /** Empty unless it was seen of exactly these topics, leaders and limits. */
  Optional<FencePoint> closedFor(Topics topics) {
    return Optional.ofNullable(closed).filter(one -> one.topics.equals(topics)).map(Closed::point);
  }

  /** Why several probes in a row have failed on exactly these topics, leaders and limits. */
  Optional<String> troubleWith(Topics topics) {
    return Optional.ofNullable(trouble).filter(one -> one.topics.equals(topics)).map(Trouble::why);
  }

  /**
   * A leader must refuse a stamp that is this much later than the last. That covers a later leader
   * whose clock is behind, and a clock that steps back.
   */
  static long marginMs(Topics topics) {
    return topics.limitMs() * 2 / 5;
  }

  void step(Topics topics, Post.Stamps now) {
    if (closedFor(topics).isEmpty()) {
      closed = null;
    }
    if (!topics.faults().isEmpty() || now.nowMs() == 0) {
      return;
    }
    long spacingMs = topics.limitMs() / PROBES_PER_LIMIT;
    note(new Candidate(now.point(), now.lastMs()), spacingMs);
    long marginMs = marginMs(topics);
    List<Candidate> due =
        candidates.stream()
            .filter(one -> one.lastMs + marginMs + topics.limitMs() < now.nowMs())
            .toList();
    boolean news = !due.isEmpty() && !closed().equals(Optional.of(due.get(due.size() - 1).point));
    boolean rested = Math.abs(now.nowMs() - probedAtMs) >= spacingMs;
    if (!topics.equals(probed) || ((news || failures > 0) && rested)) {
      failures = topics.equals(probed) ? failures : 0;
      probed = topics;
      probedAtMs = now.nowMs();
      try {
        close(topics, due, now.nowMs());
        failures = 0;
        trouble = null;
      } catch (StoreFailure e) {
        trouble = ++failures >= FAILURES_FOR_A_FAULT ? new Trouble(topics, e.toString()) : null;
      }
    }
  }

  private void note(Candidate next, long spacingMs) {
    Candidate last = candidates.isEmpty() ? null : candidates.get(candidates.size() - 1);
    if (next.point.position() > 0
        && candidates.size() < MOST_WAITING
        && (last == null
            || (!last.point.equals(next.point)
                && Math.abs(next.lastMs - last.lastMs) >= spacingMs))) {
      candidates.add(next);
    }
  }

  /** The present stamp must pass, or the others might have been refused for being too new. */
  private void close(Topics topics, List<Candidate> due, long presentMs) throws StoreFailure {
    List<Long> stamps = new ArrayList<>();
    due.forEach(one -> stamps.add(one.lastMs + marginMs(topics)));
    stamps.add(presentMs);
    Map<TopicPartition, List<Boolean>> refusals = leaders.refusals(topics, stamps);
    for (var partition : refusals.entrySet()) {
      if (partition.getValue().get(due.size())) {
        throw new StoreFailure(
            "the leader of "
                + partition.getKey()
                + " refuses the gate's present stamp. Set its clock and the authority's right");
      }
    }
    for (int i = due.size() - 1; i >= 0; i--) {
      int index = i;
      if (refusals.values().stream().allMatch(refused -> refused.get(index))) {
        closed = new Closed(topics, due.get(i).point);
        candidates.subList(0, candidates.indexOf(due.get(i))).clear();
        return;
      }
    }
    closed = null;
  }
}
