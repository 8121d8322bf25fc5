package dev.cenotaph.hub;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.config.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hub's own view: whether it serves, and which hub it takes to be each store's sweeper. */
record StatusRoute(Participant node, Tenants tenants) {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record HubView(
      Condition condition,
      long incarnation,
      long fencePosition,
      @Nullable String notServing,
      List<StoreView> stores) {}

  record StoreView(String name, String hub, boolean sweeping, @Nullable String error) {}

  void addTo(Routes routes) {
    routes.get("/v1/status", context -> Bodies.write(context, view()), Role.OPERATOR, Role.AUDITOR);
  }

  private HubView view() {
    Participant.Status status = node.status();
    String why =
        status.condition() == Condition.SERVING
            ? "It cannot reach the authority, or is stopping"
            : "It is " + Ascii.toLowerCase(status.condition().name());
    return new HubView(
        status.condition(),
        status.incarnation(),
        status.fencePosition(),
        tenants.serving() ? null : why,
        tenants.all().stream()
            .map(
                store ->
                    new StoreView(
                        store.listed().getName(),
                        tenants.sweeperOf(store),
                        store.sweeping(),
                        store.trouble().orElse(null)))
            .toList());
  }
}
