package dev.cenotaph.bench.faults;

import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.workload.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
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
    int[] nodes =
        run.shards().stream()
            .flatMap(shard -> shard.nodes().stream())
            .mapToInt(node -> node)
            .distinct()
            .toArray();
    long gapMs = Math.max(POLL_MS, nodes.length * POLL_MS_PER_NODE);
    AtomicLongArray servedUs = new AtomicLongArray(run.stores.cluster().nodes().size());
    Arrays.stream(nodes).forEach(node -> run.tasks.start(() -> watch(node, gapMs, servedUs)));
  }

  private void watch(int node, long gapMs, AtomicLongArray servedUs) throws InterruptedException {
    List<Shard> shards = run.stores.shardsOn(node);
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
        servedUs.set(node, askedUs);
      }
      for (Shard shard : shards) {
        if (run.health.down(shard)) {
          run.failures.excuse(shard.number());
        } else {
          long[] times = shard.nodes().stream().mapToLong(servedUs::get).sorted().toArray();
          run.failures.served(shard.number(), times[times.length - shard.quorum()]);
        }
      }
      wasReady = ready;
    }
  }
}
