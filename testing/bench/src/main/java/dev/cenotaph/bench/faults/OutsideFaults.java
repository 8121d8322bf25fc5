package dev.cenotaph.bench.faults;

import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Detects faults that the bench did not cause. A store node counts as faulted while it does not
 * answer that it is ready. That does not prove that it is down, so the checker is not told. A node
 * that is only cut off from the authority does not count, or an outage of the authority would be
 * excused.
 */
public record OutsideFaults(Run run, Operator operator, Consumer<String> say) {
  private static final long POLL_MS = 250;

  /** Among many nodes the polls are spread out, so that they are no load of their own. */
  private static final long POLL_MS_PER_NODE = 10;

  public void watch() {
    int[] nodes = run.stores.all().flatMap(store -> Arrays.stream(run.nodes(store))).toArray();
    long gapMs = Math.max(POLL_MS, nodes.length * POLL_MS_PER_NODE);
    Arrays.stream(nodes).forEach(node -> run.tasks.start(() -> watch(node, gapMs)));
  }

  private void watch(int node, long gapMs) throws InterruptedException {
    String name = run.stores.node(node).name();
    for (boolean wasReady = true; ; Thread.sleep(gapMs)) {
      long askedUs = run.clock.nowUs();
      boolean ready = operator.sound(name);
      if (ready != wasReady) {
        say.accept(name + (ready ? " serves again" : " does not serve"));
        if (ready) {
          run.health.end(node);
        } else {
          run.health.begin(node);
        }
      }
      if (ready) {
        run.failures.served(node, askedUs);
      } else {
        run.failures.excuse(node);
      }
      wasReady = ready;
    }
  }
}
