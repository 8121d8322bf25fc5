package dev.cenotaph.bench.interfaces;

import dev.cenotaph.bench.measure.Latencies;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Times the cases whose names match {@code only}, and prints a line for each. */
record Timing(Pattern only, int manyCallers) {
  private static final int WARMUP_S = 3;
  private static final int MANY_CALLERS_S = 2;
  private static final int ONE_CALLER_S = 1;
  private static final int DEPTH = 128;

  /** Throws if the answer is wrong. */
  interface Check<T> {
    void accept(T answer) throws Exception;
  }

  /** Makes one call, and throws if its answer is wrong. */
  interface Call {
    void run() throws Exception;
  }

  /** For a short call: many callers' rate in a closed loop, then one caller's latency. */
  void loop(String name, Call call) throws Exception {
    if (only.matcher(name).find()) {
      callsPerSecond(call, manyCallers, WARMUP_S, new Latencies());
      double rate = callsPerSecond(call, manyCallers, MANY_CALLERS_S, new Latencies());
      Latencies alone = new Latencies();
      callsPerSecond(call, 1, ONE_CALLER_S, alone);
      System.out.printf(
          "%-36s p50_ms=%.2f p99_ms=%.2f rate=%.0f%n",
          name, alone.percentileMs(50), alone.percentileMs(99), rate);
    }
  }

  /** For a call that does not block: the rate with thousands under way. */
  void pipelined(String name, Supplier<CompletableFuture<?>> call) throws Exception {
    if (only.matcher(name).find()) {
      Call many =
          () ->
              CompletableFuture.allOf(
                      Stream.generate(call).limit(DEPTH).toArray(CompletableFuture<?>[]::new))
                  .join();
      callsPerSecond(many, manyCallers, 2 * WARMUP_S, new Latencies());
      Latencies waits = new Latencies();
      double rate = DEPTH * callsPerSecond(many, manyCallers, 2 * MANY_CALLERS_S, waits);
      System.out.printf(
          "%-36s p50_ms=%.2f p99_ms=%.2f rate=%.0f%n",
          name, waits.percentileMs(50), waits.percentileMs(99), rate);
    }
  }

  /** For a long call: each run's time, which leaves out the check. */
  <T> void repeat(String name, int runs, Callable<T> call, Check<T> check) throws Exception {
    if (only.matcher(name).find()) {
      long[] ms = new long[runs];
      for (int run = 0; run < runs; run++) {
        long startNanos = System.nanoTime();
        T answer = call.call();
        ms[run] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        check.accept(answer);
      }
      System.out.printf("%-36s ms=%s%n", name, Arrays.toString(ms));
    }
  }

  /** For a step that later ones depend on, so it is never left out. */
  static void once(String name, Call call) throws Exception {
    long startNanos = System.nanoTime();
    call.run();
    System.out.printf("%-36s ms=%.0f%n", name, (System.nanoTime() - startNanos) / 1e6);
  }

  private static double callsPerSecond(Call call, int callers, int seconds, Latencies latencies)
      throws Exception {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
    LongAdder calls = new LongAdder();
    Callable<Void> caller =
        () -> {
          for (long now = System.nanoTime(); now < endNanos; now = System.nanoTime()) {
            call.run();
            latencies.add((System.nanoTime() - now) / 1000);
            calls.increment();
          }
          return null;
        };
    ExecutorService threads = Executors.newFixedThreadPool(callers);
    try {
      for (Future<Void> ended : threads.invokeAll(Collections.nCopies(callers, caller))) {
        ended.get();
      }
    } finally {
      threads.shutdown();
    }
    return calls.sum() * 1e9 / (System.nanoTime() - startNanos);
  }
}
