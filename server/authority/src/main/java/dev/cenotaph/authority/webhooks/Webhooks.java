package dev.cenotaph.authority.webhooks;

import com.google.common.base.Strings;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Node;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.Webhook;
import io.micrometer.core.instrument.Gauge;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a delivery worker for each configured endpoint, and shows the status of each. */
public final class Webhooks implements Consumer<Routes>, AutoCloseable {
  private final List<Webhook> endpoints;
  private final Controls controls;
  private final List<Thread> workers = new ArrayList<>();

  /** The URL has only its scheme, host and port, since a path or query can hold a secret. */
  record EndpointView(
      String name,
      String url,
      long backlog,
      @Nullable String lastError,
      @Nullable String retryAt) {}

  /** {@code acknowledgedAtMs} gives a time for each of some erasures, and may block. */
  public Webhooks(
      Node node, Controls controls, Function<Positions, Map<Long, Long>> acknowledgedAtMs) {
    this.controls = controls;
    endpoints = node.config().webhooks();
    for (Webhook endpoint : endpoints) {
      Gauge.builder(
              "cenotaph.webhook.backlog",
              () -> controls.peek(view -> new Outbox(view, endpoint).backlog()).orElse(0L))
          .description("Messages that an endpoint is owed, at most")
          .tag("endpoint", endpoint.name())
          .register(node.meters());
      workers.add(
          new Thread(
              new DeliveryWorker(endpoint, controls, acknowledgedAtMs, node),
              "webhook-" + endpoint.name()));
    }
    workers.forEach(Thread::start);
  }

  @Override
  public void accept(Routes routes) {
    routes.get(
        "/v1/webhooks",
        context ->
            Bodies.write(context, new Listing<>(Calls.await(controls.read(this::all)), null)),
        Role.OPERATOR,
        Role.AUDITOR);
  }

  @Override
  public void close() {
    workers.forEach(Thread::interrupt);
    workers.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private List<EndpointView> all(View view) {
    return endpoints.stream().map(endpoint -> describe(view, endpoint)).toList();
  }

  private static EndpointView describe(View view, Webhook endpoint) {
    Deliveries done = view.controls().deliveries(endpoint.name());
    URI url = URI.create(endpoint.url());
    return new EndpointView(
        endpoint.name(),
        url.getScheme() + "://" + url.getRawAuthority(),
        new Outbox(view, endpoint).backlog(),
        Strings.emptyToNull(done.getLastError()),
        Calls.time(done.getRetryAtMs()));
  }
}
