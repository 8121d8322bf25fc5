package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import java.util.List;

/** The storage of a node that only hosts other stores. No saga ever runs on it. */
final class NoRows implements Engine, Verifier {
  @Override
  public long[] sweep(List<Target> targets, int limit) {
    return count(targets);
  }

  @Override
  public void commit(Positions progress) {}

  @Override
  public Positions progress() {
    return Positions.NONE;
  }

  @Override
  public long[] count(List<Target> targets) {
    return new long[targets.size()];
  }
}
