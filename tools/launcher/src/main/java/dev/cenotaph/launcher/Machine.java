package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.OperatingSystemMXBean;
import dev.cenotaph.core.Io;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a node's process may use.
 *
 * @param dedicated whether it is all for one node, and not shared with the folder's other nodes
 */
record Machine(int cores, long memoryMib, boolean dedicated) {
  private static final Pattern HOST_MEMORY = Pattern.compile("MemTotal: *([0-9]+) kB");

  /** The JVM gives a container's limits in place of the host's size, where they are lower. */
  static Machine shared() {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new Machine(Runtime.getRuntime().availableProcessors(), bytes >> 20, false);
  }

  /** A memory limit around a node in the foreground is that node's own. A whole host is not. */
  static Machine ofForegroundNode() {
    Machine seen = shared();
    Matcher host = HOST_MEMORY.matcher(Io.call(() -> Files.readString(Path.of("/proc/meminfo"))));
    checkState(host.find(), "/proc/meminfo has no MemTotal");
    boolean limited = seen.memoryMib < Long.parseLong(host.group(1)) >> 10;
    return new Machine(seen.cores, seen.memoryMib, limited);
  }
}
