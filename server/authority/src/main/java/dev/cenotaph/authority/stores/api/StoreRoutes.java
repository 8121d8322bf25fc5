package dev.cenotaph.authority.stores.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.api.Fields;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Newcomer;
import dev.cenotaph.authority.state.v1.SweepControl;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreJoin;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pauses, limits and hurries a store's sweeps, sets its lease, and registers and retires stores.
 */
public final class StoreRoutes {
  private static final long MAX_ROWS_PER_S = 1_000_000_000;
  private static final Duration FOR_THE_GATE = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final Authority authority;
  private final RegisteredStores stores;
  private final AuditLog audit;

  record Limit(@JsonProperty(required = true) @Nullable Long rowsPerS) {}

  record LeaseChoice(@JsonProperty(required = true) @Nullable Integer seconds) {}

  record Retirement(@Nullable String reason) {}

  public StoreRoutes(
      NodeConfig config, Authority authority, RegisteredStores stores, AuditLog audit) {
    this.config = config;
    this.authority = authority;
    this.stores = stores;
    this.audit = audit;
  }

  public void addTo(Routes routes) {
    String store = "/v1/stores/{store}";
    routes.post(store + "/pause", call -> steer(call, sweeps().setPaused(true)), Role.OPERATOR);
    routes.post(store + "/resume", call -> steer(call, sweeps().setPaused(false)), Role.OPERATOR);
    routes.post(store + "/retry", call -> steer(call, sweeps().setRetry(true)), Role.OPERATOR);
    routes.post(store + "/limit", this::limit, Role.OPERATOR);
    routes.post(store + "/lease", this::lease, Role.OPERATOR);
    routes.post(store + "/retire", this::retire, Role.OPERATOR);
    routes.post("/v1/stores", this::register, Role.OPERATOR);
    new WriteOffRoute(authority.controls()).addTo(routes);
  }

  private void limit(Context context) throws IOException {
    Long rate = Bodies.read(context, Limit.class).rowsPerS();
    checkArgument(
        rate == null || (rate >= 1 && rate <= MAX_ROWS_PER_S),
        "\"rows_per_s\" is 1 to %s, or null for no limit; pause the store to stop its sweeps",
        MAX_ROWS_PER_S);
    steer(context, sweeps().setRowsPerS(rate == null ? 0 : rate));
  }

  private void lease(Context context) throws IOException {
    String store = named(context);
    Integer seconds = Bodies.read(context, LeaseChoice.class).seconds();
    Optional<StoreSpec> builtIn =
        stores.spec(store).filter(spec -> spec.kind() != StoreKind.EXTERNAL);
    checkArgument(
        builtIn.isPresent(), "Only a built-in store's lease can be set, and %s is not one", store);
    if (seconds != null) {
      builtIn.get().with(new Lease(seconds)).checkLease();
    }
    Calls.await(
        authority.controls().lease(store, requireNonNullElse(seconds, 0), Calls.caller(context)));
    Bodies.write(context, stores.find(store));
  }

  private void steer(Context context, SweepControl.Builder sweeps) {
    String store = named(context);
    Control.Builder control = Control.newBuilder().setSweeps(sweeps.setStore(store));
    Calls.await(authority.controls().change(control, Calls.caller(context)));
    Bodies.write(context, stores.find(store));
  }

  private void retire(Context context) throws IOException {
    String store = named(context);
    String reason = Fields.reason(Bodies.read(context, Retirement.class).reason());
    List<String> inService = stores.names();
    if (inService.contains(store)) {
      List<String> replicas =
          inService.stream()
              .filter(
                  other -> stores.spec(other).map(StoreSpec::primary).equals(Optional.of(store)))
              .toList();
      Requester caller = Calls.caller(context);
      Calls.await(
          audit.record(
              Action.of("retirement_requested", caller.name())
                  .store(store)
                  .with("reason", reason)));
      endLocalFence(store, caller);
      Calls.await(authority.retire(store, replicas, caller));
    }
    Bodies.write(context, stores.find(store));
  }

  /** If the hubs cannot reach the service, its processes stop once they hear that it is retired. */
  private void endLocalFence(String store, Requester caller) {
    Stopwatch waited = Stopwatch.createStarted();
    if (!asksTheGate(store)) {
      HostingOrder.Builder gate = HostingOrder.newBuilder().setStore(store).setLocalFence(false);
      Calls.await(authority.controls().change(Control.newBuilder().setHosting(gate), caller));
    }
    while (!asksTheGate(store) && waited.elapsed().compareTo(FOR_THE_GATE) < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private boolean asksTheGate(String store) {
    return requireNonNullElse(stores.find(store).fence(), "gate").equals("gate");
  }

  private void register(Context context) throws IOException {
    StoreJoin join = Bodies.read(context, StoreJoin.class);
    StoreSpec spec = join.spec();
    checkReachable(config, join.nodes());
    if (spec.primary() != null) {
      checkArgument(
          stores.names().contains(spec.primary())
              && stores
                  .spec(spec.primary())
                  .filter(p -> p.primary() == null)
                  .filter(p -> p.kind() == spec.kind() && p.shards() == spec.shards())
                  .isPresent(),
          "A replica needs a primary in service, of the same kind and number of shards");
      checkArgument(
          spec.nodes() == 0
              || Calls.await(authority.controls().read(view -> view.controls().level()))
                  >= Levels.OF_0_6,
          "A replica needs one node for each shard until \"cenotaph upgrade\" has run");
    }
    ClusterMap map =
        new ClusterMap(
            config.cluster().id(),
            List.of(spec),
            Stream.concat(config.cluster().authority().stream(), join.nodes().stream()).toList());
    Newcomer newcomer =
        Newcomer.newBuilder()
            .setMapJson(Json.MAPPER.writeValueAsString(map))
            .addAllNodeTokens(join.tokens())
            .build();
    Calls.await(authority.controls().register(spec, newcomer, Calls.caller(context)));
    Bodies.write(context.status(201), stores.find(spec.name()));
  }

  /** This node will send its token to these, and only TLS proves who is listening. */
  public static void checkReachable(NodeConfig config, List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      checkArgument(
          config.tls() != null
              || NodeConfig.isLoopback(HostAndPort.fromString(node.rpc()).getHost()),
          "Without TLS every node is on loopback, and %s is not",
          node.rpc());
    }
  }

  private String named(Context context) {
    return stores.find(context.pathParam("store")).name();
  }

  private static SweepControl.Builder sweeps() {
    return SweepControl.newBuilder();
  }
}
