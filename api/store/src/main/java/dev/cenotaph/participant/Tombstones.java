package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.PositionSeal;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;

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

  static Tombstones of(FenceLog fences) {
    return new Tombstones() {
      @Override
      public long latest(String subject) {
        long generation = fences.generation(subject);
        return Generations.isTombstone(generation) ? generation : generation - 1;
      }

      @Override
      public long position() {
        return fences.position();
      }

      @Override
      public Positions positions() {
        return PositionSeal.sealed(Tombstones.super.positions(), fences);
      }
    };
  }
}
