package dev.cenotaph.bench.hubs;

import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The population, numbered in the order in which the run erases it. An id looks like a random UUID,
 * and gives its number back, so a service needs only a few bits for each erased person.
 */
final class People {
  static final int ROWS_EACH = 3;

  private static final int ONE_SERVICE_IN = 20;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;
  private static final long GATHER =
      BigInteger.valueOf(SPREAD).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();
  private static final int LOW_HALF = 19;

  private final int size;
  private final AtomicInteger asked = new AtomicInteger();

  People(int size) {
    this.size = size;
  }

  int size() {
    return size;
  }

  /** Everyone from this number up is live. */
  int asked() {
    return asked.get();
  }

  /** Gives the first of the next people to erase. */
  int take(int count) {
    int first = asked.getAndAdd(count);
    if (first + count > size / 2) {
      throw new IllegalArgumentException("The run would erase over half of --subjects");
    }
    return first;
  }

  static String id(int person) {
    return new UUID(Hashing.murmur3_128().hashInt(person).asLong(), person * SPREAD).toString();
  }

  static int numberOf(String id) {
    long high = Long.parseLong(id, LOW_HALF, LOW_HALF + 4, 16);
    long low = Long.parseLong(id, LOW_HALF + 5, id.length(), 16);
    return Math.toIntExact(((high << 48) | low) * GATHER);
  }

  /** What a service holds of a person at first. */
  static int rows(int person, int service) {
    return (((person * SPREAD) >>> 40) + service) % ONE_SERVICE_IN == 0 ? ROWS_EACH : 0;
  }
}
