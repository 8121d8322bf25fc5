package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.Capacity;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** Shows what callers hold of a node, and how often it has had to make room. */
final class CapacityMeters {
  private CapacityMeters() {}

  static void bind(Admission.Pools pools, MeterRegistry meters) {
    Capacity capacity = pools.capacity();
    Gauge.builder("cenotaph.connections", capacity.connections()::size).register(meters);
    Gauge.builder(
            "cenotaph.calls.held.bytes", () -> capacity.memory().held() + capacity.buffers().held())
        .register(meters);
    Gauge.builder(
            "cenotaph.calls.waiting",
            () ->
                capacity.memory().waiting()
                    + pools.handlers().waiting()
                    + pools.senders().waiting())
        .register(meters);
    FunctionCounter.builder("cenotaph.connections.cut", pools, CapacityMeters::cuts)
        .register(meters);
  }

  private static long cuts(Admission.Pools pools) {
    Capacity capacity = pools.capacity();
    return capacity.connections().evictions()
        + capacity.memory().cuts()
        + capacity.buffers().cuts()
        + pools.handlers().cuts()
        + pools.senders().cuts();
  }
}
