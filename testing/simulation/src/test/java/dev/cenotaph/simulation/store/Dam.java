package dev.cenotaph.simulation.store;

import dev.cenotaph.store.v1.CopyMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Holds back some of what a shard's copies send and hear, while their barriers go on. */
public final class Dam {
  /**
   * A message between two copies. One to null is a proposal to the authority, and one from null is
   * news of the shard's state. The message of those two is empty.
   */
  public record Passage(StoreHost from, StoreHost to, CopyMessage message) {}

  private final Predicate<Passage> blocks;
  private final List<Runnable> held = new ArrayList<>();
  private boolean open;

  Dam(Predicate<Passage> blocks) {
    this.blocks = blocks;
  }

  /** Lets through all that it has held, in order, and all that follows. */
  public void open() {
    open = true;
    held.forEach(Runnable::run);
    held.clear();
  }

  /** Loses what it has held, which only messages between copies may be, and opens. */
  public void burst() {
    held.clear();
    open();
  }

  boolean holds(Passage passage, Runnable onward) {
    return !open && blocks.test(passage) && held.add(onward);
  }
}
