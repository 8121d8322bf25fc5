package dev.cenotaph.simulation.world;

import java.time.Duration;
import java.util.List;

/** A machine, whose disks outlast its processes. A supervisor restarts a process that dies. */
public abstract class Host {
  protected final World world;
  private final String name;
  private SimProcess process;
  private long downUntil;
  private boolean scrapped;

  protected Host(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Runs the program in a new process. */
  protected abstract void boot(SimProcess fresh);

  /** Drops whatever the disks had not synced. */
  protected abstract void losePower();

  public final String name() {
    return name;
  }

  /** The latest process, which may be dead. */
  public final SimProcess process() {
    return process;
  }

  public final void start() {
    if (!scrapped && (process == null || !process.alive())) {
      replaceProcess();
    }
  }

  public final void crash(Duration downtime) {
    downUntil = world.now() + downtime.toNanos();
    process.kill();
    world.after(downtime, this::supervise);
  }

  /** Stops it for good. */
  public final void scrap() {
    scrapped = true;
    process.kill();
  }

  /** Starts a process whether or not the last one has ended. */
  protected final void replaceProcess() {
    SimProcess fresh = new SimProcess(world, name);
    // The widest drift that leases allow: a slow clock runs at nine tenths of a fast one.
    fresh.setClockRate(world.pick(List.of(0.9475, 1.0, 1.0525)));
    process = fresh;
    downUntil = 0;
    world.note("start", name);
    fresh.onDeath(
        () -> {
          if (process == fresh) {
            losePower();
            world.after(world.between(10, 500), this::supervise);
          }
        });
    boot(fresh);
  }

  private void supervise() {
    if (world.now() >= downUntil) {
      start();
    }
  }

  @Override
  public final String toString() {
    return name;
  }
}
