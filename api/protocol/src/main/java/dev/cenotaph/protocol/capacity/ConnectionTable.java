package dev.cenotaph.protocol.capacity;

import static java.util.Comparator.comparingInt;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections to all of a node's ports. A new one is always accepted, since its caller
 * is not yet known, and at the limit another is evicted: the oldest of those that have shown no
 * token, from the address with the most of them, or else the longest idle of the token with the
 * most. The cluster's own nodes count towards the limit, and never make way.
 */
public final class ConnectionTable {
  /** How many cut connections may be still to close before accepting waits for them. */
  private static final int MAX_CLOSING = 32;

  private static final int CLOSING_PATIENCE_MS = 100;

  private record Owner(String name, boolean hasToken) {}

  private final int limit;
  private final Semaphore closingRoom = new Semaphore(MAX_CLOSING);

  // Guarded by this.
  private final Map<ClientConnection, Owner> owners = new HashMap<>();
  private final Map<Owner, Set<ClientConnection>> byOwner = new HashMap<>();
  private final Set<ClientConnection> nodes = new LinkedHashSet<>();
  private final Set<ClientConnection> closing = new LinkedHashSet<>();
  private int strangers;
  private long evictions;

  public ConnectionTable(int limit) {
    this.limit = limit;
  }

  /** Registers a new connection. It may block, so call it from a thread that only accepts. */
  public ClientConnection accept(@Nullable SocketAddress from) {
    String host = from instanceof InetSocketAddress at ? at.getHostString() : "";
    ClientConnection fresh = new ClientConnection(this);
    // Other threads close the sockets, and accepting faster than they do would use up the files.
    boolean paced =
        Uninterruptibles.tryAcquireUninterruptibly(
            closingRoom, CLOSING_PATIENCE_MS, TimeUnit.MILLISECONDS);
    ClientConnection evicted;
    synchronized (this) {
      evicted = size() < limit ? null : chooseToEvict();
      if (evicted != null && !paced) {
        fresh.cut();
        evictions++;
        return fresh;
      }
      add(fresh, new Owner(host, false));
      if (evicted != null) {
        remove(evicted);
        closing.add(evicted);
        evictions++;
      }
    }
    if (evicted != null) {
      evicted.cut();
    } else if (paced) {
      closingRoom.release();
    }
    return fresh;
  }

  public synchronized int size() {
    return owners.size() + nodes.size();
  }

  public synchronized long evictions() {
    return evictions;
  }

  synchronized void identified(ClientConnection connection, String tokenName) {
    if (remove(connection)) {
      add(connection, new Owner(tokenName, true));
    }
  }

  synchronized void trusted(ClientConnection connection) {
    if (remove(connection)) {
      nodes.add(connection);
    }
  }

  synchronized void closed(ClientConnection connection) {
    remove(connection);
    nodes.remove(connection);
    if (closing.remove(connection)) {
      closingRoom.release();
    }
  }

  /**
   * An eighth of the table is kept for connections that have shown no token yet, so that each has
   * time to do so.
   */
  private @Nullable ClientConnection chooseToEvict() {
    boolean hasToken = strangers <= limit / 8;
    return byOwner.entrySet().stream()
        .filter(group -> group.getKey().hasToken == hasToken)
        .map(Map.Entry::getValue)
        .max(comparingInt(Set::size))
        .map(group -> hasToken ? longestIdle(group) : group.iterator().next())
        .orElse(null);
  }

  private static ClientConnection longestIdle(Set<ClientConnection> group) {
    return Collections.min(group, (a, b) -> Long.signum(a.activeNanos() - b.activeNanos()));
  }

  private void add(ClientConnection connection, Owner owner) {
    owners.put(connection, owner);
    byOwner.computeIfAbsent(owner, first -> new LinkedHashSet<>()).add(connection);
    strangers += owner.hasToken ? 0 : 1;
  }

  private boolean remove(ClientConnection connection) {
    Owner owner = owners.remove(connection);
    if (owner == null) {
      return false;
    }
    byOwner.computeIfPresent(
        owner, (same, group) -> group.remove(connection) && group.isEmpty() ? null : group);
    strangers -= owner.hasToken ? 0 : 1;
    return true;
  }
}
