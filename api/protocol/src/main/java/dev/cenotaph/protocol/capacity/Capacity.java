package dev.cenotaph.protocol.capacity;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What all the ports of a node share.
 *
 * @param memory the bytes of requests and answers that calls hold
 * @param buffers the bytes that connections have received and not yet handed to a call, or have
 *     taken from one and not yet sent
 * @param fileBytes what a call holds of {@code memory} for an open file, which bounds those too
 */
public record Capacity(
    ConnectionTable connections, ResourcePool memory, ResourcePool buffers, long fileBytes) {
  /** An answer or a request of up to this size does not wait behind larger ones. */
  public static final int SMALL_BYTES = 32 << 10;

  /** An answer of up to this size costs less than its call, and is charged only if it must wait. */
  public static final int TINY_BYTES = 2 << 10;

  /** One connection is allowed for this much heap, and takes about a quarter of it with TLS. */
  private static final int HEAP_PER_CONNECTION = 128 << 10;

  private static final int HEAP_PER_WAITING_CALL = 32 << 10;

  /** There must be room for a few of the longest messages. */
  private static final long LEAST_BUFFER_BYTES = 64 << 20;

  private static final Capacity PROCESS = of(Runtime.getRuntime().maxMemory(), maxFiles());

  public static Capacity ofProcess() {
    return PROCESS;
  }

  /**
   * Connections get half of the files and calls an eighth, which leaves the rest to the node's
   * data. Calls get a sixth of the heap, since an answer is copied once or twice on its way out.
   */
  public static Capacity of(long heapBytes, long files) {
    long memoryBytes = heapBytes / 6;
    long waiting = heapBytes / HEAP_PER_WAITING_CALL;
    return new Capacity(
        new ConnectionTable((int) Math.min(files / 2, heapBytes / HEAP_PER_CONNECTION)),
        new ResourcePool("memory", memoryBytes, waiting),
        new ResourcePool("buffers", Math.max(LEAST_BUFFER_BYTES, heapBytes / 4), 0),
        memoryBytes / Math.max(1, files / 8));
  }

  private static long maxFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
