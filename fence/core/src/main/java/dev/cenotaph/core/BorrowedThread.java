package dev.cenotaph.core;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order, on a thread that it borrows from the process's pool for its name. The pool
 * has no limit, so a task that hangs holds up only those behind it. Thread-safe.
 *
 * <p>A few may keep their threads while they wait for more. In a process with few loops, each busy
 * one thus has a thread of its own, and in one with thousands they take turns.
 */
final class BorrowedThread implements Executor {

  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Semaphore MAY_WAIT = new Semaphore(24);

  /** A thread keeps its name for life, since profiles and priorities go by that. */
  private static final Map<String, Executor> POOLS = new ConcurrentHashMap<>();

  private final Executor pool;
  private final Lock lock = new ReentrantLock();
  private final Condition arrived = lock.newCondition();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean borrowing;
  private boolean ending;
  private volatile @Nullable Thread thread;

  BorrowedThread(String name) {
    pool = POOLS.computeIfAbsent(name, BorrowedThread::newPool);
  }

  private static Executor newPool(String name) {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        IDLE_NANOS,
        TimeUnit.NANOSECONDS,
        new SynchronousQueue<>(),
        new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build());
  }

  /** The thread that it has at the moment, if any. */
  @Nullable Thread thread() {
    return thread;
  }

  /** Says that no more tasks are expected, so that it gives its thread back at once. */
  void end() {
    lock.lock();
    try {
      ending = true;
      arrived.signal();
    } finally {
      lock.unlock();
    }
  }

  /** The task must not throw. */
  @Override
  public void execute(Runnable task) {
    lock.lock();
    try {
      tasks.add(task);
      if (borrowing) {
        arrived.signal();
        return;
      }
      borrowing = true;
    } finally {
      lock.unlock();
    }
    pool.execute(this::work);
  }

  private void work() {
    thread = Thread.currentThread();
    for (Runnable task = next(); task != null; task = next()) {
      task.run();
    }
  }

  /** Null means that the thread has been given back. */
  private @Nullable Runnable next() {
    // A task's interrupt is not meant for the next.
    Thread.interrupted();
    lock.lock();
    try {
      if (tasks.isEmpty() && MAY_WAIT.tryAcquire()) {
        awaitTask();
      }
      if (tasks.isEmpty()) {
        thread = null;
        borrowing = false;
      }
      return tasks.poll();
    } finally {
      lock.unlock();
    }
  }

  private void awaitTask() {
    try {
      for (long left = IDLE_NANOS; left > 0 && tasks.isEmpty() && !ending; ) {
        left = arrived.awaitNanos(left);
      }
    } catch (InterruptedException late) {
      // It was meant for a task that has ended, and only cuts the wait short.
    } finally {
      MAY_WAIT.release();
    }
  }
}
