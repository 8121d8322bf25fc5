package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.RowPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Writes numbered rows one after another, and stops at the first that is not accepted. */
final class SteadyWriter implements AutoCloseable {
  private static final int SUBJECTS = 8;

  private final StoreClient store;
  private final AtomicInteger accepted = new AtomicInteger();
  private final CompletableFuture<Void> done;
  private volatile boolean stopped;

  SteadyWriter(StoreClient store) {
    this.store = store;
    done = CompletableFuture.runAsync(this::write, task -> new Thread(task).start());
  }

  private void write() {
    for (int row = 0; !stopped; row = accepted.incrementAndGet()) {
      Write write = Write.put(subject(row), 1, "row-" + row, ByteString.copyFromUtf8("" + row));
      assertThat(store.tryWrite(write).join()).isInstanceOf(Outcome.Accepted.class);
    }
  }

  private static String subject(int row) {
    return "steady-" + row % SUBJECTS;
  }

  /** Returns once this many more have been accepted. */
  void awaitMore(int writes) {
    int goal = accepted.get() + writes;
    soon().until(() -> done.isDone() || accepted.get() >= goal);
    done.getNow(null);
  }

  /** Stops, and checks that the store has exactly the rows that it accepted. */
  void checkAllAreStored() {
    close();
    done.join();
    List<String> found = new ArrayList<>();
    for (int subject = 0; subject < SUBJECTS; subject++) {
      String after = "";
      do {
        RowPage page = store.list(subject(subject), after, Limits.PAGE_ROWS).join();
        page.getRowsList()
            .forEach(row -> found.add(row.getKey() + "=" + row.getValue().toStringUtf8()));
        after = page.getNext();
      } while (!after.isEmpty());
    }
    assertThat(found.stream().sorted().toList())
        .isEqualTo(
            IntStream.range(0, accepted.get())
                .mapToObj(n -> "row-" + n + "=" + n)
                .sorted()
                .toList());
  }

  @Override
  public void close() {
    stopped = true;
  }
}
