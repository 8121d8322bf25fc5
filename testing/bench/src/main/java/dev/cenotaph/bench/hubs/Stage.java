package dev.cenotaph.bench.hubs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.HubFiles;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** A fresh cluster with two hubs and one built-in store, and the calls that the bench makes. */
final class Stage {
  static final List<String> MEMBERS = List.of("authority-0", "authority-1", "authority-2");
  static final List<String> HUBS = List.of("hub-0", "hub-1");
  static final String STORE = "ledger-0";
  static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final Set<Integer> ASK_AGAIN = Set.of(429, 503);

  static final class TurnedAwayException extends RuntimeException {
    TurnedAwayException(String message) {
      super(message);
    }
  }

  volatile LocalCluster cluster;
  final ClusterFile file;

  Stage(Path dir) throws IOException {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    Topology topology = new Topology(MEMBERS.size(), List.of(ledger)).withHubs(HUBS.size());
    Layout layout = Layout.create(dir, new Plan(topology, Ports.findFree(topology)));
    cluster = LocalCluster.attached(layout, node -> List.of());
    file = layout.cluster();
  }

  /** Returns once the hubs sweep every service. */
  void join(Services services) throws IOException {
    for (int n = 0; n < services.size(); n++) {
      HubFiles.write(cluster.layout(), Service.name(n), services.address(n));
      operate(
          "/v1/stores/" + Service.name(n) + "/host", Map.of("kind", "service", "level", "fenced"));
    }
    await(() -> HUBS.stream().mapToLong(this::sweptBy).sum() == services.size());
  }

  /** Adds an empty built-in store, and returns once its node serves. */
  void addStore(String name) throws IOException {
    Path dir = cluster.layout().dir();
    ClusterEdits.addStore(cluster.layout(), new StoreSpec(name, StoreKind.KEY_VALUE, 1, null));
    operate("/v1/stores", ClusterEdits.joinOf(dir, name));
    cluster = LocalCluster.attached(Layout.open(dir), node -> List.of());
    cluster.up();
  }

  private long sweptBy(String hub) {
    return parse(call(hub, file.tokens().operator(), "/v1/status", null))
        .path("stores")
        .valueStream()
        .filter(store -> store.path("sweeping").asBoolean())
        .count();
  }

  static void await(BooleanSupplier condition) {
    Stopwatch waited = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      if (waited.elapsed().compareTo(PATIENCE) > 0) {
        throw new IllegalStateException("The cluster made no progress for " + PATIENCE);
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** An operator's call, always to the same member. It is a GET if there is no body. */
  byte[] operate(String path, @Nullable Object body) {
    return call(MEMBERS.get(0), file.tokens().operator(), path, body);
  }

  JsonNode gate(String hub, int service, Object body) {
    String path = "/v1/stores/" + Service.name(service) + "/gate?undated=spared";
    return parse(call(hub, file.tokens().writer(), path, body));
  }

  /** The first service's gate, as a program of that service would have it. */
  HubGate library() {
    List<URI> hubs = HUBS.stream().map(hub -> URI.create(file.map().node(hub).http())).toList();
    return new HubGate(Service.name(0), hubs, file.tokens().writer());
  }

  static JsonNode parse(byte[] answer) {
    return Io.call(() -> Json.MAPPER.readTree(answer));
  }

  /** Throws unless the call succeeds. Nothing is tried twice. */
  private byte[] call(String node, String token, String path, @Nullable Object body) {
    return Io.call(
        () -> {
          URI url = URI.create(file.map().node(node).http() + path);
          var http = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
          http.setReadTimeout(Math.toIntExact(PATIENCE.toMillis()));
          http.setRequestProperty("Authorization", "Bearer " + token);
          if (body != null) {
            http.setDoOutput(true);
            http.setRequestProperty("Content-Type", "application/json");
            try (OutputStream out = http.getOutputStream()) {
              out.write(Json.MAPPER.writeValueAsBytes(body));
            }
          }
          boolean ok = http.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST;
          try (InputStream in = ok ? http.getInputStream() : http.getErrorStream()) {
            byte[] answer = in == null ? new byte[0] : in.readAllBytes();
            if (ASK_AGAIN.contains(http.getResponseCode())) {
              throw new TurnedAwayException(node + path + " answered " + new String(answer, UTF_8));
            }
            if (!ok) {
              throw new IOException(node + path + " answered " + new String(answer, UTF_8));
            }
            return answer;
          }
        });
  }

  /** The unpacked size of a member's backup, which has both groups' snapshots and no log. */
  long stateBytes() throws IOException {
    Path backup = Path.of(parse(operate("/v1/backup", Map.of())).path("path").asText());
    try (ZipFile zip = new ZipFile(backup.toFile())) {
      return zip.stream().mapToLong(ZipEntry::getSize).sum();
    } finally {
      Files.delete(backup);
    }
  }

  Duration cpu(List<String> nodes) {
    return nodes.stream()
        .map(node -> ProcessHandle.of(pid(node)).orElseThrow().info())
        .map(process -> process.totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  long residentMb(String node) {
    return Io.call(() -> Files.readAllLines(Path.of("/proc/" + pid(node), "status"))).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) >> 10)
        .sum();
  }

  private long pid(String node) {
    return cluster
        .node(node)
        .pid()
        .orElseThrow(() -> new IllegalStateException(node + " has stopped"));
  }
}
