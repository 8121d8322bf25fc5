package dev.cenotaph.protocol.rpc;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Says why a port cannot be opened: the system's own error, and the process that has the port. */
public final class ListenFailure {
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int INODE_COLUMN = 9;

  private ListenFailure() {}

  public static IOException of(String host, int port, Throwable cause) {
    Set<Path> sockets = socketsOn(port);
    String holder =
        ProcessHandle.allProcesses()
            .filter(process -> !sockets.isEmpty() && holdsAny(process, sockets))
            .findFirst()
            .map(
                process ->
                    ". Process %s (%s) has the port"
                        .formatted(process.pid(), process.info().command().orElse("unknown")))
            .orElse("");
    String error = Throwables.getRootCause(cause).getMessage();
    return new IOException(
        "Cannot listen on %s:%s: %s%s".formatted(host, port, error, holder), cause);
  }

  /** As the links in {@code /proc/PID/fd} name them. */
  private static Set<Path> socketsOn(int port) {
    String ending = String.format(Locale.ROOT, ":%04X", port);
    Set<Path> sockets = new HashSet<>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      try {
        for (String line : Files.readAllLines(Path.of(table))) {
          List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(line);
          if (columns.get(LOCAL_ADDRESS_COLUMN).endsWith(ending)) {
            sockets.add(Path.of("socket:[" + columns.get(INODE_COLUMN) + "]"));
          }
        }
      } catch (IOException absent) {
        // The system lacks this version of IP.
      }
    }
    return sockets;
  }

  private static boolean holdsAny(ProcessHandle process, Set<Path> sockets) {
    try {
      return MoreFiles.listFiles(Path.of("/proc/" + process.pid() + "/fd")).stream()
          .anyMatch(file -> isAny(file, sockets));
    } catch (IOException endedOrAnotherUsers) {
      return false;
    }
  }

  private static boolean isAny(Path file, Set<Path> sockets) {
    try {
      return sockets.contains(Files.readSymbolicLink(file));
    } catch (IOException closed) {
      return false;
    }
  }
}
