package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Remembers the keys that came just before each cursor. When the server shrinks its table, SCAN
 * goes back to the start of the bucket that the cursor now falls in, and gives those again.
 * Thread-safe.
 */
final class ListedKeys {
  private static final int CURSORS = 256;
  private static final int KEYS_EACH = 8192;

  private record Place(String subject, String cursor) {}

  /** The keys before and in one page, for one thread. */
  final class Page {
    private final String subject;
    private final Set<Long> seen = new LinkedHashSet<>();

    private Page(String subject) {
      this.subject = subject;
    }

    /** Returns false if the key has been listed already. */
    boolean add(String name) {
      return seen.add(Hashing.sipHash24().hashString(name, ISO_8859_1).asLong());
    }

    void endAt(String cursor) {
      long[] all = Longs.toArray(seen);
      int first = Math.max(0, all.length - KEYS_EACH);
      before.put(new Place(subject, cursor), Arrays.copyOfRange(all, first, all.length));
    }
  }

  private final Cache<Place, long[]> before =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(CURSORS).build();

  Page from(String subject, String cursor) {
    Page page = new Page(subject);
    long[] earlier = before.getIfPresent(new Place(subject, cursor));
    if (earlier != null) {
      page.seen.addAll(Longs.asList(earlier));
    }
    return page;
  }
}
