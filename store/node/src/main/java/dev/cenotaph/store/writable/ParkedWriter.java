package dev.cenotaph.store.writable;

import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream's writes, in order, while the copy is taking over. To turn them away would have
 * every client send them again and again, to a node that has other work. They are charged to their
 * callers meanwhile. Thread-safe.
 */
final class ParkedWriter implements ShardWriter {
  /** A takeover that lasts longer may be stuck, and the callers had better ask the other copies. */
  private static final long PATIENCE_MS = 1000;

  private final List<Consumer<ShardWriter>> parked = new ArrayList<>();
  private @Nullable ShardWriter next;

  /** {@code then} is asked for the writer once the takeover has ended, or has taken too long. */
  ParkedWriter(CompletableFuture<Void> takeover, Supplier<ShardWriter> then) {
    var unused =
        takeover
            .completeOnTimeout(null, PATIENCE_MS, TimeUnit.MILLISECONDS)
            .thenRun(() -> passTo(then.get()));
  }

  @Override
  public synchronized void write(List<Write> writes, Outcomes outcomes) {
    if (next == null) {
      parked.add(writer -> writer.write(writes, outcomes));
    } else {
      next.write(writes, outcomes);
    }
  }

  private synchronized void passTo(ShardWriter writer) {
    next = writer;
    parked.forEach(batch -> batch.accept(writer));
    parked.clear();
  }
}
