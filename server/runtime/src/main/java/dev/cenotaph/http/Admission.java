package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Admission control in front of the routes, whose handlers may block. A call gets a thread only
 * when its token is within its share of threads and, if its body is short, all of the body has
 * arrived. It holds no thread while it waits for either.
 */
final class Admission extends Handler.Wrapper {
  /** Threads on which handlers start. */
  static final int HANDLER_THREADS = 160;

  /** Threads that send long answers. A call takes one only when it has the memory that it needs. */
  static final int SENDER_THREADS = 96;

  /** A connection has one call at a time, so the limit on connections bounds those that wait. */
  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private static final Duration TIME_TO_FINISH = Duration.ofMillis(500);
  private static final String NO_TOKEN = "";

  /** The resource pools that the calls of one server share. */
  record Pools(Capacity capacity, ResourcePool handlers, ResourcePool senders) {}

  private final Grants grants;
  private final AcceptedSockets sockets;
  private final Pools pools;
  private final boolean onStore;
  private final Set<Exchange> open = ConcurrentHashMap.newKeySet();
  private volatile boolean stopping;

  Admission(Grants grants, AcceptedSockets sockets, Capacity capacity, boolean onStore) {
    this.onStore = onStore;
    this.grants = grants;
    this.sockets = sockets;
    pools =
        new Pools(
            capacity,
            new ResourcePool("thread", HANDLER_THREADS, ANY_NUMBER),
            new ResourcePool("thread", SENDER_THREADS, ANY_NUMBER));
  }

  Pools pools() {
    return pools;
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) throws EofException {
    ClientConnection connection = sockets.of(request);
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    Grant caller = grants.authenticate(authorization).orElse(null);
    if (caller != null) {
      connection.identify(caller.name());
    }
    Exchange exchange =
        new Exchange(
            request, response, connection, caller == null ? NO_TOKEN : caller.name(), pools);
    open.add(exchange);
    exchange
        .ended()
        .whenComplete(
            (sent, failure) -> {
              open.remove(exchange);
              if (failure == null) {
                done.succeeded();
              } else {
                done.failed(failure);
              }
            });
    if (stopping) {
      exchange.refuse(stopped(isWrite(request) ? 421 : 503, "Nothing was done"));
    } else if (HttpServer.READY_PATH.equals(request.getHttpURI().getPath())) {
      // This handler reads no body, never blocks and gives a short answer, so it needs no
      // admission.
      exchange.run(getHandler());
    } else if (caller == null) {
      var unused =
          grants
              .mayBeNew(authorization)
              .thenAcceptAsync(
                  mayBeNew -> {
                    if (mayBeNew) {
                      exchange.refuse(
                          new Problem(isWrite(request) ? 421 : 503, Grants.MAY_BE_NEW)
                              .with("reason", "cut_off"));
                    } else {
                      exchange.runInTurn(getHandler(), ResourcePool.Size.LARGE);
                    }
                  },
                  exchange.threads());
    } else {
      exchange.readThenRun(getHandler());
    }
    return true;
  }

  /** Turns new calls away, gives those in flight a moment, and answers the rest itself. */
  void drain() {
    stopping = true;
    awaitAll(open.stream().map(Exchange::ended).toList());
    awaitAll(open.stream().map(this::interrupt).toList());
  }

  private CompletableFuture<Void> interrupt(Exchange exchange) {
    int status = isWrite(exchange.request()) ? 504 : 503;
    return exchange.interrupt(stopped(status, "The call may or may not have taken effect"));
  }

  /** A write to a store gets 503 only as an audited refusal, which stored nothing. */
  private boolean isWrite(Request request) {
    String method = request.getMethod();
    return onStore
        && (HttpMethod.PUT.is(method)
            || HttpMethod.DELETE.is(method)
            || request.getHttpURI().getPath().startsWith(HttpServer.WRITES_PATH));
  }

  /** Gives back all that the port still holds, since a stopping Jetty may not report every end. */
  void releaseAll() {
    open.forEach(Exchange::release);
    sockets.releaseAll();
  }

  private static void awaitAll(List<CompletableFuture<Void>> steps) {
    CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .exceptionally(failure -> null)
        .completeOnTimeout(null, TIME_TO_FINISH.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static Problem stopped(int status, String outcome) {
    return new Problem(status, "The node is stopping. " + outcome).with("reason", "stopping");
  }
}
