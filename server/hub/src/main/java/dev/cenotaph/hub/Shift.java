package dev.cenotaph.hub;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one of a {@link BackgroundStore}'s long tasks running, on the store that its file now
 * describes. One run has ended before the next begins. Thread-safe.
 */
final class Shift<P extends Station> {
  private static final Logger LOG = LoggerFactory.getLogger(Shift.class);
  private static final Duration LOOK = Duration.ofSeconds(1);

  interface Task<P> {
    void run(P post) throws StoreFailure, InterruptedException;
  }

  private final String name;
  private final Background background;
  private final Function<BackgroundStore, P> posts;
  private final Task<P> task;
  private final Consumer<StoreFailure> failed;
  private final CountDownLatch ended = new CountDownLatch(1);

  Shift(
      String name,
      Background background,
      Function<BackgroundStore, P> posts,
      Task<P> task,
      Consumer<StoreFailure> failed) {
    this.name = name;
    this.background = background;
    this.posts = posts;
    this.task = task;
    this.failed = failed;
  }

  void start(Executor threads) {
    threads.execute(
        () -> {
          do {
            try {
              supervise(posts.apply(background.open()));
            } catch (StoreFailure e) {
              failed.accept(e);
            }
          } while (!endsSoon());
        });
  }

  /** It does not wait for the task. */
  void end() {
    ended.countDown();
  }

  private boolean endsSoon() {
    return Uninterruptibles.awaitUninterruptibly(ended, LOOK);
  }

  private void supervise(P post) throws StoreFailure {
    Thread worker = new Thread(() -> work(post), name);
    worker.setDaemon(true);
    worker.setContextClassLoader(post.store().getClass().getClassLoader());
    worker.start();
    try {
      while (!endsSoon() && worker.isAlive() && background.isStill(post.store())) {
        post.tick();
      }
    } finally {
      // An interrupt would close the fence log's files for the whole hub.
      post.close();
      Uninterruptibles.joinUninterruptibly(worker);
    }
  }

  private void work(P post) {
    try {
      task.run(post);
    } catch (InterruptedException | Job.NoLeave e) {
      // That is how a rest, or a refusal of leave, ends the run.
    } catch (StoreFailure e) {
      if (post.open()) {
        failed.accept(e);
      }
    } catch (RuntimeException | LinkageError e) {
      if (post.open()) {
        LOG.error("{} failed", name, e);
        failed.accept(new StoreFailure("its connector failed; see the hub's log"));
      }
    }
  }
}
