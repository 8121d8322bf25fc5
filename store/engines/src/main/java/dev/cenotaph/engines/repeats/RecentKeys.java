package dev.cenotaph.engines.repeats;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import dev.cenotaph.engines.format.SavedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The newest idempotency keys, in blocks that are dropped whole. Only the last block ever changes,
 * so copies share the others.
 *
 * <p>A block goes once there are enough others and it is old. The primary takes no new key while
 * the table is {@link #full}, so only a copy with less room ever drops a young block, and that copy
 * is then full itself until the block would have been old. Ages count from when this process added
 * or loaded a key, which is never before the key was first sent.
 */
final class RecentKeys {
  static final int FULL_BLOCKS = 8;

  private final KeyBounds bounds;
  private final int blockKeys;
  private final List<KeyBlock> oldestFirst = new ArrayList<>();
  private int maxBlocks;

  /** When the newest block that was dropped had been closed. */
  private long droppedAtNanos;

  private boolean dropped;

  RecentKeys(KeyBounds bounds) {
    this.bounds = bounds;
    blockKeys = (bounds.least() + FULL_BLOCKS - 1) / FULL_BLOCKS;
    checkArgument(blockKeys <= KeyBlock.MAX_KEYS, "%s keys are too many", bounds.least());
    maxBlocks = room();
    droppedAtNanos = bounds.clock().read() - bounds.kept().toNanos();
  }

  private int room() {
    int most = bounds.most().getAsInt();
    return Math.max(most < bounds.least() ? 1 : FULL_BLOCKS, most / blockKeys);
  }

  /** Whether a key may have been dropped too soon, or another could push one out too soon. */
  boolean full() {
    return lacksYoung() || cramped() || (oldestFirst.size() > maxBlocks && !oldestIsOld());
  }

  /** Whether it is full with fewer keys than it must keep whatever their age. */
  boolean cramped() {
    return oldestFirst.size() > maxBlocks && maxBlocks < FULL_BLOCKS;
  }

  boolean lacksYoung() {
    return !isOld(droppedAtNanos);
  }

  /** For a table that is loaded from one that {@link #lacksYoung}. */
  void noteYoungDropped() {
    droppedAtNanos = bounds.clock().read();
  }

  /** A table that 0.4.0 saved shows this only by its size. */
  boolean mayHaveDropped() {
    return dropped || oldestFirst.size() > FULL_BLOCKS;
  }

  /** For a table that is loaded from one that {@link #mayHaveDropped}. */
  void noteDropped() {
    dropped = true;
  }

  /** Whether a key that came so long ago may have been dropped since. */
  boolean mayLack(long ageNanos) {
    return mayHaveDropped() && ageNanos >= bounds.clock().read() - droppedAtNanos;
  }

  private boolean oldestIsOld() {
    return isOld(oldestFirst.get(0).closedAtNanos);
  }

  private boolean isOld(long sinceNanos) {
    return bounds.clock().read() - sinceNanos >= bounds.kept().toNanos();
  }

  boolean contains(IdempotencyKey key) {
    for (KeyBlock block : oldestFirst) {
      if (block.contains(key)) {
        return true;
      }
    }
    return false;
  }

  boolean containsName(IdempotencyKey key) {
    for (KeyBlock block : oldestFirst) {
      if (block.containsName(key)) {
        return true;
      }
    }
    return false;
  }

  void add(IdempotencyKey key) {
    if (!contains(key)) {
      append(key.high(), key.low(), KeyOwners.of(key.subject(), key.generation()));
    }
  }

  private void append(long high, long low, long owner) {
    if (oldestFirst.isEmpty() || newest().size() >= blockKeys) {
      startBlock();
    }
    newest().add(high, low, owner);
  }

  private void startBlock() {
    if (!oldestFirst.isEmpty()) {
      newest().closedAtNanos = bounds.clock().read();
    }
    oldestFirst.add(new KeyBlock());
    dropSurplus();
  }

  private void dropSurplus() {
    maxBlocks = room();
    while (oldestFirst.size() > maxBlocks + 1
        || (oldestFirst.size() > FULL_BLOCKS + 1 && oldestIsOld())) {
      dropped = true;
      long closedAtNanos = oldestFirst.remove(0).closedAtNanos;
      if (closedAtNanos - droppedAtNanos > 0) {
        droppedAtNanos = closedAtNanos;
      }
    }
  }

  long[] owners() {
    return oldestFirst.stream().flatMapToLong(KeyBlock::owners).toArray();
  }

  void purge(LongPredicate erased) {
    oldestFirst.replaceAll(block -> block.without(erased));
  }

  void copyTo(RecentKeys empty) {
    empty.droppedAtNanos = droppedAtNanos;
    empty.dropped = dropped;
    if (!oldestFirst.isEmpty()) {
      empty.oldestFirst.addAll(oldestFirst.subList(0, oldestFirst.size() - 1));
      empty.oldestFirst.add(new KeyBlock(newest()));
    }
  }

  /** Old keys that were loaded would pass for young, and take the room of new ones. */
  Iterable<SavedKey> toSave() {
    dropSurplus();
    return FluentIterable.from(oldestFirst).transformAndConcat(KeyBlock::saved);
  }

  void load(SavedKey key) {
    append(key.getHigh(), key.getLow(), KeyOwners.of(key));
  }

  private KeyBlock newest() {
    return oldestFirst.get(oldestFirst.size() - 1);
  }
}
