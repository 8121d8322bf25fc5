package dev.cenotaph.store.writable;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Fencing;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas offer to a primary that has lost its log. They call the primary, as they always
 * do, so no replica has to serve its unfiltered files to anyone. Thread-safe.
 */
final class Survivors {
  /**
   * Replicas offer ten times a second, so even one that no configuration lists is heard in this
   * time.
   */
  private static final Duration LISTEN = Duration.ofMillis(500);

  /** Longer than a replica's longest pause between calls. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private record Request(String node, CompletableFuture<Donation> donation) {}

  private final Map<String, Holding> offers = new ConcurrentHashMap<>();
  private volatile @Nullable Request request;

  /** Returns whether a repair wants this replica's copy. */
  boolean offered(Holding offer) {
    offers.put(offer.node(), offer);
    Request now = request;
    return now != null && now.node().equals(offer.node());
  }

  /** Returns whether a repair takes the donation. */
  boolean donating(String node, Donation donation) {
    Request now = request;
    return now != null && now.node().equals(node) && now.donation().complete(donation);
  }

  /** Waits a few seconds at most for these nodes, and gives every offer made meanwhile. */
  List<Holding> gather(Collection<String> expected) {
    offers.clear();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    do {
      Uninterruptibles.sleepUninterruptibly(LISTEN);
    } while (!offers.keySet().containsAll(expected) && System.nanoTime() - deadline < 0);
    return offers.values().stream().sorted(Comparator.comparing(Holding::node)).toList();
  }

  /** Blocks until a replica's copy is ready to be swapped in. */
  void fetch(String node, DataFolder data, Fencing own) throws IOException {
    var donation = new CompletableFuture<Donation>();
    request = new Request(node, donation);
    try {
      donation
          .orTimeout(Donation.PATIENCE.toSeconds(), TimeUnit.SECONDS)
          .join()
          .fetchInto(data, own);
    } catch (CompletionException e) {
      throw new IOException("The replica did not begin to send", e);
    } finally {
      request = null;
    }
  }
}
