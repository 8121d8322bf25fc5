package dev.cenotaph.simulation.clients;

import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Endpoint;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;

/** A client machine. It never stalls, so that it can act the moment that it is told something. */
public final class Caller {
  private static final Duration DEADLINE = Duration.ofSeconds(15);

  private final World world;
  private final SimLoop loop;

  public Caller(World world) {
    this.world = world;
    loop = new SimProcess(world, "clients").loop("main");
    loop.neverStall();
  }

  /** Hands on the answer, if one comes. */
  public <T extends Endpoint, R> void ask(
      Address<T> server, Function<T, CompletionStage<R>> request, Consumer<R> answered) {
    // Through the loop, because a future would swallow an exception.
    world
        .network()
        .call(loop, server, DEADLINE, request)
        .thenAccept(answer -> loop.execute(() -> answered.accept(answer)));
  }
}
