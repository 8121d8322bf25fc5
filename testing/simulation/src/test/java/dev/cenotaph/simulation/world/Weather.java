package dev.cenotaph.simulation.world;

import java.util.List;

/**
 * The chances of the small faults that need no target.
 *
 * @param stall for each task, that its loop pauses just before it
 */
public record Weather(double loss, double lateness, double doubling, double stall) {
  public static final Weather CALM = new Weather(0, 0, 0, 0);

  /** Each kind is absent from some runs, so that it does not always mask the others. */
  public static Weather draw(World world) {
    List<Double> chances = List.of(0.0, 0.0, 0.003, 0.02, 0.08);
    return new Weather(
        world.pick(chances), world.pick(chances), world.pick(chances), world.pick(chances) / 4);
  }
}
