package dev.cenotaph.simulation;

import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitNews;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.simulation.checks.ShardChecks;
import dev.cenotaph.simulation.store.SimCopySplit;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.split.Portion;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Orders a split of the ledger's shard, and stands in for the part of a node that takes each copy
 * through it.
 */
final class SimSplit {
  private static final Duration POLL = Duration.ofMillis(60);

  final SimShard child;
  final ShardChecks childChecks;

  private final Simulation run;
  private final World world;
  private final SimShard parent;
  private final Set<String> born = new HashSet<>();
  private final Set<SimCopySplit> allowed = new HashSet<>();

  SimSplit(Simulation run) {
    this.run = run;
    world = run.world();
    parent = run.cluster().shard().orElseThrow();
    child = new SimShard(world, run.cluster().authorities(), Cluster.LEDGER, 1);
    childChecks = run.copies().ofChild(child);
  }

  void begin() {
    SplitStep.Builder step = SplitStep.newBuilder().setStore(Cluster.LEDGER).setFromShards(1);
    step.getBeginBuilder()
        .addAllReplicas(
            family().filter(host -> host.primary() != null).map(StoreHost::store).toList());
    run.operator().split(step.build());
    poll();
  }

  Optional<String> unfinished() {
    ShardState state = parent.state();
    return Convergence.unless(
        state.getModulus() == 2 && state.getSplit() == SplitPhase.NOT_SPLITTING,
        "The split has not ended: "
            + family().map(host -> host + " " + host.program().split()).toList()
            + state
            + child.state());
  }

  private Stream<StoreHost> family() {
    return run.cluster().stores().stream().filter(host -> host.shard().isPresent());
  }

  /** A node often dawdles, so that its snapshot comes long after the cut. */
  private void poll() {
    world.after(POLL, this::poll);
    for (StoreHost host : family().toList()) {
      SimCopySplit copy = host.program().split();
      if (copy != null && host.process().alive() && world.chance(0.4)) {
        copy.run(() -> step(host, copy));
      }
    }
  }

  private void step(StoreHost host, SimCopySplit copy) {
    Portion portion = copy.portion();
    boolean done =
        portion.split() == SplitPhase.CUTTING
            ? portion.isChild() || hasChild(host, copy)
            : !portion.hasSplit()
                || (copy.hasReachedCut() && mayDropRows(host, copy) && copy.clean());
    if (done && portion.split() != SplitPhase.NOT_SPLITTING) {
      report(host, copy.news().setDone(portion.split()), ruling -> {});
    }
  }

  private boolean mayDropRows(StoreHost host, SimCopySplit copy) {
    if (copy.portion().split() == SplitPhase.NOT_SPLITTING || allowed.contains(copy)) {
      return true;
    }
    report(
        host,
        copy.news().setServes(true),
        ruling -> {
          if (ruling.getAllServe()) {
            allowed.add(copy);
          }
        });
    return false;
  }

  private boolean hasChild(StoreHost host, SimCopySplit copy) {
    if (copy.portion().cut() == null) {
      copy.cut(cut -> report(host, copy.news().setCut(cut), ruling -> {}));
    } else if (!born.contains(host.name())
        && copy.hasReachedCut()
        && (host.primary() == null || !child.copies().isEmpty())) {
      Consumer<StoreHost> snapshot = copy.snapshot();
      SimProcess maker = host.process();
      report(
          host,
          copy.news(),
          ruling -> {
            if (maker.alive() && born.add(host.name())) {
              run.cluster().addChild(host, child, snapshot);
            }
          });
    }
    return born.contains(host.name());
  }

  private void report(StoreHost host, SplitNews.Builder news, Consumer<PlaceRuling> ruled) {
    PlaceReport report =
        PlaceReport.newBuilder()
            .setNode(host.name())
            .setShard(host.identity().shard())
            .setSplit(news)
            .build();
    run.operator().askNode(member -> member.node().participants().report(report), ruled);
  }
}
