package dev.cenotaph.authority.health;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows the nodes, the whole cluster's health, and the alerts. */
public record HealthRoutes(Controls controls, HealthMonitor monitor) implements Consumer<Routes> {
  /**
   * @param leavingWitnesses the nodes that have left service, and are still counted as witnesses
   */
  record Nodes(List<?> items, @Nullable String next, List<String> leavingWitnesses) {}

  @Override
  public void accept(Routes routes) {
    routes.get("/v1/nodes", this::nodes, Role.OPERATOR, Role.AUDITOR);
    routes.get("/v1/health", this::health, Role.OPERATOR, Role.AUDITOR);
    routes.get("/v1/alerts", this::alerts, Role.OPERATOR, Role.AUDITOR);
  }

  private void nodes(Context context) {
    Calls.allowParameters(context, "cursor");
    List<?> nodes = monitor.nodes();
    List<String> leaving =
        controls.peek(view -> Rolls.of(view, Set.of()).departed()).orElse(Set.of()).stream()
            .filter(name -> NodeSpec.identityOf(name).equals(name))
            .sorted()
            .toList();
    Bodies.write(context, new Nodes(nodes, null, leaving));
  }

  private void health(Context context) {
    Calls.allowParameters(context);
    Bodies.write(context, now());
  }

  private void alerts(Context context) {
    Calls.allowParameters(context);
    List<AlertView> recorded = Calls.await(controls.read(AlertView::open));
    Bodies.write(
        context,
        new Listing<>(
            Stream.concat(now().troubles().stream().map(AlertView::of), recorded.stream()).toList(),
            null));
  }

  private Health now() {
    return monitor
        .health()
        .orElseThrow(() -> new Problem(503, "This authority node is loading a snapshot"));
  }
}
