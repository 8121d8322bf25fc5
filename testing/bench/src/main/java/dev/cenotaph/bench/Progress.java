package dev.cenotaph.bench;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Supplier;

/** Tells whoever is waiting what the run is doing. */
final class Progress {
  private static final long GAP_MS = 5000;

  private final PrintWriter to;
  private final long startNanos = System.nanoTime();
  private volatile Supplier<String> status = () -> "";

  Progress(PrintWriter to) {
    this.to = to;
  }

  void say(String line) {
    to.printf(Locale.ROOT, "%7.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    to.flush();
  }

  /** Announces a phase, whose status is then repeated until the next. */
  void phase(String name, Supplier<String> newStatus) {
    say(name);
    status = newStatus;
  }

  void phase(String name) {
    phase(name, () -> "still " + name);
  }

  void keepReporting() throws InterruptedException {
    while (true) {
      Thread.sleep(GAP_MS);
      say("  " + status.get());
    }
  }
}
