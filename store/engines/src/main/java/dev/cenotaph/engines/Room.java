package dev.cenotaph.engines;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Free space that a rewrite has claimed. A rewrite that filled the disk would fail the store's next
 * write, and so end the node. A node's shards share its disk, so claims count across the process.
 */
public final class Room {
  /** What rewrites leave free, for the writes that go on meanwhile. */
  public static final long SPARE_BYTES = 8 << 20;

  private static final AtomicLong CLAIMED_BYTES = new AtomicLong();

  private final LongSupplier freeBytes;
  private final AtomicLong bytes = new AtomicLong();

  /** Holds no claim yet. */
  public Room(LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
  }

  /** A rewrite, or one step of it. */
  public interface Writing {
    void run() throws IOException;
  }

  /** Runs what writes at most this much, or throws if that may not fit. */
  public void use(long needed, String purpose, Writing writing) throws IOException {
    if (!claim(needed)) {
      throw lacking(needed, purpose);
    }
    try {
      writing.run();
    } finally {
      release();
    }
  }

  /** Replaces any earlier claim, and says whether there is room. */
  public boolean claim(long needed) {
    release();
    synchronized (CLAIMED_BYTES) {
      // Read first, since a rewrite that ends meanwhile has used its claim.
      long claimed = CLAIMED_BYTES.get();
      if (freeBytes.getAsLong() < claimed + needed + SPARE_BYTES) {
        return false;
      }
      CLAIMED_BYTES.addAndGet(needed);
      bytes.addAndGet(needed);
      return true;
    }
  }

  public void release() {
    CLAIMED_BYTES.addAndGet(-bytes.getAndSet(0));
  }

  public static IOException lacking(long needed, String purpose) {
    return new Lack(needed, purpose);
  }

  /** Work that was not begun, or not finished, for want of room. */
  public static final class Lack extends IOException {
    private static final long serialVersionUID = 1;

    private final long neededBytes;

    private Lack(long neededBytes, String purpose) {
      super(String.format(Locale.ROOT, "No space left to %s (%d MiB)", purpose, neededBytes >> 20));
      this.neededBytes = neededBytes;
    }

    /** Whether the work would still not fit there. */
    public boolean standsIn(Room room) {
      boolean fits = room.claim(neededBytes);
      room.release();
      return !fits;
    }
  }
}
