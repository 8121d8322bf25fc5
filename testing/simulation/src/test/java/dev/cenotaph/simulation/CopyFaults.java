package dev.cenotaph.simulation;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.simulation.Faults.Fault;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.SimShard.Step;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.v1.CopyMessage.KindCase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The faults of a shard's copies. Each strikes alone, after another, or at a step of a takeover.
 */
final class CopyFaults {
  /** Says whether it could strike. */
  private record Blow(String name, Predicate<StoreHost> strike) {}

  private final World world;
  private final Cluster cluster;
  private final SimShard shard;

  private final List<Blow> blows = new ArrayList<>();
  private final List<Blow> chosen = new ArrayList<>();
  private StoreHost onOldDisk;
  private CopyProcess lastOnCurrentDisk;
  private boolean healed;

  CopyFaults(Simulation run) {
    this(run, run.cluster().shard().orElseThrow());
  }

  CopyFaults(Simulation run, SimShard shard) {
    world = run.world();
    cluster = run.cluster();
    this.shard = shard;
    add("copy crashes", copy -> copy.crash(spell()));
    add("copy restarts at once", copy -> copy.crash(world.between(1, 100)));
    add("copy pauses", copy -> copy.process().pause(spell()));
    add("copy's loop pauses", this::pauseLoop);
    add("copy is cut off from the others", copy -> cut(copy, shard.copies()));
    add("copy is cut off from one other", copy -> cut(copy, List.of(world.pick(shard.copies()))));
    add("copy is cut off from the authority", copy -> cut(copy, cluster.authorities().hosts()));
    add("copy is cut off from everyone", copy -> cut(copy, cluster.hosts()));
    add("copy's messages are held up", copy -> dam(at -> at.from() == copy && at.to() != null));
    add("copy's link is held up", this::damLink);
    add("one kind of message is held up", this::damKind);
    add("copy's proposals are held up", copy -> dam(at -> at.from() == copy && at.to() == null));
    add("copy's news is held up", copy -> dam(at -> at.from() == null && at.to() == copy));
    add(
        "connections to a copy break",
        copy -> shard.copies().forEach(any -> disconnect(any, copy)));
    add("copy's disk is slow", this::slowDown);
    add(
        "all copies crash",
        copy -> shard.copies().forEach(any -> any.crash(world.between(5, 500))));
    blows.add(new Blow("power cut armed for a copy's log", this::doom));
    blows.add(new Blow("copy stops cleanly", this::stop));
    blows.add(new Blow("copy's connection breaks", copy -> disconnect(copy, victim())));
    blows.add(new Blow("copy's old disk", copy -> replaceLog(copy, true)));
    blows.add(new Blow("copy's empty disk", copy -> replaceLog(copy, false)));
    blows.add(new Blow("copy is cloned", this::duplicate));
    double share = world.pick(List.of(0.15, 0.4, 1.0));
    chosen.add(world.pick(blows));
    blows.stream().filter(blow -> world.chance(share)).forEach(chosen::add);
  }

  List<Fault> all() {
    return List.of(
        new Fault("one blow", () -> strike(victim())),
        new Fault("two blows in a row", this::strikeTwice),
        new Fault("blow at a step", this::setTraps));
  }

  void heal() {
    healed = true;
    shard.openDams();
  }

  private void add(String name, Consumer<StoreHost> strike) {
    blows.add(
        new Blow(
            name,
            copy -> {
              strike.accept(copy);
              return true;
            }));
  }

  private StoreHost victim() {
    return world.chance(0.4) ? shard.lastPrimary() : world.pick(shard.copies());
  }

  private Duration spell() {
    return world.between(100, 4000);
  }

  private StoreHost strike(StoreHost copy) {
    world.pick(shard.copies()).backUp();
    Blow blow = world.pick(chosen);
    if (healed || !blow.strike.test(copy)) {
      return null;
    }
    world.note("fault: " + blow.name, copy);
    return copy;
  }

  private Object strikeTwice() {
    world.after(world.between(0.5, 1500), () -> strike(victim()));
    return strike(victim());
  }

