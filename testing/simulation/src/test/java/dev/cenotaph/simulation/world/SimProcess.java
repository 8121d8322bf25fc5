package dev.cenotaph.simulation.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One run of a program on a host: its loops and its clock. */
public final class SimProcess {
  private final World world;
  private final String host;
  private final List<SimLoop> loops = new ArrayList<>();
  private final List<Runnable> mourners = new ArrayList<>();
  private boolean alive = true;
  private double clockRate = 1;
  private long clockSetAt;
  private long clockThen;
  private long timeOfDayStopsAt = Long.MAX_VALUE;

  public SimProcess(World world, String host) {
    this.world = world;
    this.host = host;
    clockSetAt = world.now();
    // As with System.nanoTime, the origin means nothing and may be negative.
    clockThen = world.random().nextLong(-1L << 50, 1L << 50);
  }

  public SimLoop loop(String name) {
    SimLoop loop = new SimLoop(world, this, host + "/" + name);
    loops.add(loop);
    return loop;
  }

  public List<SimLoop> loops() {
    return loops;
  }

  public String host() {
    return host;
  }

  public boolean alive() {
    return alive;
  }

  public void onDeath(Runnable action) {
    mourners.add(action);
  }

  public void kill() {
    if (alive) {
      alive = false;
      mourners.forEach(Runnable::run);
    }
  }

  public void pause(Duration time) {
    loops.forEach(loop -> loop.pause(time));
  }

  /** Sets how fast the clock runs against true time. At 0 it is frozen, but timers still fire. */
  public void setClockRate(double rate) {
    clockThen = nanos();
    clockSetAt = world.now();
    clockRate = rate;
  }

  /** From now on the time of day stands still, and nothing corrects it. */
  public void stopTimeOfDay() {
    timeOfDayStopsAt = world.now();
  }

  long epochMillis() {
    return 1 + Math.min(world.now(), timeOfDayStopsAt) / 1_000_000;
  }

  long nanos() {
    return clockThen + (long) ((world.now() - clockSetAt) * clockRate);
  }

  /** The true time in which this clock advances by at least the delay. */
  long trueNanos(Duration delay) {
    return clockRate == 0 ? delay.toNanos() : (long) Math.ceil(delay.toNanos() / clockRate) + 1;
  }
}
