package dev.cenotaph.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.util.function.ObjLongConsumer;

/**
 * Says which generations are gone for good. Unlike a {@link ReadFilter}'s, its answers only ever
 * rise, so acting on one late cannot hurt a reopened subject. Thread-safe.
 */
public interface Tombstones {
  /** The generation of the subject's latest tombstone, or 0 if it has never been erased. */
  long latest(String subject);

  /** Every later answer takes in the fence log up to here. */
  long position();

  /** Every position so far, as a mark that a store may keep. */
  default Positions positions() {
    return Positions.range(1, position());
  }

  default boolean cover(String subject, long generation) {
    return generation <= latest(subject);
  }

  /** The same, for an id that lies in an array. */
  default boolean cover(byte[] bytes, int subjectAt, int subjectLength, long generation) {
    return cover(new String(bytes, subjectAt, subjectLength, UTF_8), generation);
  }

  /**
   * Names each erased subject with its latest tombstone, and perhaps with earlier ones too. It is
   * for a store that keeps only hashes of ids, and reads the whole fence log. The tombstones that a
   * node hands to its store support it.
   */
  default void forEach(ObjLongConsumer<String> tombstone) {
    throw new UnsupportedOperationException("These tombstones cannot be listed");
  }

  static Tombstones of(FenceLog fences) {
    return new Tombstones() {
      private static final int PAGE = 4096;

      @Override
      public void forEach(ObjLongConsumer<String> tombstone) {
        long last = fences.position();
        for (long first = 1; first <= last; first += PAGE) {
          for (Fence fence : fences.read(first, Math.min(last, first + PAGE - 1))) {
            if (Generations.isTombstone(fence.getGeneration())) {
              tombstone.accept(fence.getSubject(), fence.getGeneration());
            }
          }
        }
      }

      @Override
      public long latest(String subject) {
        return latestBy(fences.generation(subject));
      }

      @Override
      public boolean cover(byte[] bytes, int subjectAt, int subjectLength, long generation) {
        return generation <= latestBy(fences.generation(bytes, subjectAt, subjectLength));
      }

      private static long latestBy(long generation) {
        return Generations.isTombstone(generation) ? generation : generation - 1;
      }

      @Override
      public long position() {
        return fences.position();
      }

      @Override
      public Positions positions() {
        return HistoryTag.tagged(Tombstones.super.positions(), fences);
      }
    };
  }
}
