package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Walks a subject's keys, and gives none twice. When the server shrinks its table, SCAN goes back
 * to the start of the bucket that the cursor now falls in. So this remembers the keys that came
 * just before each cursor, and fails if the server has gone back further. Thread-safe.
 */
final class ListedKeys {
  private static final int CURSORS = 256;
  private static final int KEYS_EACH = 8192;

  /** A cursor counts upwards with its bits reversed. No table has buckets as narrow as this. */
  private static final long LEAST_ADVANCE = 1L << 16;

  private record Place(String subject, String cursor) {}

  /** The hashes of the keys that one SCAN gave, and the cursor that it ended at. */
  private record Step(List<Long> keys, String end) {}

  /** Every key that has been listed from the cursor {@code since} on. */
  private record Memory(String since, List<Step> steps) {}

  /** One page's part of a walk, for one thread. */
  final class Walk {
    private final String subject;
    private final Deque<Step> steps;
    private final Set<Long> seen = new HashSet<>();
    private String since;
    private String at;

    private Walk(String subject, String cursor, Memory memory) {
      this.subject = subject;
      at = cursor;
      since = memory.since;
      steps = new ArrayDeque<>(memory.steps);
      steps.forEach(step -> seen.addAll(step.keys));
    }

    /** Looks at about that many keys, and returns the subject's that were not listed before. */
    List<String> next(int keys) throws IOException {
      Server.Page page = server.scan(at, pattern.covering(subject), keys);
      doubts.requireNone(doubts.unencoded(page.names(), doubts.spelledInTwoWays(List.of(subject))));
      List<String> fresh = new ArrayList<>();
      List<Long> hashes = new ArrayList<>();
      for (String name : page.names()) {
        if (subject.equals(pattern.subjectOf(name))) {
          long hash = hash(name);
          if (seen.add(hash)) {
            fresh.add(name);
            hashes.add(hash);
          }
        }
      }
      at = page.next();
      if (!fresh.isEmpty()) {
        requireNoneForgotten(fresh);
        steps.add(new Step(Longs.asList(Longs.toArray(hashes)), at));
      }
      return fresh;
    }

    boolean ended() {
      return at.equals(Server.START);
    }

    /** Returns the cursor that the next page starts from. */
    String pause() {
      int remembered = seen.size();
      while (remembered > KEYS_EACH) {
        Step oldest = steps.remove();
        remembered -= oldest.keys.size();
        since = oldest.end;
      }
      before.put(new Place(subject, at), new Memory(since, List.copyOf(steps)));
      return at;
    }

    /** A key may have been listed if it shares a bucket with the place just before the memory. */
    private void requireNoneForgotten(List<String> fresh) throws IOException {
      if (since.equals(Server.START)) {
        return;
      }
      long earlier = Long.reverse(Long.reverse(Long.parseLong(since)) - LEAST_ADVANCE);
      Server.Page bucket =
          server.scan(Long.toUnsignedString(earlier), pattern.covering(subject), 1);
      if (!Collections.disjoint(bucket.names(), fresh)) {
        throw new IOException(
            "The server has resized its table, so rows might be listed twice. Start again");
      }
    }
  }

  private final Server server;
  private final KeyPattern pattern;
  private final DoubtfulKeys doubts;
  private final Cache<Place, Memory> before =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(CURSORS).build();

  ListedKeys(Server server, KeyPattern pattern, DoubtfulKeys doubts) {
    this.doubts = doubts;
    this.server = server;
    this.pattern = pattern;
  }

  Walk from(String subject, String cursor) {
    Memory memory = before.getIfPresent(new Place(subject, cursor));
    return new Walk(subject, cursor, memory == null ? new Memory(cursor, List.of()) : memory);
  }

  private static long hash(String name) {
    return Hashing.sipHash24().hashString(name, ISO_8859_1).asLong();
  }
}
