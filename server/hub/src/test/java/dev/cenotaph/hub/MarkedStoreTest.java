package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkedStoreTest {
  private final FakeStore store = new FakeStore();

  private MarkedStore take() throws StoreFailure {
    MarkedStore taken = new MarkedStore(store::opened);
    taken.take();
    return taken;
  }

  @Test
  void aTakeoverKeepsTheProgressAndShutsOutTheEarlierHub() throws StoreFailure {
    MarkedStore first = take();
    first.save(Positions.range(1, 7));
    MarkedStore second = take();

    assertThatThrownBy(() -> first.save(Positions.range(1, 9)))
        .hasMessageContaining("taken it over");
    assertThat(first.held()).isFalse();
    assertThat(second.progress()).isEqualTo(Positions.range(1, 7));
  }

  @Test
  void aRestoreFromBeforeASweepIsNoticedThoughTheProgressIsTheSame() throws StoreFailure {
    MarkedStore held = take();
    GuardedStore.State backup = store.state;
    held.erase(List.of(new GuardedStore.Target("ann", 2)), 10);
    store.state = backup;

    assertThatThrownBy(held::check).hasMessageContaining("restored");
    assertThatThrownBy(() -> held.save(Positions.of(1))).hasMessageContaining("restored");
  }

  @Test
  void aLostAnswerIsNoRestore() throws StoreFailure {
    MarkedStore held = take();
    store.losesAnswers = true;
    assertThatThrownBy(() -> held.save(Positions.of(1))).hasMessage("no answer");
    store.losesAnswers = false;
    held.save(Positions.range(1, 2));

    assertThat(take().progress()).isEqualTo(Positions.range(1, 2));
  }

  @Test
  void progressThatNoHubWroteIsLeftAlone() {
    store.state = new GuardedStore.State("mark", "2:later");
    assertThatThrownBy(this::take).hasMessageContaining("progress is not");
    assertThat(store.state.mark()).isEqualTo("mark");
  }
}
