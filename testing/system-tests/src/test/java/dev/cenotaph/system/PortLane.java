package dev.cenotaph.system;

import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * This JVM's share of the ports. A stopped node's ports look free, so every test JVM on the
 * machine, of this build or another, keeps to a lane of its own. It holds the lane's first port.
 */
final class PortLane {
  private static final int PORTS = 250;

  /** The end of a lane is left for the nodes that a test adds to its cluster. */
  private static final int SPARE_PORTS = 50;

  /** Above the ports that the launcher searches, and below those of outgoing connections. */
  private static final int FIRST = Integer.getInteger("system.firstPort", 25_000);

  private static final int END = FIRST + 31 * PORTS;
  private static final ServerSocket HELD = claim();

  private PortLane() {}

  static int findFree(Topology topology) throws IOException {
    return Ports.findFree(
        topology, HELD.getLocalPort() + 1, HELD.getLocalPort() + PORTS - SPARE_PORTS);
  }

  /** The first of the ports that no cluster is laid out on. */
  static int firstSpare() {
    return HELD.getLocalPort() + PORTS - SPARE_PORTS + 1;
  }

  private static ServerSocket claim() {
    for (int first = FIRST; first < END; first += PORTS) {
      if (first <= KeptFolders.TURN_PORT && KeptFolders.TURN_PORT < first + PORTS) {
        continue;
      }
      try {
        return new ServerSocket(first, 1, InetAddress.getLoopbackAddress());
      } catch (IOException taken) {
        // The next lane may be free.
      }
    }
    throw new IllegalStateException("Every lane of ports is taken");
  }
}
