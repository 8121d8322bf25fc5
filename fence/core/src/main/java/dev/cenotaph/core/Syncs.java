package dev.cenotaph.core;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Syncs what a loop writes to a file, so that a write waits for its own sync and hardly for the one
 * before. See journal/one-round-of-syncs.md. For that loop only.
 *
 * <p>While the disk is quick, the loop syncs each write itself, which wakes no other thread. While
 * it is slow, the loop only writes, and two syncs run aside at even intervals. Writes count as
 * synced in the order in which they were made.
 */
public final class Syncs {
  /** From here on, the next round of writes would arrive during a sync. */
  private static final long SLOW_NANOS = Duration.ofMillis(8).toNanos();

  private static final long SLOW_MEMORY_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * So a write waits for up to half a sync before its own begins. On a disk that serves one request
   * at a time, more would only be in each other's way.
   */
  private static final int MOST_UNDER_WAY = 2;

  /** The writes that one sync aside is to cover. */
  private static final class Group {
    final Disk.SyncAside sync;
    final List<Runnable> steps = new ArrayList<>();
    long beganNanos;
    boolean synced;

    Group(Disk.SyncAside sync) {
      this.sync = sync;
    }
  }

  private final Loop loop;
  private final Consumer<UncheckedIOException> onFailure;
  private final Deque<Group> underWay = new ArrayDeque<>();
  private @Nullable Group gathering;
  private Disk.@Nullable File file;
  private long slowUntilNanos;
  private long slowSyncNanos;
  private boolean waitsForTurn;

  /** {@code onFailure} hears that no write whose step has yet to run will ever count as synced. */
  public Syncs(Loop loop, Consumer<UncheckedIOException> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
    slowUntilNanos = loop.nanos();
  }

  /**
   * Makes a write, and runs a step once it is synced, which may be before this returns. Another
   * file may be given only after {@link #finish}.
   */
  public void write(Disk.File to, Runnable write, Runnable then) {
    file = to;
    if (gathering == null && (to.prefersSyncsAside() || loop.nanos() - slowUntilNanos < 0)) {
      gathering = groupFor(to);
    }
    write.run();
    if (gathering == null) {
      syncHere(to, List.of(then));
    } else {
      gathering.steps.add(then);
      startIfDue();
    }
  }

  /** A process that is short of descriptors goes on with one sync at a time. */
  private static @Nullable Group groupFor(Disk.File file) {
    try {
      return new Group(file.syncAside());
    } catch (UncheckedIOException e) {
      return null;
    }
  }

  /** Syncs whatever is unsynced, and runs its steps, before it returns. */
  public void finish() {
    if (file != null && (gathering != null || !underWay.isEmpty())) {
      syncHere(file, List.of());
    }
  }

  private void syncHere(Disk.File whole, List<Runnable> last) {
    List<Runnable> steps = takeAll();
    steps.addAll(last);
    long beganNanos = loop.nanos();
    try {
      whole.sync();
    } catch (UncheckedIOException e) {
      onFailure.accept(e);
      return;
    }
    timed(beganNanos);
    steps.forEach(Runnable::run);
  }

  /** The syncs that are under way then count for nothing. */
  private List<Runnable> takeAll() {
    List<Runnable> steps = new ArrayList<>();
    underWay.forEach(group -> steps.addAll(group.steps));
    underWay.clear();
    if (gathering != null) {
      steps.addAll(gathering.steps);
      gathering.sync.cancel();
      gathering = null;
    }
    return steps;
  }

  private void timed(long beganNanos) {
    long nowNanos = loop.nanos();
    if (nowNanos - beganNanos >= SLOW_NANOS) {
      slowSyncNanos = nowNanos - beganNanos;
      slowUntilNanos = nowNanos + SLOW_MEMORY_NANOS;
    }
  }

  private void startIfDue() {
    Group next = gathering;
    if (next == null || underWay.size() == MOST_UNDER_WAY) {
      return;
    }
    long earlyNanos =
        underWay.isEmpty()
            ? 0
            : underWay.getLast().beganNanos + slowSyncNanos / MOST_UNDER_WAY - loop.nanos();
    if (earlyNanos <= 0) {
      gathering = null;
      next.beganNanos = loop.nanos();
      underWay.add(next);
      next.sync.start(failure -> loop.execute(() -> ended(next, failure)));
    } else if (!waitsForTurn) {
      waitsForTurn = true;
      loop.schedule(
          Duration.ofNanos(earlyNanos),
          () -> {
            waitsForTurn = false;
            startIfDue();
          });
    }
  }

  private void ended(Group group, @Nullable UncheckedIOException failure) {
    if (!underWay.contains(group)) {
      return;
    }
    if (failure != null) {
      takeAll();
      onFailure.accept(failure);
      return;
    }
    timed(group.beganNanos);
    group.synced = true;
    // A later sync need not report the failure of an earlier write.
    List<Runnable> steps = new ArrayList<>();
    while (!underWay.isEmpty() && underWay.element().synced) {
      steps.addAll(underWay.remove().steps);
    }
    startIfDue();
    steps.forEach(Runnable::run);
  }
}
