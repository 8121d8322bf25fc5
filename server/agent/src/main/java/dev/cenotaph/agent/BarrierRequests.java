package dev.cenotaph.agent;

import java.io.IOException;
import java.util.List;

/**
 * Lets the apps of an {@link ExternalStore} ask for barriers through the store itself, so that they
 * rely on no clock and need no connection to the agent. Its engine is a {@link
 * dev.cenotaph.participant.MirroredEngine}.
 *
 * <p>An app leaves a random name in the store. The agent takes it, passes a barrier, and leaves the
 * answer under that name. So the barrier began after the app asked, whatever became of the store
 * meanwhile. One thread calls both methods.
 */
public interface BarrierRequests {
  /** Takes some names that apps have left. It waits for one, but for a second at most. */
  List<String> takeRequests() throws IOException;

  /** Tells those apps that the store's fences must have reached this position. */
  void answerRequests(List<String> names, long position) throws IOException;
}
