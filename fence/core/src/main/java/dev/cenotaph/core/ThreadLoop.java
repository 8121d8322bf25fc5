package dev.cenotaph.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Loop} on daemon threads and the system's clocks. */
public final class ThreadLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

  /** Keeps the time for the loops that borrow their threads. */
  private static final ScheduledExecutorService ALARMS =
      new ScheduledThreadPoolExecutor(
          1, new ThreadFactoryBuilder().setNameFormat("timers").setDaemon(true).build());

  /** Processes on one machine have the same clock, and should not all wake together. */
  private static final long FIRST_BEAT_NANOS = System.nanoTime();

  /**
   * Busy copies tick this often. Hundreds of them at once would hold up their thread's writes for
   * milliseconds, so they take turns.
   */
  private static final Duration QUICK_BEAT = Duration.ofMillis(50);

  private static final int TURNS = 12;

  private final int turn = ThreadLocalRandom.current().nextInt(TURNS);
  private final Executor executor;
  private final ScheduledExecutorService alarms;
  private final boolean ownsThread;

  /** The tasks that are not yet due. They are kept here so that closing lets go of them. */
  private final Map<Object, Runnable> timers = new ConcurrentHashMap<>();

  /** Opens once a thread that is not its own has run this loop's last task. */
  private final CountDownLatch ended = new CountDownLatch(1);

  private volatile boolean closed;

  /** Set by the first task. It needs no barrier, since no other thread can find itself here. */
  private @Nullable Thread thread;

  /** A loop that has a thread only while it is busy, so a process can afford thousands. */
  public ThreadLoop(String name) {
    this(new BorrowedThread(name), ALARMS, false);
  }

  /** Takes over an executor that has one thread. */
  public ThreadLoop(ScheduledExecutorService executor) {
    this(executor, executor, true);
  }

  private ThreadLoop(Executor executor, ScheduledExecutorService alarms, boolean ownsThread) {
    this.alarms = alarms;
    this.executor = executor;
    this.ownsThread = ownsThread;
  }

  /** A loop on a thread that has other work too, and goes on with that when this loop closes. */
  public static ThreadLoop sharing(ScheduledExecutorService oneThread) {
    return new ThreadLoop(oneThread, oneThread, false);
  }

  @Override
  public void execute(Runnable task) {
    try {
      if (!closed) {
        executor.execute(() -> run(task));
      }
    } catch (RejectedExecutionException justClosed) {
      // A closed loop drops its work, as a crash would.
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    scheduleRevocably(delay, task);
  }

  @Override
  public Runnable scheduleRevocably(Duration delay, Runnable task) {
    try {
      if (!closed) {
        Object key = new Object();
        timers.put(key, task);
        Future<?> timer = alarms.schedule(() -> ring(key), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> callOff(key, timer);
      }
    } catch (RejectedExecutionException justClosed) {
      // As in execute.
    }
    return () -> {};
  }

  private void callOff(Object key, Future<?> timer) {
    timers.remove(key);
    try {
      timer.cancel(false);
    } catch (RejectedExecutionException justClosed) {
      // A network thread is told of this by a task.
    }
  }

  @Override
  public void onNextBeat(Duration period, Runnable task) {
    long firstNanos = FIRST_BEAT_NANOS;
    if (period.compareTo(QUICK_BEAT) <= 0) {
      firstNanos += period.toNanos() * turn / TURNS;
    }
    schedule(period.minusNanos(Math.floorMod(nanos() - firstNanos, period.toNanos())), task);
  }

  private void ring(Object key) {
    if (executor.equals(alarms)) {
      runTimer(key);
    } else if (!closed) {
      executor.execute(() -> runTimer(key));
    }
  }

  private void runTimer(Object key) {
    Runnable task = timers.remove(key);
    if (task != null && !closed) {
      run(task);
    }
  }

  @Override
  public void checkOnLoop() {
    Thread owner = executor instanceof BorrowedThread borrowed ? borrowed.thread() : thread;
    if (owner != Thread.currentThread()) {
      var bug =
          new IllegalStateException(
              "Thread %s made a call that only %s may make"
                  .formatted(
                      Thread.currentThread().getName(),
                      owner == null ? "a loop" : "the loop on " + owner.getName()));
      // The caller may be a future's callback, which would swallow the exception.
      LOG.error("A call was made on the wrong thread", bug);
      throw bug;
    }
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long epochMillis() {
    return System.currentTimeMillis();
  }

  /** Like {@link #close}, but does not wait, so the loop's own thread may call it. */
  public void shutDown() {
    closed = true;
    timers.clear();
    if (ownsThread) {
      alarms.shutdown();
    } else if (executor instanceof BorrowedThread borrowed) {
      borrowed.end();
    }
  }

  /** Finishes the tasks that are due and drops the rest. Not for the loop's own thread. */
  @Override
  public void close() {
    shutDown();
    try {
      if (ownsThread) {
        alarms.awaitTermination(1, TimeUnit.MINUTES);
      } else {
        executor.execute(ended::countDown);
        ended.await(1, TimeUnit.MINUTES);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Runnable task) {
    if (ended.getCount() == 0) {
      return;
    }
    if (thread == null) {
      thread = Thread.currentThread();
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Fatal.halt("A task failed on " + Thread.currentThread().getName(), e);
    }
  }
}
