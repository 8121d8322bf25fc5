package dev.cenotaph.simulation.world;

/** Something in a process that takes messages. */
public interface Endpoint {
  SimLoop inbox();
}
