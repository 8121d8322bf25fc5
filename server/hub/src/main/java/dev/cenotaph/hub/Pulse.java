package dev.cenotaph.hub;

import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.RememberedEngine;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a service was put back, even across no erasure. A count in its mark goes up every few
 * seconds, and the authority is then told. Engine loop only, except {@link #wentBack}.
 */
final class Pulse {
  static final Duration INTERVAL = Duration.ofSeconds(5);

  private final MarkedStore store;
  private final LongSupplier nanos;
  private RememberedEngine.@Nullable Keeper keeper;
  private long lastAt;
  private volatile boolean wentBack;

  Pulse(MarkedStore store, LongSupplier nanos) {
    this.store = store;
    this.nanos = nanos;
  }

  void inherit(ByteString history, RememberedEngine.Keeper authority) {
    wentBack = !history.isEmpty() && store.beats() < Long.parseLong(history.toStringUtf8());
    keeper = authority;
    lastAt = nanos.getAsLong();
  }

  boolean wentBack() {
    return wentBack;
  }

  void beatIfDue() {
    if (keeper == null || nanos.getAsLong() - lastAt < INTERVAL.toNanos()) {
      return;
    }
    try {
      var unused = keeper.keep(ByteString.copyFromUtf8(Long.toString(store.beat())));
    } catch (StoreFailure e) {
      // The next poll or sweep reports a store that fails.
    }
    lastAt = nanos.getAsLong();
  }
}