  /** The first blow sets off a takeover or a change of the set, and the others land inside it. */
  private Object setTraps() {
    do {
      Step step = world.pick(List.of(Step.values()));
      shard.at(step, by -> world.after(world.between(0.01, 10), () -> spring(step, by)));
    } while (world.chance(0.5));
    return strike(victim());
  }

  private void spring(Step step, StoreHost by) {
    if (strike(world.chance(0.6) ? by : world.pick(shard.copies())) != null) {
      world.count("fault: blow at " + step);
    }
  }

  private void pauseLoop(StoreHost copy) {
    List<SimLoop> loops =
        copy.process().loops().stream()
            .filter(loop -> loop.toString().matches(".*/(control|log.*|copy-feed|gate|engine)"))
            .toList();
    world.pick(loops).pause(spell());
  }

  private void cut(StoreHost copy, List<? extends Host> from) {
    Duration time = spell();
    boolean mute = world.chance(0.7);
    boolean deaf = !mute || world.chance(0.6);
    for (Host other : from) {
      if (mute) {
        world.network().cut(copy.name(), other.name(), time);
      }
      if (deaf) {
        world.network().cut(other.name(), copy.name(), time);
      }
    }
  }

  private void dam(Predicate<Dam.Passage> blocks) {
    world.after(spell(), shard.dam(blocks)::open);
  }

  private void damLink(StoreHost copy) {
    StoreHost other = world.pick(shard.copies());
    dam(at -> at.from() == copy && at.to() == other);
  }

  private void damKind(StoreHost copy) {
    KindCase kind =
        world.pick(
            List.of(
                KindCase.DELIVERY,
                KindCase.PROGRESS,
                KindCase.GREETING,
                KindCase.SEAL,
                KindCase.SEALED,
                KindCase.ECHO));
    dam(at -> (at.from() == copy || at.to() == copy) && at.message().getKindCase() == kind);
  }

  private void slowDown(StoreHost copy) {
    copy.ailments().slowLog = true;
    world.after(spell(), copy.ailments()::cure);
  }

  private boolean doom(StoreHost copy) {
    if (copy.process().alive()) {
      copy.disks().log().doomAfter(world.random().nextInt(8));
    }
    return copy.process().alive();
  }

  private boolean stop(StoreHost copy) {
    if (!isUp(copy)) {
      return false;
    }
    CopyLog log = copy.program().copyLog();
    Runnable end = copy.process()::kill;
    log.stop().thenRun(() -> world.after(world.between(0.1, 20), end));
    return true;
  }

  private boolean disconnect(StoreHost copy, StoreHost from) {
    if (isUp(copy)) {
      copy.program().copyLog().disconnected(from.name());
    }
    return isUp(copy);
  }

  private boolean replaceLog(StoreHost copy, boolean old) {
    if (shard.state().getInSyncCount() < 2 || (old && !mayGoBack(copy))) {
      return false;
    }

    copy.replaceLog(old, world.chance(0.75), world.between(1, 1000));
    return true;
  }

  /** The original goes on running, which makes the clone's disk an old one. */
  private boolean duplicate(StoreHost copy) {
    if (shard.state().getInSyncCount() < 2 || !isUp(copy) || !mayGoBack(copy)) {
      return false;
    }
    copy.duplicate();
    return true;
  }

  /** One copy at a time may be on an old disk, until a later process of it is in the set. */
  private boolean mayGoBack(StoreHost copy) {
    if (onOldDisk != null && onOldDisk != copy) {
      CopyProcess now = onOldDisk.program().asCopy();
      if (now == null
          || now.getBootId() == lastOnCurrentDisk.getBootId()
          || !shard.state().getInSyncList().contains(now)) {
        return false;
      }
    }
    onOldDisk = copy;
    CopyProcess last = copy.program().asCopy();
    lastOnCurrentDisk = last == null ? CopyProcess.getDefaultInstance() : last;
    return true;
  }

  private static boolean isUp(StoreHost copy) {
    return copy.process().alive() && copy.program().asCopy() != null;
  }
}
