package dev.cenotaph.authority;

import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToLongFunction;

/** Gauges of the fences, lapses, alerts, holds and pauses that this node has applied. */
final class StateMeters {
  private final StateSource state;
  private final MeterRegistry meters;

  private StateMeters(StateSource state, MeterRegistry meters) {
    this.state = state;
    this.meters = meters;
  }

  static void bind(StateSource state, MeterRegistry meters) {
    StateMeters all = new StateMeters(state, meters);
    FaultMeters.bind(state, meters);
    all.gauge(
        "cenotaph.erasures.retained",
        "Erasures of which a store keeps rows that are not yet due",
        view -> view.catalog().retainedCount());
    all.gauge(
        "cenotaph.fence.position",
        "Entries of the fence log that this node has applied",
        View::position);
    all.gauge(
        "cenotaph.lapses.recorded",
        "Times that rows were found after a store had confirmed an erasure",
        View::lapseCount);
    all.gauge(
        "cenotaph.alerts.open",
        "Erasures that keep failing on a node, and faults of stores",
        view -> view.controls().saved().getAlertsCount());
    all.gauge(
        "cenotaph.holds.active",
        "Legal holds in force",
        view -> view.controls().holds().numbers().active().size());
    all.gauge(
        "cenotaph.holds.unconfirmed",
        "1 from a recovery until an operator confirms the holds; nobody is erased meanwhile",
        view -> view.controls().holds().unconfirmed() ? 1 : 0);
    all.gauge(
        "cenotaph.stores.closed",
        "1 while no store may serve, because a recovery may lack erasures",
        view -> view.controls().holds().storesClosed().isPresent() ? 1 : 0);
    all.gauge(
        "cenotaph.authority.rolled.back",
        "1 once a store node has shown that the authority's disks are old, until a recovery",
        view -> view.controls().holds().rollback().isPresent() ? 1 : 0);
    all.gauge(
        "cenotaph.requests.held",
        "Requests that wait for a hold to end",
        view -> ErasureState.held(view.controls()).size());
    all.gauge(
        "cenotaph.requests.waiting",
        "Requests that wait for a grace period or an approval",
        view -> ErasureState.waiting(view.controls()).size());
    all.gauge(
        "cenotaph.batches.unapproved",
        "Batches of requests that wait for an approval",
        view -> view.controls().brakes().unapproved().size());
    all.gauge(
        "cenotaph.stores.paused",
        "Stores in service whose sweeps are paused",
        view ->
            view.stores().stream()
                .filter(store -> store.retired() == null)
                .filter(store -> view.directives(store.nodes().get(0).name()).getPaused())
                .count());
  }

  private void gauge(String name, String description, ToLongFunction<View> value) {
    Gauge.builder(name, () -> state.read(value::applyAsLong).orElse(0L))
        .description(description)
        .register(meters);
  }
}
