package dev.cenotaph.bench.load;

import dev.cenotaph.bench.workload.Pace;
import dev.cenotaph.bench.workload.Workload.WriteBurst;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends requests when they are due, from warm-up to the end, however slowly answers come. */
final class OpenLoop {
  /** Waking for each request would cost more than sending it. Latency includes this delay. */
  private static final long SHORTEST_SLEEP_US = 500;

  /** A generator that is this far behind at the end stops, and the rate reported shows it. */
  private static final long LONGEST_OVERRUN_US = 5_000_000;

  /** The client hands a request to gRPC on the caller's thread, and that is most of its cost. */
  private static final double REQUESTS_PER_THREAD_S = 80_000;

  private OpenLoop() {}

  /** One thread's way to send a request. It must not block. */
  interface Sender {
    void send(long dueUs);
  }

  interface Senders {
    Sender forThread(int thread, int threads);
  }

  static CompletableFuture<Void> start(
      Run run, double perS, List<WriteBurst> bursts, Senders senders) {
    Pace pace = new Pace(perS, bursts, -run.workload.warmupS(), run.workload.durationS());
    int mostThreads = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    int threads = (int) Math.min(mostThreads, Math.ceil(pace.peakPerS() / REQUESTS_PER_THREAD_S));
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int thread = 0; thread < threads; thread++) {
      int first = thread;
      Sender sender = senders.forThread(thread, threads);
      loops.add(run.tasks.start(() -> loop(run, pace, first, threads, sender)));
    }
    return CompletableFuture.allOf(loops.toArray(CompletableFuture<?>[]::new));
  }

  private static void loop(Run run, Pace pace, int first, int step, Sender sender)
      throws InterruptedException {
    long stopUs = run.clock.atUs(run.workload.durationS()) + LONGEST_OVERRUN_US;
    for (long request = first; request < pace.requests(); request += step) {
      long dueUs = run.clock.atUs(pace.dueS(request));
      long nowUs = run.clock.nowUs();
      if (nowUs > stopUs || Thread.currentThread().isInterrupted()) {
        return;
      }
      if (dueUs > nowUs) {
        run.clock.sleepUntil(Math.max(dueUs, nowUs + SHORTEST_SLEEP_US));
      }
      sender.send(dueUs);
    }
  }
}
