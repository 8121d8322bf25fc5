package dev.cenotaph.simulation.world;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** A loop that the scheduler may pause before any task, while every other loop runs on. */
public final class SimLoop implements Loop {
  private static final int MAX_STEP_NANOS = 100_000;

  private final World world;
  private final SimProcess process;
  private final String name;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean stepping;
  private boolean inTask;
  private boolean stalls = true;
  private long pausedUntil;

  SimLoop(World world, SimProcess process, String name) {
    this.world = world;
    this.process = process;
    this.name = name;
  }

  public SimProcess process() {
    return process;
  }

  public void neverStall() {
    stalls = false;
  }

  public void pause(Duration time) {
    pausedUntil = Math.max(pausedUntil, world.now() + time.toNanos());
  }

  /**
   * Blocks this loop's running task, as a sync does, while every other loop goes on. Locks keep
   * nobody out meanwhile, because all loops share one real thread.
   */
  public void block(Duration time) {
    world.waitInTask(time);
    if (!process.alive()) {
      throw new SimDisk.PowerCut();
    }
  }

  /** Whether a task has begun and not ended. */
  public boolean inTask() {
    return inTask;
  }

  void cutPower() {
    if (process.alive()) {
      world.note("fault: power cut during a sync", name);
      process.kill();
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!stepping) {
      stepSoon();
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    world.at(world.now() + process.trueNanos(delay), () -> arrive(task));
  }

  /** Runs a task now and then at a fixed delay, for as long as the process lives. */
  public void every(Duration delay, Runnable task) {
    execute(() -> repeat(delay, task));
  }

  /** Every loop shares one real thread here, so what counts is whose task is running. */
  @Override
  public void checkOnLoop() {
    if (world.running() != this) {
      var bug = new IllegalStateException("Only " + name + " may make this call");
      world.fail(Promise.NO_CRASH, bug.getMessage(), bug);
      throw bug;
    }
  }

  @Override
  public long nanos() {
    return process.nanos();
  }

  @Override
  public long epochMillis() {
    return process.epochMillis();
  }

  @Override
  public String toString() {
    return name;
  }

  /** Like {@link #execute}, for an event of its own, which need not wait for another. */
  void arrive(Runnable task) {
    tasks.add(task);
    if (!stepping) {
      stepping = true;
      step();
    }
  }

  private void repeat(Duration delay, Runnable task) {
    task.run();
    schedule(delay, () -> repeat(delay, task));
  }

  private void stepSoon() {
    stepping = true;
    world.at(world.now() + world.random().nextInt(MAX_STEP_NANOS), this::step);
  }

  private void step() {
    if (!process.alive()) {
      return;
    }
    if (stalls && world.chance(world.weather().stall())) {
      world.count("fault: loop stalls before a task");
      pause(world.between(1, 1500));
    }
    if (pausedUntil > world.now()) {
      world.at(pausedUntil, this::step);
      return;
    }
    inTask = true;
    world.setRunning(this);
    try {
      tasks.remove().run();
    } catch (SimDisk.PowerCut cut) {
      cutPower();
    } catch (RuntimeException e) {
      world.fail(Promise.NO_CRASH, name + " threw " + e, e);
    }
    world.setRunning(null);
    inTask = false;
    stepping = false;
    if (!tasks.isEmpty()) {
      stepSoon();
    }
  }
}
