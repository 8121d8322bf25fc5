package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory from being swept of a subject while another store still needs that subject's
 * identifiers from it. Engine loop only.
 */
final class DirectoryTurns {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(15);

  private final Map<String, Duration> pauses = new HashMap<>();
  private volatile Guest.@Nullable Announcer announcer;

  void askWith(Guest.Announcer authority) {
    announcer = authority;
  }

  /** Those that may be swept now. The others get a pause. */
  List<Erased> ready(List<Erased> all) throws IOException {
    Set<Long> awaited =
        requireNonNull(announcer)
            .announce(
                StoreCalls.newBuilder()
                    .addAllAsksTurn(Lists.transform(all, Erased::position))
                    .build());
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
