package dev.cenotaph.engines.repeats;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.participant.Tombstones;
import java.util.ArrayList;
import java.util.List;

/**
 * The newest idempotency keys, in blocks that are dropped whole. Only the last block ever changes,
 * so copies share the others.
 */
final class RecentKeys {
  private static final int FULL_BLOCKS = 8;

  private final int blockKeys;
  private final List<KeyBlock> oldestFirst = new ArrayList<>();

  /** Remembers at least this many keys, and up to an eighth more. */
  RecentKeys(int keys) {
    blockKeys = (keys + FULL_BLOCKS - 1) / FULL_BLOCKS;
    checkArgument(blockKeys <= KeyBlock.MAX_KEYS, "%s keys are too many", keys);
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
    return oldestFirst.stream().anyMatch(block -> block.containsName(key));
  }

  void add(IdempotencyKey key) {
    if (contains(key)) {
      return;
    }
    if (oldestFirst.isEmpty() || newest().size() >= blockKeys) {
      oldestFirst.add(new KeyBlock());
    }
    newest().add(key);
    if (oldestFirst.size() > FULL_BLOCKS + 1) {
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
      any |= kept.size() < block.size();
      oldestFirst.set(i, kept);
    }
    return any;
  }

  void copyTo(RecentKeys empty) {
    if (!oldestFirst.isEmpty()) {
      empty.oldestFirst.addAll(oldestFirst.subList(0, oldestFirst.size() - 1));
      empty.oldestFirst.add(new KeyBlock(newest()));
    }
  }

  void save(SavedWrites.Builder saved) {
    oldestFirst.stream()
        .flatMap(KeyBlock::keys)
        .forEach(
            key ->
                saved.addKeys(
                    SavedKey.newBuilder()
                        .setSubject(key.subject())
                        .setGeneration(key.generation())
                        .setHigh(key.high())
                        .setLow(key.low())));
  }

  void load(SavedWrites saved) {
    for (SavedKey key : saved.getKeysList()) {
      add(new IdempotencyKey(key.getSubject(), key.getGeneration(), key.getHigh(), key.getLow()));
    }
  }

  private KeyBlock newest() {
    return oldestFirst.get(oldestFirst.size() - 1);
  }
}
