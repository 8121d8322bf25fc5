package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * The subjects, numbered from 0, and each one's generation as last acknowledged to the bench. It
 * takes a byte a subject. Thread-safe, apart from each {@link Draw}.
 */
public final class Population {
  public static final int NONE = -1;

  private static final VarHandle BYTES = MethodHandles.arrayElementVarHandle(byte[].class);

  /** A prime above any count, so that multiplying by it permutes the subjects. */
  private static final long SCATTER = 2_654_435_761L;

  private static final int FILTER_BITS = 1 << 20;
  private static final int DRAWS_BEFORE_WALKING = 64;

  private final Workload.Subjects subjects;
  private final byte[] changes;

  /** Says of most subjects that they were never erased, and unlike the bytes fits in a cache. */
  private final AtomicLongArray everErased = new AtomicLongArray(FILTER_BITS / Long.SIZE);

  private final int[] erased;
  private volatile int erasedCount;

  /** Draws the subjects that set-up is to erase, and treats them as erased from the start. */
  public Population(Workload.Subjects subjects, int laterErasures, SplittableRandom random) {
    this.subjects = subjects;
    changes = new byte[subjects.count()];
    erased = new int[subjects.alreadyErased() + laterErasures];
    while (erasedCount < subjects.alreadyErased()) {
      markErased(random.nextInt(changes.length));
    }
  }

  public int count() {
    return changes.length;
  }

  public int generation(int subject) {
    int bit = subject & (FILTER_BITS - 1);
    boolean maybeErased = (everErased.get(bit / Long.SIZE) & (1L << bit)) != 0;
    return maybeErased ? 1 + (byte) BYTES.getAcquire(changes, subject) : 1;
  }

  public boolean live(int subject) {
    return generation(subject) % 2 == 1;
  }

  /** The subjects in the order of their erasure; those of set-up come first. */
  public int erased(int position) {
    return erased[position];
  }

  /** Notes a subject's first erasure. Subjects past the count, such as whales, get no traffic. */
  public synchronized void markErased(int subject) {
    if (subject < changes.length && changes[subject] == 0) {
      BYTES.setRelease(changes, subject, (byte) 1);
      int bit = subject & (FILTER_BITS - 1);
      everErased.updateAndGet(bit / Long.SIZE, word -> word | (1L << bit));
      int before = erasedCount;
      erased[before] = subject;
      erasedCount = before + 1;
    }
  }

  public synchronized void markReopened(int subject) {
    if (subject < changes.length) {
      BYTES.setRelease(changes, subject, (byte) 2);
    }
  }

  /** One thread's source of subjects. */
  public final class Draw {
    private static final int RECENT = 64;

    private final SplittableRandom random;
    private final DiscreteSampler ranks;

    public Draw(SplittableRandom random) {
      this.random = random;
      ranks = RejectionInversionZipfSampler.of(random::nextLong, changes.length, subjects.zipf());
    }

    /** Any subject, by its share of the traffic. */
    public int weighted() {
      return (int) (ranks.sample() * SCATTER % changes.length);
    }

    /** A subject by its share of the traffic, among those not known to be erased. */
    public int live() {
      int subject = weighted();
      // Under a steep skew nearly all the weight can be erased, and drawing again would never end.
      for (long tries = 1; !Population.this.live(subject); tries++) {
        checkState(tries < DRAWS_BEFORE_WALKING + (long) changes.length, "No subject is left");
        subject = tries < DRAWS_BEFORE_WALKING ? weighted() : (subject + 1) % changes.length;
      }
      return subject;
    }

    /** A subject that has been erased, or {@link #NONE}. Half are recent, as races are there. */
    public int erased() {
      int count = erasedCount;
      if (count == 0) {
        return NONE;
      }
      return erased[
          count - 1 - random.nextInt(random.nextBoolean() ? count : Math.min(count, RECENT))];
    }
  }
}
