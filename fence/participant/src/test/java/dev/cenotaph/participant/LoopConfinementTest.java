package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoopConfinementTest {
  @TempDir Path folder;

  @Test
  void theGateLoopsPartsRefuseAnyOtherThread() {
    try (ThreadLoop gateLoop = new ThreadLoop(Participant.GATE_LOOP)) {
      Wiring parts = nodeOn(gateLoop).parts;
      Map<String, Runnable> calls =
          Map.of(
              "barrier", parts.barrier::request,
              "gate", parts.gate::release,
              "audit", parts.audit::flush,
              "contact", parts.contact::heard,
              "drain", () -> parts.tools.drain().after(1, () -> {}),
              "worker", () -> parts.tools.engineWorker().run(() -> {}, () -> {}, error -> {}));

      calls.forEach(
          (name, call) -> {
            assertThatIllegalStateException().as(name).isThrownBy(call::run);
            assertThat(CompletableFuture.runAsync(call, gateLoop))
                .as(name)
                .succeedsWithin(Duration.ofMinutes(1));
          });
    }
  }

  /** Builds a node that is never started. Its other loops never run, so it needs no real store. */
  private LifeCycle nodeOn(Loop gateLoop) {
    Environment env =
        new Environment(
            name -> name.equals(Participant.GATE_LOOP) ? gateLoop : new ManualLoop(),
            new ManualLoop(),
            new FolderDisk(folder.resolve("fences")),
            new FolderDisk(folder.resolve("spool")),
            new ScriptedAuthority(new FenceLog(new FolderDisk(folder.resolve("a")), "test")),
            new Random(1),
            new SimpleMeterRegistry());
    Identity identity =
        new Identity("test", new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null), 0);
    Verifier nothingFound = targets -> new long[targets.size()];
    return new LifeCycle(
        identity,
        Settings.DEFAULT,
        env,
        new Participant.Storage(new EmptyEngine(), nothingFound, null));
  }

  private static final class EmptyEngine implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) {
      return new long[targets.size()];
    }

    @Override
    public void commit(Positions progress) {}

    @Override
    public Positions progress() {
      return Positions.NONE;
    }
  }
}
