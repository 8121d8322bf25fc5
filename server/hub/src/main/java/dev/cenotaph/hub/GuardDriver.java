package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.v1.GuardReport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one store's {@link GuardPass} on its engine loop, between the chunks of its sweeps, and
 * reports what it has done. Gate loop only.
 */
final class GuardDriver {
  private static final Logger LOG = LoggerFactory.getLogger(GuardDriver.class);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

  private final Tenant.Commons commons;
  private final String store;
  private @Nullable GuardPass pass;
  private boolean busy;
  private boolean failing;

  GuardDriver(Tenant.Commons commons, String store) {
    this.commons = commons;
    this.store = store;
  }

  /** Null when this hub no longer sweeps the store. */
  void follow(@Nullable GuardPass next) {
    pass = next;
    advance();
  }

  void advance() {
    GuardPass now = pass;
    if (busy || now == null || !now.hasWork()) {
      return;
    }
    busy = true;
    CompletableFuture.supplyAsync(() -> step(now), commons.engineLoop(store))
        .whenCompleteAsync(this::stepped, commons.host().loop());
  }

  private Optional<GuardReport.Store> step(GuardPass now) {
    try {
      return now.step(() -> commons.gate().read(CompletableFuture::completedFuture).join());
    } catch (StoreFailure e) {
      throw new CompletionException(e);
    }
  }

  private void stepped(Optional<GuardReport.Store> news, @Nullable Throwable failure) {
    if (failure == null) {
      news.ifPresent(commons.host()::reportGuards);
      goOn();
    } else {
      if (!failing) {
        LOG.warn("Cannot set the guards of {}: {}", store, String.valueOf(failure.getCause()));
      }
      commons.host().loop().schedule(AFTER_FAILURE, this::goOn);
    }
    failing = failure != null;
  }

  private void goOn() {
    busy = false;
    advance();
  }
}
