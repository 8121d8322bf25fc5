package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ThreadMeterTest {
  @Test
  @Timeout(120)
  void listsABusyThreadUnderItsRoleWithoutItsNumber() throws InterruptedException {
    ThreadMeter meter = new ThreadMeter(Map.of(ProcessHandle.current().pid(), "test"));
    Thread busy =
        new Thread(
            () -> {
              while (!Thread.interrupted()) {
                Thread.onSpinWait();
              }
            },
            "busy-12");
    busy.start();
    try {
      Map<String, Number> figures;
      while ((figures = meter.sinceStart().get("test/busy")) == null) {
        Thread.sleep(50);
      }
      assertThat(figures).containsOnlyKeys("cores", "turns_per_s", "wait_us");
      assertThat(figures.get("cores").doubleValue()).isPositive();
    } finally {
      busy.interrupt();
    }
  }
}
