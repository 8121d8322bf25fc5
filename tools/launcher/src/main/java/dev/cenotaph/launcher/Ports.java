package dev.cenotaph.launcher;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The run of loopback ports that a cluster on one machine listens on. */
public final class Ports {
  public static final int DEFAULT_BASE = 7400;

  static final String LOOPBACK = "127.0.0.1";
  static final int HIGHEST = 65_535;

  /** HTTP, gRPC and frames. */
  static final int PER_STORE_NODE = 3;

  /** Those three, and one for each Raft group. */
  static final int PER_AUTHORITY_NODE = 5;

  // Below Linux's ephemeral range, where an outgoing connection could take a stopped node's port.
  public static final int SEARCH_FROM = 10_000;
  public static final int SEARCH_TO = 20_000;
  private static final int SEARCH_TRIES = 100;

  private Ports() {}

  public static int needed(Topology topology) {
    return topology.places().stream().mapToInt(PlannedNode::ports).sum();
  }

  /** A base port from which all that the topology needs are free just now. */
  public static int findFree(Topology topology) throws IOException {
    return findFree(topology, SEARCH_FROM, SEARCH_TO);
  }

  /** The same, among the ports from {@code from} to just below {@code to}. */
  public static int findFree(Topology topology, int from, int to) throws IOException {
    return ThreadLocalRandom.current()
        .ints(SEARCH_TRIES, from, to - needed(topology))
        .filter(base -> firstTaken(base, needed(topology)).isEmpty())
        .findFirst()
        .orElseThrow(
            () -> new IOException("Found no " + needed(topology) + " free ports in a row"));
  }

  /** The first port of a new node on this machine, from {@code lowest} up. */
  static int nextFor(PlannedNode node, int lowest, GivenPorts given) {
    return IntStream.rangeClosed(lowest, HIGHEST + 1 - node.ports())
        .filter(port -> !given.bars(node, LOOPBACK, port))
        .filter(port -> firstTaken(port, node.ports()).isEmpty())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No port is free above the cluster's"));
  }

  static OptionalInt firstTaken(int base, int count) {
    return IntStream.range(base, base + count).filter(port -> !isFree(port)).findFirst();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddresses.forString(LOOPBACK), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
