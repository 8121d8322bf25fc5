package dev.cenotaph.cli.demo;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import dev.cenotaph.cli.remote.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Tells the demo's steps, and ends it at the first claim that does not hold. */
final class Narrator {
  /** Far more than any step needs, on two busy cores too. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration POLL = Duration.ofMillis(50);

  /** Something that comes true in time. */
  interface Condition {
    boolean holds() throws IOException;
  }

  private final PrintWriter out;
  private final Stopwatch elapsed = Stopwatch.createStarted();
  private int chapters;
  private int checks;

  Narrator(PrintWriter out) {
    this.out = out;
  }

  void chapter(String title) {
    chapters++;
    out.printf(Locale.ROOT, "%n%d. %s%n", chapters, title);
  }

  @FormatMethod
  void say(String format, Object... values) {
    out.println("      " + String.format(Locale.ROOT, format, values));
  }

  @FormatMethod
  void check(boolean holds, String format, Object... values) {
    String claim = String.format(Locale.ROOT, format, values);
    if (!holds) {
      throw new Failure(Failure.Kind.FAILED, "The demo failed, because this is not so: " + claim);
    }
    checks++;
    out.println("   ok " + claim);
  }

  void await(String what, Condition condition) throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    while (!condition.holds()) {
      if (waited.elapsed().compareTo(PATIENCE) > 0) {
        throw gaveUp(what);
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  <T> T await(String what, CompletableFuture<T> future) {
    try {
      Uninterruptibles.getUninterruptibly(future, PATIENCE);
      return future.join();
    } catch (TimeoutException e) {
      throw gaveUp(what);
    } catch (ExecutionException e) {
      throw new Failure(
          Failure.Kind.FAILED, "The demo failed while waiting for " + what + ": " + e.getMessage());
    }
  }

  private static Failure gaveUp(String what) {
    return new Failure(
        Failure.Kind.FAILED,
        "The demo failed after waiting " + PATIENCE.toSeconds() + " s for " + what);
  }

  void finish() {
    out.printf(
        Locale.ROOT,
        "%nAll %d checks passed, in %d s. The cluster is stopped.%n",
        checks,
        elapsed.elapsed().toSeconds());
  }
}
