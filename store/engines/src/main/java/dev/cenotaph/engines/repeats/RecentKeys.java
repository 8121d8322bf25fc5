package dev.cenotaph.engines.repeats;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.participant.Tombstones;
import java.util.ArrayList;
import java.util.List;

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
  private final int maxBlocks;
  private final List<KeyBlock> oldestFirst = new ArrayList<>();

  RecentKeys(KeyBounds bounds) {
    this.bounds = bounds;
    blockKeys = (bounds.least() + FULL_BLOCKS - 1) / FULL_BLOCKS;
    checkArgument(blockKeys <= KeyBlock.MAX_KEYS, "%s keys are too many", bounds.least());
    maxBlocks = Math.max(FULL_BLOCKS, bounds.most() / blockKeys);
  }

  /** Whether another key could push out one whose write may still be sent again. */
  boolean full() {
    return oldestFirst.size() > maxBlocks && !oldestIsOld();
  }

  private boolean oldestIsOld() {
    return bounds.clock().read() - oldestFirst.get(0).closedAtNanos >= bounds.kept().toNanos();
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
      append(key);
    }
  }

  private void append(IdempotencyKey key) {
    if (oldestFirst.isEmpty() || newest().size() >= blockKeys) {
      startBlock();
    }
    newest().add(key);
  }

  private void startBlock() {
    if (!oldestFirst.isEmpty()) {
      newest().close(bounds.clock().read());
    }
    oldestFirst.add(new KeyBlock());
    dropSurplus();
  }

  private void dropSurplus() {
    while (oldestFirst.size() > maxBlocks + 1
        || (oldestFirst.size() > FULL_BLOCKS + 1 && oldestIsOld())) {
      oldestFirst.remove(0);
    }
  }

  /** Says whether it dropped any key. */
  boolean purge(Tombstones tombstones) {
    boolean any = false;
    for (int i = 0; i < oldestFirst.size(); i++) {
      KeyBlock block = oldestFirst.get(i);
      KeyBlock kept = new KeyBlock();
      block
          .keys()
          .filter(key -> !tombstones.cover(key.subject(), key.generation()))
          .forEach(kept::add);
      if (kept.size() < block.size()) {
        kept.close(block.closedAtNanos);
        oldestFirst.set(i, kept);
        any = true;
      }
    }
    return any;
  }

  void copyTo(RecentKeys empty) {
    if (!oldestFirst.isEmpty()) {
      empty.oldestFirst.addAll(oldestFirst.subList(0, oldestFirst.size() - 1));
      empty.oldestFirst.add(new KeyBlock(newest()));
    }
  }

  /** Old keys that were loaded would pass for young, and take the room of new ones. */
  Iterable<SavedKey> toSave() {
    dropSurplus();
    return FluentIterable.from(oldestFirst)
        .transformAndConcat(block -> block.keys().map(RecentKeys::saved).toList());
  }

  private static SavedKey saved(IdempotencyKey key) {
    return SavedKey.newBuilder()
        .setSubject(key.subject())
        .setGeneration(key.generation())
        .setHigh(key.high())
        .setLow(key.low())
        .build();
  }

  void load(SavedKey key) {
    append(new IdempotencyKey(key.getSubject(), key.getGeneration(), key.getHigh(), key.getLow()));
  }

  private KeyBlock newest() {
    return oldestFirst.get(oldestFirst.size() - 1);
  }
}
