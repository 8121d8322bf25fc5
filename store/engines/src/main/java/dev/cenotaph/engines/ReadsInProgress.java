package dev.cenotaph.engines;

import dev.cenotaph.core.Io;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Lets a purge wait for the reads that may still need the files that it has replaced. */
public final class ReadsInProgress {
  /** A purge puts a new lock here and waits on the old, so that no reader waits for a slow one. */
  private volatile ReadWriteLock readers = new ReentrantReadWriteLock();

  public <T> T reading(Io.Call<T> work) throws IOException {
    while (true) {
      ReadWriteLock present = readers;
      if (present.readLock().tryLock()) {
        try {
          if (present == readers) {
            return work.call();
          }
        } finally {
          present.readLock().unlock();
        }
      }
    }
  }

  /** Waits for the reads that began before this call. One thread at a time may call. */
  public void awaitEarlier() {
    Lock earlier = readers.writeLock();
    readers = new ReentrantReadWriteLock();
    earlier.lock();
    try {
      // Holding the lock is the wait.
    } finally {
      earlier.unlock();
    }
  }
}
