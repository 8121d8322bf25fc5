package dev.cenotaph.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.config.Trust;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.HubDone;
import dev.cenotaph.protocol.v1.HubGrpc;
import dev.cenotaph.protocol.v1.HubReach;
import io.grpc.ManagedChannel;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides which hub sweeps each store: the first that is up and reaches it, in an order that
 * depends only on the store's name and the operator's choice. Two hubs that cannot see each other
 * may both sweep one store. They then take it from each other, which costs time and never a right
 * answer. Thread-safe.
 */
final class Peers implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Counted, and not timed, so that a hub which was paused does not take the others for dead. */
  private static final int MISSES = 4;

  private final String self;
  private final List<String> hubs;
  private final Map<String, Integer> misses = new ConcurrentHashMap<>();
  private final ThreadLoop loop = new ThreadLoop("peers");
  private final HttpClient http;
  private final Reachability reach;
  private final List<ManagedChannel> channels = new ArrayList<>();

  Peers(NodeConfig config) {
    self = config.name();
    reach = new Reachability(self);
    hubs = config.cluster().hubs().stream().map(NodeSpec::name).toList();
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(TIMEOUT);
    Tls tls = config.tls();
    http = (tls == null ? client : client.sslContext(Trust.live(tls))).build();
    for (NodeSpec hub : config.cluster().hubs()) {
      if (!hub.name().equals(self)) {
        ManagedChannel channel = Channels.peer(config, hub.rpc());
        channels.add(channel);
        watch(hub);
        askReach(hub.name(), channel);
      }
    }
  }

  Reachability reach() {
    return reach;
  }

  /** {@code chosen} is the operator's choice, or empty. */
  String sweeperOf(String store, String chosen) {
    return hubs.stream()
        .filter(hub -> misses.getOrDefault(hub, 0) < MISSES && !reach.failsAlone(hub, store))
        .max(
            comparing((String hub) -> hub.equals(chosen))
                .thenComparingLong(hub -> weight(store, hub)))
        .orElse(self);
  }

  /** Rendezvous hashing, so a dead hub's stores spread over the rest and no other store moves. */
  private static long weight(String store, String hub) {
    return Hashing.farmHashFingerprint64().hashString(store + "/" + hub, UTF_8).asLong();
  }

  private void askReach(String hub, ManagedChannel channel) {
    channel.resetConnectBackoff();
    var unused =
        UnaryCalls.call(
                channel,
                HubGrpc.getShowReachMethod(),
                HubDone.getDefaultInstance(),
                TIMEOUT.multipliedBy(MISSES))
            .whenComplete(
                (answer, failure) -> {
                  reach.heard(hub, failure == null ? answer : HubReach.getDefaultInstance());
                  loop.schedule(TIMEOUT, () -> askReach(hub, channel));
                });
  }

  private void watch(NodeSpec hub) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(hub.http() + "/readyz")).timeout(TIMEOUT).build();
    var unused =
        http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
            .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete(
                (answer, failure) -> {
                  boolean up = failure == null && answer.statusCode() == 200;
                  misses.compute(
                      hub.name(),
                      (name, before) ->
                          up ? 0 : Math.min(MISSES, requireNonNullElse(before, 0) + 1));
                  loop.schedule(POLL, () -> watch(hub));
                });
  }

  @Override
  public void close() {
    loop.close();
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
