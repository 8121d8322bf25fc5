package dev.cenotaph.agent;

import java.io.IOException;
import java.util.Optional;

/**
 * An external store that two agents can serve, one in charge and one standing by. Its engine is a
 * {@link dev.cenotaph.participant.RemoteEngine}, which is what makes a takeover safe. The heartbeat
 * here decides only when one happens.
 *
 * <p>The heartbeat goes through the store, so agents that cannot reach each other do not compete,
 * and one that cannot reach the store is replaced.
 */
public interface SharedStore extends ExternalStore {
  /**
   * Changes what {@link #lastBeat} gives, or throws if this agent has been shut out. It is called
   * several times a second from a thread of its own, and must not wait for a sweep or a purge.
   */
  void beat() throws IOException;

  /**
   * Reads the heartbeat, and leaves the agent in charge undisturbed. A standby calls it ten times a
   * second, and makes no other call that reaches the store until it takes over.
   */
  String lastBeat() throws IOException;

  /**
   * Where this agent is configured to find the store, such as a URL without its password. A second
   * agent takes over only at an address where it has seen the first one's heartbeat.
   */
  String address();

  @Override
  default Optional<SharedStore> asShared() {
    return Optional.of(this);
  }
}
