package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the authority before a store does what cannot be taken back. The directory must keep a
 * subject's identifiers while another store needs them, and an answer of old or new may have been
 * given for other data. Engine loop only, except {@link #announce}, {@link #mayNotDelete} and
 * {@link #pauseFor}.
 */
final class Turns {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

  private final Map<String, Duration> pauses = new ConcurrentHashMap<>();
  private volatile Guest.@Nullable Announcer announcer;

  void askWith(Guest.Announcer authority) {
    announcer = authority;
  }

  /** Gives the positions of the erasures that must be spared. */
  Set<Long> announce(StoreCalls.Builder calls) throws StoreFailure {
    StoreCalls said = calls.build();
    try {
      return said.getSerializedSize() == 0 ? Set.of() : requireNonNull(announcer).announce(said);
    } catch (IOException ended) {
      throw new StoreFailure(String.valueOf(ended.getMessage()));
    }
  }

  /**
   * A late removal above a tombstone would take a reopened subject's rows. So it is announced as a
   * weaker store's call is, and none of these erasures is reopened until it has ended.
   */
  <T> T withoutReopening(List<Long> positions, Breaker.Call<T> removal) throws StoreFailure {
    List<Long> open = new ArrayList<>(positions);
    try {
      if (open.removeAll(announce(StoreCalls.newBuilder().addAllOpening(open)))) {
        throw new StoreFailure("the subject has just been reopened");
      }
      T result = removal.call();
      announce(StoreCalls.newBuilder().addAllEnded(open));
      return result;
    } catch (StoreFailure e) {
      if (!e.mayStillRun()) {
        announce(StoreCalls.newBuilder().addAllEnded(open));
      }
      throw e;
    }
  }

  /** The positions of those that must be left as they are. */
  Set<Long> refused(List<Erased> all) throws StoreFailure {
    return announce(StoreCalls.newBuilder().addAllAsksTurn(Lists.transform(all, Erased::position)));
  }

  /** Whether the reopened subject's rows, as they are now, have been called old. */
  boolean mayDelete(Erased one, Sweeper.Setting setting) throws IOException {
    return Sweeper.names(setting.listed().get().getDirectives().getOldRows(), one)
        && mayNotDelete(List.of(one.position())).isEmpty();
  }

  /** Those of these erasures for which no answer of old stands. */
  Set<Long> mayNotDelete(List<Long> positions) throws StoreFailure {
    return announce(StoreCalls.newBuilder().addAllAsksToDelete(positions));
  }

  /** The positions of those whose kept rows must stay though they are due, as under a hold. */
  Set<Long> held(List<Erased> all) throws StoreFailure {
    return announce(
        StoreCalls.newBuilder().addAllAsksToExpire(Lists.transform(all, Erased::position)));
  }

  /** Those that the directory may sweep now. The others get a pause. */
  List<Erased> ready(List<Erased> all) throws IOException {
    // No other store is asked about a reopened subject.
    Set<Long> awaited = refused(all.stream().filter(one -> one.reopenedAt() == 0).toList());
    List<Erased> ready = new ArrayList<>();
    for (Erased one : all) {
      if (awaited.contains(one.position())) {
        pauses.merge(
            one.subject(),
            FIRST_PAUSE,
            (last, first) -> Comparators.min(last.multipliedBy(2), LONGEST_PAUSE));
      } else {
        pauses.remove(one.subject());
        ready.add(one);
      }
    }
    return ready;
  }

  Duration pauseFor(String subject) {
    return pauses.getOrDefault(subject, Duration.ZERO);
  }
}
