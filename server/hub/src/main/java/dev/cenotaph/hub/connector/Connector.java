package dev.cenotaph.hub.connector;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.StoreLevel;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** One kind of store. A hub makes one instance, and calls it from many threads. */
public interface Connector extends AutoCloseable {
  /**
   * What the connector's stores can do.
   *
   * @param levels the levels at which they may join, such as {@code fenced}
   * @param export whether {@link ReadableStore#export} may be called
   * @param batch the most subjects in one call
   */
  record Capabilities(Set<String> levels, boolean export, int batch) {
    public Capabilities {
      levels = Set.copyOf(levels);
      checkArgument(batch >= 1, "A batch has at least one subject");
    }
  }

  /** The name that {@code cenotaph store add --kind} takes. */
  String kind();

  Capabilities capabilities();

  /** If not, the hub gives up on a call after 30 s. That costs each call a change of threads. */
  default boolean hasDeadlines() {
    return false;
  }

  /** Whether {@link #open} gives a {@link BackgroundStore}, at every level. */
  default boolean worksInBackground() {
    return false;
  }

  /** If not, its stores have no file, and {@link #open} is given no bytes. */
  default boolean takesSettings() {
    return true;
  }

  /**
   * Gives the store that a hub's {@code NAME.json} describes. It must not reach the store, and the
   * result is never closed. It is a {@link GuardedStore} or an {@link ObjectStore} at the level
   * fenced, and otherwise an {@link UnfencedStore}.
   *
   * @throws IllegalArgumentException if the settings are wrong. The message goes in the hub's log.
   */
  ReadableStore open(byte[] settings, StoreLevel level);

  /** The same, for a store that must know the hub's other files, of any kind, as they now are. */
  default ReadableStore open(byte[] settings, StoreLevel level, Supplier<List<ByteString>> files) {
    return open(settings, level);
  }

  @Override
  default void close() {}
}
