package dev.cenotaph.client;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.cenotaph.client.Route.Choice;
import dev.cenotaph.client.Route.Ground;
import dev.cenotaph.protocol.v1.Rejection;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Says which copy one request, or one stream, tries next and when. Not thread-safe.
 *
 * <p>It stays with the route's choice, or follows a copy's hint. Only if that has brought nothing
 * for a while, as when the authority cannot be reached, does it try each copy in turn. A frozen
 * node says nothing, so any node but the route's choice has only so long to answer.
 */
final class PrimarySearch {
  /** How long the route's choice is trusted over other copies. */
  private static final long TRUST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FIRST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A pause is this fraction of the time spent so far, so a long outage causes few attempts. */
  private static final int PAUSE_DIVISOR = 16;

  /** Each refusal is an audit event, so a node that cannot verify is asked again only slowly. */
  private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(250);

  /** How often a blocked thread looks for a takeover. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final Splitter WORDS = Splitter.onPattern("[\\s,;()]+|\\.(\\s|$)");

  private final Route route;
  private Choice choice;
  private Connection node;
  private int failures;
  private long firstFailureNanos;
  private long patienceNanos = FIRST_PATIENCE_NANOS;
  private int turn;

  /** A step of a blocking call. It may be repeated after it has timed out. */
  interface Step<T> {
    T run(long timeout, TimeUnit unit)
        throws InterruptedException, StatusException, TimeoutException;
  }

  PrimarySearch(Route route) {
    this.route = route;
    choice = route.choice();
    node = choice.node;
  }

  /** Whether a call that ended so may succeed on another copy, or on this one soon. */
  static boolean mayPass(Status status) {
    return switch (status.getCode()) {
      case ABORTED, UNAVAILABLE, CANCELLED, DEADLINE_EXCEEDED -> true;
      // So gRPC reports a write to a socket that has closed.
      case UNKNOWN, INTERNAL -> status.getCause() instanceof IOException;
      default -> false;
    };
  }

  Connection node() {
    return node;
  }

  Choice choice() {
    return choice;
  }

  /** Goes to the route's newest choice, and returns whether that is another node. */
  boolean catchUp() {
    if (choice.equals(route.choice())) {
      return false;
    }
    Connection before = node;
    choice = route.choice();
    node = choice.node;
    succeeded();
    return !node.equals(before);
  }

  /** How long the node may stay silent before another is tried. */
  long patienceNanos() {
    boolean trusted = node.equals(choice.node) && choice.ground != Ground.GUESS;
    return trusted || route.copies().size() == 1 ? Long.MAX_VALUE : patienceNanos;
  }

  void succeeded() {
    failures = 0;
    patienceNanos = FIRST_PATIENCE_NANOS;
  }

  /** Moves on from a node whose call ended with a status that {@link #mayPass}. */
  Duration failed(Status status) {
    if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
      // The node may be a slow primary, which must in the end get the time that it needs.
      patienceNanos = Math.min(MAX_PATIENCE_NANOS, 2 * patienceNanos);
    }
    boolean hints = status.getCode() == Status.Code.ABORTED;
    Connection tried = node;
    Duration pause = failed(hints ? Objects.toString(status.getDescription(), "") : "");
    // Each attempt on a dead node costs a connection, and the map will name its successor anyway.
    boolean dead = status.getCode() == Status.Code.UNAVAILABLE && failures > 1;
    return dead && node.equals(tried) && route.copies().size() > 1
        ? Duration.ofNanos(MAX_PAUSE_NANOS)
        : pause;
  }

  /** Moves on from a node that has rejected a write which must be sent again. */
  Duration failed(Rejection rejection) {
    Duration pause = failed(rejection.getTurnedAway().getPrimary().getRpc());
    return rejection.hasRefused() ? PAUSE_AFTER_REFUSAL : pause;
  }

  /**
   * Moves on from a node that has failed, and returns how long to wait before the next attempt.
   *
   * @param hint text in which that node may have named the primary's gRPC address
   */
  private Duration failed(String hint) {
    if (catchUp()) {
      return Duration.ZERO;
    }
    long now = System.nanoTime();
    if (failures++ == 0) {
      firstFailureNanos = now;
    }
    long spentNanos = now - firstFailureNanos;
    Connection hinted = hinted(hint, now);
    if (hinted != null) {
      node = hinted;
    } else if (choice.ground != Ground.GUESS && spentNanos < TRUST_NANOS) {
      node = choice.node;
    } else {
      List<Connection> copies = route.copies();
      node = copies.get(Math.floorMod(++turn, copies.size()));
    }
    return hinted != null && failures == 1
        ? Duration.ZERO
        : Duration.ofNanos(
            Longs.constrainToRange(spentNanos / PAUSE_DIVISOR, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS));
  }

  /**
   * Blocks on a step until it is done. Throws with DEADLINE_EXCEEDED after the timeout or the
   * patience, and with ABORTED once another node has become the primary.
   */
  <T> T await(Duration timeout, Step<T> step) throws InterruptedException, StatusException {
    long start = System.nanoTime();
    while (true) {
      try {
        return step.run(SLICE_NANOS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException slice) {
        if (catchUp()) {
          throw Status.ABORTED.withDescription("another copy has taken over").asException();
        }
        if (System.nanoTime() - start > Math.min(timeout.toNanos(), patienceNanos())) {
          throw Status.DEADLINE_EXCEEDED.withDescription("no answer in time").asException();
        }
      }
    }
  }

  /**
   * A primary that has just been named may not know it yet, and still hint at its frozen
   * predecessor. So a fresh word from the map outranks any hint.
   */
  private @Nullable Connection hinted(String hint, long nowNanos) {
    if (choice.ground == Ground.MAP && nowNanos - choice.madeAtNanos < TRUST_NANOS) {
      return null;
    }
    List<String> words = WORDS.splitToList(hint);
    Optional<Connection> named =
        route.copies().stream()
            .filter(copy -> !copy.equals(node) && words.contains(copy.address()))
            .findFirst();
    return named.orElse(null);
  }
}
