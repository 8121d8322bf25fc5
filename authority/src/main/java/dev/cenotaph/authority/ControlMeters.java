package dev.cenotaph.authority;

import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToLongFunction;

/** Gauges of the alerts, holds and pauses that this node has applied. */
final class ControlMeters {
  private final StateSource state;
  private final MeterRegistry meters;

  private ControlMeters(StateSource state, MeterRegistry meters) {
    this.state = state;
    this.meters = meters;
  }

  static void bind(StateSource state, MeterRegistry meters) {
    ControlMeters all = new ControlMeters(state, meters);
    all.gauge(
        "cenotaph.alerts.open",
        "Erasures that keep failing on a node",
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
        "cenotaph.requests.held",
        "Requests that wait for a hold to end",
        view -> view.controls().holds().numbers().waiting().size());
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
