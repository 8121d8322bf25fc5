package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PulseTest {
  private final FakeStore store = new FakeStore();
  private ByteString history = ByteString.EMPTY;
  private long nanos;

  @Test
  void aRestoreAcrossNoErasureShowsAndATakeoverDoesNot() throws StoreFailure {
    store.state = new GuardedStore.State(UUID.randomUUID().toString(), "");
    assertThat(takeAndBeat().wentBack()).isFalse();
    GuardedStore.State backup = store.state;
    assertThat(takeAndBeat().wentBack()).isFalse();

    store.state = backup;
    new MarkedStore(store::opened).take();

    assertThat(takeAndBeat().wentBack()).isTrue();
  }

  @Test
  void aLossSinceTheLastMarkIsDoubtedAfterATimeWithNoHub() throws StoreFailure {
    store.state = new GuardedStore.State(UUID.randomUUID().toString(), "");
    assertThat(takeAndBeat().wentBack()).isFalse();
    Map<String, Long> backup = Map.copyOf(store.rows);
    store.rows.put("ann", 1L);
    assertThat(Identifiers.isUnknown(store::opened, "ann")).isFalse();

    nanos += Duration.ofHours(1).toNanos();
    store.rows.keySet().retainAll(backup.keySet());

    Pulse next = takeAndBeat();
    assertThat(Identifiers.isUnknown(store::opened, "ann")).isTrue();
    KnownBug.expectedToFail("L20", () -> assertThat(next.wentBack()).isTrue());
  }

  private Pulse takeAndBeat() throws StoreFailure {
    MarkedStore taken = new MarkedStore(store::opened);
    taken.take();
    Pulse pulse = new Pulse(taken, () -> nanos);
    pulse.inherit(
        history,
        newest -> {
          history = newest;
          return CompletableFuture.completedFuture(null);
        });
    nanos += Pulse.INTERVAL.toNanos();
    pulse.beatIfDue();
    return pulse;
  }
}
