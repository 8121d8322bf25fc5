package dev.cenotaph.authority;

import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.v1.Alert;
import dev.cenotaph.protocol.StoreFaults;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;

/** One series for each fault that stands, so that an alarm can name it. */
final class FaultMeters {
  private final MultiGauge gauge;
  private List<Alert> shown = List.of();

  private FaultMeters(MeterRegistry meters) {
    gauge =
        MultiGauge.builder("cenotaph.store.fault")
            .description("1 while a store has this fault, and so confirms no erasure")
            .register(meters);
  }

  static void bind(StateSource state, MeterRegistry meters) {
    FaultMeters faults = new FaultMeters(meters);
    Runnable look =
        () -> state.read(view -> view.controls().saved().getAlertsList()).ifPresent(faults::show);
    Gauge.builder("cenotaph.faults.open", faults::count)
        .description("Faults that stand, in all stores")
        .register(meters);
    state.watch(look);
    look.run();
  }

  private synchronized long count() {
    return shown.stream().filter(Alert::hasFault).count();
  }

  private synchronized void show(List<Alert> alerts) {
    if (!alerts.equals(shown)) {
      shown = alerts;
      gauge.register(alerts.stream().filter(Alert::hasFault).map(FaultMeters::row).toList());
    }
  }

  private static MultiGauge.Row<Number> row(Alert alert) {
    return MultiGauge.Row.of(
        Tags.of(
            "store",
            alert.getStore(),
            "kind",
            StoreFaults.kind(alert.getFault()),
            "name",
            alert.getFault().getName()),
        1);
  }
}
