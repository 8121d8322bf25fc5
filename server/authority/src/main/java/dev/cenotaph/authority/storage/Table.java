package dev.cenotaph.authority.storage;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Values by key, in unsigned byte order. One thread writes; any may read. Nothing need survive a
 * crash, because a machine rebuilds its table from a snapshot and the commands that follow.
 */
public interface Table {
  byte @Nullable [] get(byte[] key);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Visits each key and value from {@code first} upwards, while the visitor returns true. */
  void scan(byte[] first, BiPredicate<byte[], byte[]> visitor);
}
