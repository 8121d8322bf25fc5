package dev.cenotaph.engines;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The deletes whose rows have not all been removed yet, in an engine that keeps many rows under one
 * key. Such a delete takes effect at once, because every read obeys a {@link View}. A thread of the
 * engine's own then removes the rows, so that the engine loop does not wait for millions of them.
 *
 * <p>Nothing here is saved. A flush first waits for the deletes before it, and after a crash the
 * later ones are replayed from the log. Thread-safe.
 */
public final class PendingDeletes implements AutoCloseable {
  /** Beyond this the engine loop waits, which slows the writers down. */
  private static final int MOST_UNFINISHED = 100_000;

  /** A view is replaced once it has this many finished deletes more than unfinished ones. */
  private static final int MOST_FINISHED = 1024;

  private static final Duration POLL = Duration.ofMillis(5);

  /** Removes a delete's rows, alongside everything else that the engine does. */
  public interface Remover {
    void remove(Change.Delete delete, WorkBudget budget) throws IOException;
  }

  private record Key(String subject, String key) {}

  /** Every delete that was unfinished when a read began, or that began later. */
  public static final class View {
    private final Map<Key, Long> offsets = new ConcurrentHashMap<>();
    private volatile @Nullable View newer;

    /** The key's rows below this offset are deleted. It is 0 if none is. */
    public long deletedBelow(String subject, String key) {
      long below = 0;
      for (View view = this; view != null; view = view.newer) {
        if (!view.offsets.isEmpty()) {
          below = Math.max(below, view.offsets.getOrDefault(new Key(subject, key), 0L));
        }
      }
      return below;
    }

    public boolean hides(StoredRow row) {
      return row.offset() < deletedBelow(row.subject(), row.key());
    }

    private void add(Change.Delete delete) {
      offsets.merge(new Key(delete.subject(), delete.key()), delete.offset(), Math::max);
    }
  }

  private final Remover remover;
  private final ThreadLoop thread = new ThreadLoop("deletes");
  private final Set<Change.Delete> unfinished = new HashSet<>();
  private final Map<Key, Change.Delete> queued = new ConcurrentHashMap<>();
  private final Multiset<String> subjects = ConcurrentHashMultiset.create();
  private volatile View view = new View();
  private volatile CompletableFuture<Boolean> newestRemoved =
      CompletableFuture.completedFuture(true);
  private volatile boolean closed;

  public PendingDeletes(Remover remover) {
    this.remover = remover;
  }

  /** A read takes this before it looks at any row. */
  public View view() {
    return view;
  }

  /**
   * Applies a delete on the engine loop. {@code inPlace} is tried first, and must change nothing if
   * it overruns its budget. It is not tried behind another of the subject's deletes, because what
   * made that one slow would make it slow too.
   */
  public void apply(Change.Delete delete, Io.Action inPlace) throws IOException {
    if (subjects.contains(delete.subject())) {
      defer(delete);
      return;
    }
    try {
      inPlace.run();
    } catch (WorkBudget.Overrun tooLarge) {
      defer(delete);
    }
  }

  /** Runs a removal of several rows, of which readers must miss all or none. */
  public void atOnce(Change.Delete delete, Runnable removal) {
    begin(delete);
    removal.run();
    finish(delete);
  }

  /** The engine loop calls this before a batch, while it holds no lock. */
  public void awaitRoom() {
    while (backlog() >= MOST_UNFINISHED && !closed) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** Waits until the rows of every delete so far are removed. */
  public void awaitAll() throws IOException {
    if (!newestRemoved.join()) {
      throw new IOException("The engine is closed");
    }
    renewView();
  }

  /** Waits until the stored rows of these subjects are just those that were not deleted. */
  public void await(List<Target> targets, WorkBudget budget) {
    if (targets.stream().anyMatch(target -> subjects.contains(target.subject()))) {
      CompletableFuture<Boolean> removed = newestRemoved;
      while (!removed.isDone()) {
        budget.nextStep();
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
    }
  }

  /** Gives up on what is unfinished, as a crash would. */
  @Override
  public void close() {
    closed = true;
    thread.close();
  }

  /** A delete covers its key's earlier ones, so it takes the place of one that has not begun. */
  private void defer(Change.Delete deferred) {
    Key key = new Key(deferred.subject(), deferred.key());
    Change.Delete waiting = queued.get(key);
    if (waiting != null && waiting.offset() >= deferred.offset()) {
      return;
    }
    begin(deferred);
    Change.Delete covered = queued.put(key, deferred);
    if (covered != null) {
      finish(covered);
      return;
    }
    CompletableFuture<Boolean> removed = new CompletableFuture<>();
    newestRemoved = removed;
    thread.execute(
        () -> {
          try {
            requireOpen();
            Change.Delete delete = Objects.requireNonNull(queued.remove(key));
            Io.run(() -> remover.remove(delete, WorkBudget.inSteps(this::requireOpen)));
            finish(delete);
            removed.complete(true);
          } catch (CancellationException closing) {
            removed.complete(false);
          }
        });
  }

  private void requireOpen() {
    if (closed) {
      throw new CancellationException();
    }
  }

  private synchronized int backlog() {
    return unfinished.size();
  }

  private synchronized void begin(Change.Delete delete) {
    unfinished.add(delete);
    subjects.add(delete.subject());
    view.add(delete);
  }

  private synchronized void finish(Change.Delete delete) {
    unfinished.remove(delete);
    subjects.remove(delete.subject());
    if (view.offsets.size() > 2 * unfinished.size() + MOST_FINISHED) {
      renewView();
    }
  }

  private synchronized void renewView() {
    if (view.offsets.size() > unfinished.size()) {
      View fresh = new View();
      unfinished.forEach(fresh::add);
      view.newer = fresh;
      view = fresh;
    }
  }
}
