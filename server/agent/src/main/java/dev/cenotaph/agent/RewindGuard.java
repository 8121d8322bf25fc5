package dev.cenotaph.agent;

import dev.cenotaph.core.Io;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Notices a store that is rolled back beneath a running node. The store keeps a serial number with
 * its data, and raises it whenever it saves progress or fences. Thread-safe.
 */
public final class RewindGuard {
  private final AtomicLong floor = new AtomicLong();
  private volatile boolean rewound;

  /** Notes a serial number that the store has committed. */
  public void committed(long serial) {
    floor.accumulateAndGet(serial, Math::max);
  }

  /**
   * Throws if the store is older than it has been, and from then on.
   *
   * @param serial reads the number, inside the transaction that is to be guarded
   */
  public void check(Io.Call<Long> serial) throws IOException {
    // Taken first, because another thread may commit a higher one while this one reads.
    long least = floor.get();
    if (serial.call() < least) {
      rewound = true;
    }
    if (rewound) {
      throw new IOException("The store has been rolled back");
    }
  }

  public boolean rewound() {
    return rewound;
  }
}
