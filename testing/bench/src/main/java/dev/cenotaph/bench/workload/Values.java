package dev.cenotaph.bench.workload;

import dev.cenotaph.protocol.config.StoreKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Derives a write's value from its id, so that a row can be checked without the value having been
 * kept. Values are random bytes, or for a search store words from a vocabulary of 65,536.
 */
public final class Values {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final int SIZE_STEPS = 4096;

  /** Each word is up to eight letters, the first in the lowest byte. */
  private static final long[] WORDS = vocabulary();

  private final int[] valueSizes;
  private final int[] blobSizes;

  public Values(Workload.Writes writes) {
    valueSizes = sizes(writes.valueBytes());
    blobSizes = sizes(writes.blobBytes());
  }

  public int size(long id, StoreKind kind) {
    return (kind == StoreKind.BLOB ? blobSizes : valueSizes)[(int) mix(~id) & (SIZE_STEPS - 1)];
  }

  public byte[] of(long id, StoreKind kind) {
    byte[] value = new byte[size(id, kind)];
    if (kind == StoreKind.SEARCH) {
      fillWithWords(value, mix(id));
    } else {
      fillWithNoise(value, mix(id));
    }
    return value;
  }

  /** What the history keeps of a value that was read. */
  public static int digest(ByteBuffer value) {
    CRC32C crc = new CRC32C();
    crc.update(value);
    return (int) crc.getValue();
  }

  public int digestOf(long id, StoreKind kind) {
    return digest(ByteBuffer.wrap(of(id, kind)));
  }

  /** Scatters the bits of a number, one to one. */
  static long mix(long x) {
    x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
    return x ^ (x >>> 31);
  }

  private static void fillWithNoise(byte[] value, long state) {
    int at = 0;
    for (; at + Long.BYTES <= value.length; at += Long.BYTES) {
      state += GOLDEN;
      LONGS.set(value, at, mix(state));
    }
    for (long rest = mix(state + GOLDEN); at < value.length; at++, rest >>>= 8) {
      value[at] = (byte) rest;
    }
  }

  private static void fillWithWords(byte[] value, long state) {
    for (int at = 0; at < value.length; ) {
      state += GOLDEN;
      long word = WORDS[(int) mix(state) & (WORDS.length - 1)];
      int end = at + Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
      if (at + Long.BYTES <= value.length) {
        LONGS.set(value, at, word);
      } else {
        for (; at < Math.min(end, value.length); at++, word >>>= Byte.SIZE) {
          value[at] = (byte) word;
        }
      }
      if (end < value.length) {
        value[end] = ' ';
      }
      at = end + 1;
    }
  }

  private static int[] sizes(Range bytes) {
    return IntStream.range(0, SIZE_STEPS)
        .map(step -> (int) Math.round(bytes.at((step + 0.5) / SIZE_STEPS)))
        .toArray();
  }

  private static long[] vocabulary() {
    SplittableRandom random = new SplittableRandom(1);
    long[] words = new long[1 << 16];
    for (int i = 0; i < words.length; i++) {
      int letters = random.nextInt(4, 10) - 1;
      for (int at = 0; at < letters; at++) {
        words[i] |= (long) ('a' + random.nextInt(26)) << (Byte.SIZE * at);
      }
    }
    return words;
  }
}
