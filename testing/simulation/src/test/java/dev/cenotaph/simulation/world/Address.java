package dev.cenotaph.simulation.world;

import java.util.function.Supplier;

/** A port. A message goes to whatever listens there when it arrives, if anything does. */
public record Address<T extends Endpoint>(String host, Supplier<T> listener) {}
