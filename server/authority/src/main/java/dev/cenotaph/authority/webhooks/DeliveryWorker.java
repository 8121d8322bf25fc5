package dev.cenotaph.authority.webhooks;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.webhooks.Sender.Result;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.config.Webhook;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one endpoint's messages while this node leads, on a thread of its own. A message that
 * fails backs off by itself, so it holds up no other, and is never given up.
 */
final class DeliveryWorker implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryWorker.class);
  private static final Duration IDLE = Duration.ofMillis(200);
  private static final int IN_FLIGHT = 16;
  private static final long FIRST_BACKOFF_MS = 1000;
  private static final int MAX_DOUBLINGS = 9;

  /** After this many failures in a row the endpoint counts as down, and is only probed. */
  private static final int FAILURES_WHEN_DOWN = 64;

  private static final int MAX_PROBE_DOUBLINGS = 3;

  /** No further message is tried while this many are failing. */
  private static final int MAX_FAILING = 10_000;

  private record Failing(int failures, long dueAtMs) {}

  private final Webhook endpoint;
  private final Controls controls;
  private final Sender sender;
  private final Counter failures;
  private final Map<Message.Key, Failing> failing = new HashMap<>();
  private final Reversals reversals = new Reversals();
  private final Stopwatch uptime = Stopwatch.createStarted();
  private long startedAtMs;
  private String lastError = "";
  private long failuresInARow;
  private long restsUntilMs;
  private boolean gone;
  private long turn;

  DeliveryWorker(Webhook endpoint, Controls controls, Node node) {
    this.endpoint = endpoint;
    this.controls = controls;
    sender = new Sender(endpoint, node.config().cluster().id());
    failures = node.meters().counter("cenotaph.webhook.failures", "endpoint", endpoint.name());
  }

  @Override
  public void run() {
    try {
      while (!gone) {
        if (!controls.leads()) {
          failing.clear();
        }
        if (!controls.leads() || uptimeMs() < restsUntilMs || !round()) {
          Thread.sleep(IDLE.toMillis());
        }
      }
    } catch (InterruptedException stopped) {
      LOG.debug("Webhook {} has stopped", endpoint.name());
    }
  }

  /** Returns whether it made progress, in which case there may be more to do at once. */
  private boolean round() throws InterruptedException {
    long now = uptimeMs();
    Set<Message.Key> resting =
        Set.copyOf(Maps.filterValues(failing, one -> one.dueAtMs > now).keySet());
    long from = turn;
    try {
      Outbox.Round round =
          controls.read(view -> new Outbox(view, endpoint).next(resting, from, reversals)).get();
      turn = round.turn();
      if (failing.size() >= MAX_FAILING) {
        // Those that are due but not on offer must not keep out those that are.
        Set<Message.Key> offered = Set.copyOf(Lists.transform(round.messages(), Message::key));
        failing.keySet().removeIf(key -> !resting.contains(key) && !offered.contains(key));
      }
      Deliveries.Builder after = round.passed().toBuilder();
      boolean delivered = deliver(round.messages(), after);
      Deliveries next = withStatus(after);
      Deliveries saved =
          controls
              .peek(view -> view.controls().deliveries(endpoint.name()))
              .orElse(Deliveries.getDefaultInstance());
      if (!next.equals(saved)) {
        controls.delivered(Feed.beyond(saved, next)).get();
      }
      return delivered;
    } catch (ExecutionException e) {
      LOG.warn("Webhook {} waits for the authority: {}", endpoint.name(), e.getMessage());
      restsUntilMs = now + FIRST_BACKOFF_MS;
      return false;
    }
  }

  private boolean deliver(List<Message> messages, Deliveries.Builder done)
      throws InterruptedException, ExecutionException {
    boolean any = false;
    // A message that has not failed yet makes the best probe, since the endpoint may only dislike
    // the others.
    Iterator<Message> due =
        Iterators.filter(
            messages.stream()
                .sorted(Comparator.comparing(message -> failing.containsKey(message.key())))
                .iterator(),
            message -> failing.size() < MAX_FAILING || failing.containsKey(message.key()));
    while (due.hasNext() && !gone && uptimeMs() >= restsUntilMs && controls.leads()) {
      List<Message> window = ImmutableList.copyOf(Iterators.limit(due, down() ? 1 : IN_FLIGHT));
      List<CompletableFuture<Result>> results = window.stream().map(sender::send).toList();
      for (int i = 0; i < window.size(); i++) {
        Message.Key key = window.get(i).key();
        Result result = results.get(i).get();
        if (result.error() == null) {
          any = true;
          failuresInARow = 0;
          failing.remove(key);
          key.feed().add(done, Positions.of(key.number()));
        } else {
          failed(key, result);
        }
      }
      if (down()) {
        long probes = (failuresInARow - FAILURES_WHEN_DOWN) / IN_FLIGHT;
        rest(FIRST_BACKOFF_MS << Math.min(probes, MAX_PROBE_DOUBLINGS));
      }
    }
    return any;
  }

  private boolean down() {
    return failuresInARow >= FAILURES_WHEN_DOWN;
  }

  private void rest(long forMs) {
    restsUntilMs = Math.max(restsUntilMs, uptimeMs() + forMs);
  }

  private void failed(Message.Key key, Result result) {
    long now = uptimeMs();
    int earlier = failing.getOrDefault(key, new Failing(0, 0)).failures;
    long backoffMs = FIRST_BACKOFF_MS << Math.min(earlier, MAX_DOUBLINGS);
    long jitterMs = ThreadLocalRandom.current().nextLong(backoffMs / 4);
    if (failing.isEmpty()) {
      LOG.warn("Webhook {} is failing: {}", endpoint.name(), result.error());
    }
    failing.put(key, new Failing(earlier + 1, now + backoffMs + jitterMs));
    failures.increment();
    failuresInARow++;
    rest(result.rest().toMillis());
    gone |= result.gone();
    lastError = Strings.nullToEmpty(result.error());
  }

  private Deliveries withStatus(Deliveries.Builder done) {
    // Another leader may have delivered some of them meanwhile.
    failing.keySet().removeIf(key -> key.feed().done(done.build()).contains(key.number()));
    if (gone) {
      return done.setLastError("Status 410: stopped until a restart or a new leader")
          .clearRetryAtMs()
          .build();
    }
    if (failing.isEmpty()) {
      return done.clearLastError().clearRetryAtMs().build();
    }
    long dueAtMs = failing.values().stream().mapToLong(Failing::dueAtMs).min().orElseThrow();
    return done.setLastError(lastError)
        .setRetryAtMs(timeOfDay(Math.max(dueAtMs, restsUntilMs)))
        .build();
  }

  /** Waits go by this, since the time of day can be set back. */
  private long uptimeMs() {
    return uptime.elapsed().toMillis();
  }

  /** It is the same each time unless the clock is set, so that an idle round commits nothing. */
  private long timeOfDay(long atUptimeMs) {
    long offsetMs = System.currentTimeMillis() - uptimeMs();
    if (Math.abs(offsetMs - startedAtMs) > FIRST_BACKOFF_MS) {
      startedAtMs = offsetMs;
    }
    return startedAtMs + atUptimeMs;
  }
}
