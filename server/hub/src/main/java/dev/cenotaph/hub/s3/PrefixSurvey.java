package dev.cenotaph.hub.s3;

import com.google.common.base.Stopwatch;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Looks at every key under a prefix, a few pages at a time, since no sample shows that the
 * subjects' folders do not lie deeper. After its first walk it takes one step a minute.
 * Thread-safe.
 */
final class PrefixSurvey {
  private static final Duration REST = Duration.ofMinutes(1);

  /** Says that a long walk has found no folder in a folder, so that no later hub waits for one. */
  private static final String MARKER = ".cenotaph-flat";

  private final S3Calls calls;
  private final BucketKeys keys;
  private final int pagesPerStep;
  private final Stopwatch rested = Stopwatch.createUnstarted();
  private @Nullable Nesting known;
  private Nesting walk;
  private String cursor = "";

  PrefixSurvey(S3Calls calls, BucketKeys keys, int pagesPerStep) {
    this.calls = calls;
    this.keys = keys;
    this.pagesPerStep = pagesPerStep;
    walk = new Nesting(keys.prefix());
  }

  /** Empty until the whole prefix has been seen once. */
  synchronized Optional<Nesting> nesting() throws StoreFailure {
    if (known == null || rested.elapsed().compareTo(REST) >= 0) {
      step();
      rested.reset().start();
    }
    return Optional.ofNullable(known);
  }

  private void step() throws StoreFailure {
    boolean resumed = !cursor.isEmpty();
    Nesting seen = walk;
    boolean ended = false;
    for (int page = 0; page < pagesPerStep && !ended; page++) {
      cursor = new FolderWalk(calls, keys).page(cursor, seen::add);
      ended = cursor.isEmpty() || seen.isTooMuch();
    }
    if (ended) {
      known = seen;
      walk = new Nesting(keys.prefix());
      cursor = "";
    }
    String marker = keys.prefix() + MARKER;
    if (!seen.parents().isEmpty()) {
      if (known != null && known.parents().isEmpty()) {
        known = null;
      }
      calls.removeAll(marker, S3Calls.PAGE);
    } else if (ended && resumed) {
      calls.leaveMarker(marker);
    } else if (known == null && calls.head(marker).isPresent()) {
      known = new Nesting(keys.prefix());
    }
  }
}
