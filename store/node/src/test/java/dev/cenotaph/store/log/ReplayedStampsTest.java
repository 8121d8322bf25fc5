package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.store.replication.Replayer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ReplayedStampsTest {
  @SuppressWarnings("unchecked")
  private final Gate refusingAll =
      Reflection.newProxy(
          Gate.class,
          (proxy, replay, arguments) ->
              ((Function<List<?>, ?>) arguments[arguments.length - 1]).apply(List.of()));

  @Test
  void anErasedWriteLeavesItsSenderAndIdBehind() throws IOException {
    Sender sender = Sender.newBuilder().setId(7).build();
    var stamp = new Stamp(sender, 3, false, IdempotencyKey.of("ann", 1, "order-1"));
    var frame = new FrameBuilder(new LogSizes(4096, 1024, 256), 0);
    frame.add(new Change.Put(1, "ann", 1, "a", Value.EMPTY, stamp));
    frame.add(new Change.Put(2, "ann", 1, "b", Value.EMPTY));
    List<Change> applied = new ArrayList<>();
    ChangeSink engine =
        (changes, through) -> {
          applied.addAll(changes);
          return CompletableFuture.completedFuture(null);
        };

    new Replayer(refusingAll, engine, new Replayer.Counts(new AtomicLong(), new AtomicLong()), 0)
        .replay(List.of(frame.seal().frame()), null);

    assertThat(applied).containsExactly(new Change.Blank(1, new Stamp(sender, 3, false, null)));
  }
}
