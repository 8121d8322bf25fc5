package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Addressee;
import dev.cenotaph.protocol.rpc.ListenFailure;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.util.JavalinException;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** A node's HTTP server: its own routes, {@code /readyz} and {@code /metrics}. */
public final class HttpServer implements AutoCloseable {
  static final String READY_PATH = "/readyz";

  /** Where a store takes a batch of writes. */
  public static final String WRITES_PATH = "/v1/writes";

  private static final String MIXED = ": mixed releases: ";
  private static final int MIN_THREADS = 2;

  /** The threads beyond those that may block serve Jetty, {@code /readyz} and short answers. */
  private static final int MAX_THREADS = Admission.HANDLER_THREADS + Admission.SENDER_THREADS + 32;

  private static final int IDLE_THREAD_MS = 10_000;

  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final Javalin javalin;
  private final Admission admission;

  private HttpServer(Javalin javalin, Admission admission) {
    this.admission = admission;
    this.javalin = javalin;
  }

  /**
   * Starts listening.
   *
   * @param serving whether the node serves just now; asked on any thread, and must not block
   */
  public static HttpServer start(Node node, BooleanSupplier serving, Consumer<Routes> api)
      throws IOException {
    return start(node, serving, api, Capacity.ofProcess());
  }

  public static HttpServer start(
      Node node, BooleanSupplier serving, Consumer<Routes> api, Capacity capacity)
      throws IOException {
    AcceptedSockets sockets = new AcceptedSockets(capacity.connections());
    Admission admission =
        new Admission(node.grants(), sockets, capacity, node.config().self().store() != null);
    CapacityMeters.bind(admission.pools(), node.meters());
    Javalin javalin =
        Javalin.create(
            config -> {
              tune(config, node, sockets);
              config.jetty.modifyServer(server -> server.insertHandler(admission));
              Routes routes =
                  new Routes(config.routes, node.grants(), new Addressee(node.config().self()));
              Problems.install(config, routes);
              routes.open(READY_PATH, context -> readiness(context, node, serving));
              routes.get(
                  "/metrics",
                  context -> context.contentType(PROMETHEUS_TEXT).result(node.meters().scrape()),
                  Role.OPERATOR,
                  Role.AUDITOR);
              ApiDescription.addTo(routes);
              api.accept(routes);
            });
    try {
      return new HttpServer(javalin.start(), admission);
    } catch (JavalinException e) {
      throw ListenFailure.of(node.config().bind(), Connectors.port(node.config()), e);
    }
  }

  private static void tune(JavalinConfig config, Node node, AcceptedSockets sockets) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.http.prefer405over404 = true;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, MIN_THREADS, IDLE_THREAD_MS);
    threads.setName("http");
    threads.setReservedThreads(1);
    config.jetty.threadPool = threads;
    config.jetty.addConnector(
        (server, http) -> Connectors.create(node.config(), server, http, sockets));
    config.jetty.modifyServletContextHandler(
        context -> context.getServletHandler().setDecodeAmbiguousURIs(true));
  }

  private static void readiness(Context context, Node node, BooleanSupplier serving) {
    String name = node.config().name();
    if (!serving.getAsBoolean()) {
      // A host's own "up" has no token with which to ask for the status.
      boolean diverged =
          node.meters().find("cenotaph.node.diverged").gauges().stream()
              .anyMatch(gauge -> gauge.value() > 0);
      String why =
          diverged ? ": diverged" : node.level().mismatch().map(text -> MIXED + text).orElse("");
      throw new Problem(503, name + " is not serving" + why);
    }
    // The cluster's id lets a caller tell this node from another cluster's on the same port.
    Bodies.write(context, Map.of("node", name, "cluster_id", node.config().cluster().id()));
  }

  /** The port in use, which the system chose if the node's URL names port 0. */
  public int port() {
    return javalin.port();
  }

  @Override
  public void close() {
    admission.drain();
    javalin.stop();
    admission.releaseAll();
  }
}
