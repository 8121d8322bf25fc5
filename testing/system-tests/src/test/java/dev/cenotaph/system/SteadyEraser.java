package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Erases one subject after another, and stops at the first that can still be written afterwards.
 */
final class SteadyEraser implements AutoCloseable {
  private final AtomicInteger erased = new AtomicInteger();
  private final CompletableFuture<Void> done;
  private volatile boolean stopped;

  SteadyEraser(AuthorityClient authority, StoreClient store) {
    done =
        CompletableFuture.runAsync(() -> erase(authority, store), task -> new Thread(task).start());
  }

  static String subject(int number) {
    return "erased-" + number;
  }

  private void erase(AuthorityClient authority, StoreClient store) {
    for (int number = 0; !stopped; number = erased.incrementAndGet()) {
      Write write = Write.put(subject(number), 1, "row", ByteString.EMPTY);
      assertThat(store.tryWrite(write).join()).isInstanceOf(Outcome.Accepted.class);
      authority.erase(subject(number)).join();
      assertThat(store.tryWrite(write).join()).isInstanceOf(Outcome.Refused.class);
    }
  }

  /** Returns once this many more have been erased. */
  void awaitMore(int subjects) {
    int goal = erased.get() + subjects;
    soon().until(() -> done.isDone() || erased.get() >= goal);
    done.getNow(null);
  }

  /** Stops, and throws if any step failed. */
  void finish() {
    close();
    done.join();
  }

  @Override
  public void close() {
    stopped = true;
  }
}
