package dev.cenotaph.simulation.world;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SimLoopTest {
  @Test
  void aCallFromAnotherLoopBreaksTheRunEvenIfAFutureSwallowsIt() {
    World world = new World(1, null);
    SimProcess process = new SimProcess(world, "ledger-0");
    SimLoop gate = process.loop("gate");

    gate.execute(gate::checkOnLoop);
    world.pass(Duration.ofSeconds(1));

    var unused = CompletableFuture.runAsync(gate::checkOnLoop, process.loop("engine"));
    assertThatThrownBy(() -> world.pass(Duration.ofSeconds(1)))
        .hasMessageContaining("Only ledger-0/gate may make this call");
  }
}
