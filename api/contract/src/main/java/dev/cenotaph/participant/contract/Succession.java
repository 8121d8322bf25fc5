package dev.cenotaph.participant.contract;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.MirroredEngine;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.contract.StoreFixture.Row;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;

/** The checks of a {@link RemoteEngine}: two engines on one store, the later taking over. */
final class Succession {
  private static final List<Target> ANN = List.of(EngineContract.all("ann"));
  private static final int CHUNK = 10;

  private final RemoteFixture store;
  private final Engine earlier;
  private final RemoteEngine later;

  private Succession(RemoteFixture store) throws Exception {
    this.store = store;
    earlier = store.engine();
    later = store.openSuccessor().asRemote().orElseThrow();
  }

  /** Skips the test if no write can outlast an incarnation of this store unjudged. */
  static Succession of(StoreFixture store) throws Exception {
    Engine engine = store.engine();
    assumeTrue(
        engine.asRemote().isPresent()
            || (store instanceof RemoteFixture && engine.asMirrored().isEmpty()),
        "The engine has no earlier writers to shut out");
    assertThat(engine.asRemote()).as("the RemoteEngine of a store in a server").isPresent();
    assertThat(store).as("the fixture of a RemoteEngine").isInstanceOf(RemoteFixture.class);
    return new Succession((RemoteFixture) store);
  }

  void checkEarlierEngineChangesNothing() throws Exception {
    store.write(List.of(new Row("ann", 1, "k")));
    // The later engine is open by now, as a standby's is.
    earlier.commit(Positions.of(1));

    later.shutOutEarlierWriters();

    assertThat(later.progress()).isEqualTo(Positions.of(1));
    assertThatIOException().isThrownBy(() -> earlier.commit(Positions.of(1, 2)));
    assertThatIOException().isThrownBy(() -> earlier.sweep(ANN, CHUNK));
    MirroredEngine mirrored = earlier.asMirrored().orElse(null);
    if (mirrored != null) {
      Fence fence = Fence.newBuilder().setSubject("bo").setGeneration(2).build();
      LogHead head = LogHead.newBuilder().setPosition(1).build();
      assertThatIOException().isThrownBy(() -> mirrored.install(List.of(fence), head));
      assertThatIOException().isThrownBy(() -> mirrored.grant(() -> Duration.ofMinutes(1)));
      assertThatIOException().isThrownBy(mirrored::revoke);
    }
    assertThat(later.sweep(ANN, CHUNK)).containsExactly(1);
    later.commit(Positions.of(1, 2));
  }

  void checkLateWriteCannotFollowTheSweep() throws Exception {
    assumeTrue(earlier.asMirrored().isEmpty(), "The store judges each write itself");
    RemoteFixture.LateWrite late = store.beginWrite(new Row("ann", 1, "late"));

    // On a thread of its own, so that one which waits for the earlier process fails the test.
    FutureTask<Void> takeover =
        new FutureTask<>(
            () -> {
              later.shutOutEarlierWriters();
              return null;
            });
    Thread thread = new Thread(takeover, "takeover");
    thread.setDaemon(true);
    thread.start();
    takeover.get(1, MINUTES);
    later.sweep(ANN, CHUNK);
    try {
      late.finish();
    } catch (Exception shutOut) {
      // A store may refuse the call by throwing.
    }

    assertThat(later.sweep(ANN, CHUNK)).as("rows that landed after the sweep").containsExactly(0);
  }
}
