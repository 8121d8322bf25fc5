package dev.cenotaph.bench.workload;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.cenotaph.bench.workload.Workload.IdShape;
import java.util.UUID;

/**
 * Turns the numbers of subjects and keys into ids, and back. Subject ids hold the run's tag, so
 * runs on one cluster share no subject. An id that would miss the run's slice is salted until it
 * hits.
 */
public final class Names {
  /** The number of a subject or key that this run did not make. */
  public static final int FOREIGN = -1;

  private static final int UUID_LENGTH = 36;
  private static final int KEY_RADIX = 36;

  private final IdShape shape;
  private final Slice slice;
  private final long run;
  private final String prefix;

  public Names(IdShape shape, Slice slice, int run) {
    this.shape = shape;
    this.slice = slice;
    this.run = run;
    prefix = "c" + Integer.toUnsignedString(run, KEY_RADIX) + "-";
  }

  public String subject(int number) {
    String id = salted(number, 0);
    for (long salt = 1; !slice.holds(id); salt++) {
      id = salted(number, salt);
    }
    return id;
  }

  private String salted(int number, long salt) {
    if (shape == IdShape.SEQUENTIAL) {
      return salt == 0 ? prefix + number : prefix + number + "." + salt;
    }
    long high = Values.mix((run << 32 | number) + 1);
    return new UUID(high, Values.mix(high) ^ (salt << 32 | number)).toString();
  }

  public int subjectNumber(String id) {
    if (shape == IdShape.SEQUENTIAL) {
      int end = id.indexOf('.') < 0 ? id.length() : id.indexOf('.');
      Integer number =
          id.startsWith(prefix) ? Ints.tryParse(id.substring(prefix.length(), end)) : null;
      return number == null || number < 0 ? FOREIGN : number;
    }
    if (id.length() != UUID_LENGTH) {
      return FOREIGN;
    }
    try {
      UUID uuid = UUID.fromString(id);
      long high = uuid.getMostSignificantBits();
      long number = (Values.mix(high) ^ uuid.getLeastSignificantBits()) & 0xFFFF_FFFFL;
      return number >>> 31 == 0 && high == Values.mix((run << 32 | number) + 1)
          ? (int) number
          : FOREIGN;
    } catch (IllegalArgumentException e) {
      return FOREIGN;
    }
  }

  public static String key(long number) {
    return Long.toString(number, KEY_RADIX);
  }

  public static long keyNumber(String key) {
    Long number = Longs.tryParse(key, KEY_RADIX);
    return number == null || number < 0 ? FOREIGN : number;
  }
}
