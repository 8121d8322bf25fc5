package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The order of an upload's steps, with a gate that the test plays, and a store that records calls.
 */
class ObjectCallsTest {
  private static final GateCall.Verdict ERASED = new GateCall.Verdict(false, "erased", 2, false);

  private final List<String> calls = new ArrayList<>();
  private GateCall.Verdict verdict = new GateCall.Verdict(true, null, 1, false);

  private CompletableFuture<?> upload(GateCall.Verdict onceReserving) {
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (self, method, arguments) -> {
              calls.add(method.getName());
              verdict = onceReserving;
              return new ObjectStore.Upload("url", Map.of());
            });
    var opened = new StoreFiles.Opened(store, new Connector.Capabilities(Set.of(), false, 1));
    return new ObjectCalls(
            () -> opened,
            writes -> CompletableFuture.completedFuture(List.of(verdict)),
            Runnable::run)
        .upload(new ObjectStore.Folder("ann", 1), "file");
  }

  @Test
  void anErasureDuringTheReservationGivesNoUrlAndLeavesNoPlaceholder() {
    assertThatThrownBy(upload(ERASED)::join).hasMessageContaining("erased");
    assertThat(calls).containsExactly("reserve", "delete");
  }

  @Test
  void anErasedSubjectGetsNoPlaceholderAtAll() {
    verdict = ERASED;

    assertThatThrownBy(upload(ERASED)::join).hasMessageContaining("erased");
    assertThat(calls).isEmpty();
  }

  @Test
  void aGateThatCannotTellDeletesNothing() {
    assertThatThrownBy(upload(new GateCall.Verdict(false, "unverified", 1, false))::join)
        .hasMessageContaining("unverified");
    assertThat(calls).containsExactly("reserve");
  }
}
