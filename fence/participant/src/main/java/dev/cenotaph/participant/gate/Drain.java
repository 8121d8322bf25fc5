package dev.cenotaph.participant.gate;

import dev.cenotaph.core.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Remembers what the gate has admitted, so that a sweep can wait for it. Gate loop only. */
public final class Drain {
  private static final int FIRST_TIDY = 64;

  private record Admitted(long fencePosition, CompletableFuture<?> settled) {}

  private final Loop loop;
  private final List<Admitted> admitted = new ArrayList<>();
  private int tidyAt = FIRST_TIDY;
  private long leastPosition = Long.MAX_VALUE;
  private @Nullable LongFunction<CompletableFuture<?>> installed;

  public Drain(Loop loop) {
    this.loop = loop;
  }

  /**
   * Makes sweeps also wait until a mirrored engine has installed their fences, because such an
   * engine judges writes itself and admits them until then.
   */
  public void include(LongFunction<CompletableFuture<?>> installed) {
    this.installed = installed;
  }

  void track(long fencePosition, CompletableFuture<?> settled) {
    leastPosition = Math.min(leastPosition, fencePosition);
    admitted.add(new Admitted(fencePosition, settled));
    if (admitted.size() >= tidyAt) {
      admitted.removeIf(work -> work.settled.isDone());
      tidyAt = FIRST_TIDY + 2 * admitted.size();
    }
  }

  /** The shortest that the fence log was when any work was admitted. */
  public long leastPosition() {
    return leastPosition;
  }

  /** Runs {@code then} once all work admitted without the fence at {@code position} has settled. */
  public void after(long position, Runnable then) {
    loop.checkOnLoop();
    if (installed != null) {
      track(position - 1, installed.apply(position));
    }
    CompletableFuture<?>[] open =
        admitted.stream()
            .filter(work -> work.fencePosition < position && !work.settled.isDone())
            .map(Admitted::settled)
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(open).whenComplete((ignored, error) -> loop.execute(then));
  }
}
