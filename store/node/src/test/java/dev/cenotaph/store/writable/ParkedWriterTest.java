package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ParkedWriterTest {
  private static final Outcomes UNTOLD =
      Reflection.newProxy(
          Outcomes.class,
          (proxy, method, arguments) -> {
            throw new AssertionError("Only the next writer may answer");
          });

  private final CompletableFuture<Void> takeover = new CompletableFuture<>();

  @Test
  void writesKeepTheirOrderAcrossTheTakeoversEnd() throws Exception {
    List<Long> ids = new CopyOnWriteArrayList<>();
    var all = new CompletableFuture<Void>();
    ShardWriter next =
        (writes, outcomes) -> {
          if (ids.add(writes.get(0).id()) && ids.size() == 3) {
            all.complete(null);
          }
        };
    var writer = new ParkedWriter(takeover, () -> next);

    writer.write(batch(1), UNTOLD);
    writer.write(batch(2), UNTOLD);
    takeover.complete(null);
    writer.write(batch(3), UNTOLD);

    all.get(1, TimeUnit.MINUTES);
    assertThat(ids).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aTakeoverThatNeverEndsKeepsNoWrite() throws Exception {
    var passed = new CompletableFuture<Long>();
    new ParkedWriter(takeover, () -> (writes, outcomes) -> passed.complete(writes.get(0).id()))
        .write(batch(1), UNTOLD);

    assertThat(passed.get(1, TimeUnit.MINUTES)).isEqualTo(1);
  }

  private static List<Write> batch(long id) {
    return List.of(new Write(id, "ann", 1, "key", null));
  }
}
