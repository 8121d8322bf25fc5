package dev.cenotaph.launcher;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Starts nodes, and kills them again unless it succeeds before it is closed or the JVM ends. */
final class Startup implements AutoCloseable {
  private final List<LocalNode> started = new ArrayList<>();
  private final ExitGuard guard = new ExitGuard(this::abandon);
  private boolean abandoned;

  synchronized void start(LocalNode node) throws IOException {
    if (abandoned) {
      throw new IOException("Interrupted");
    }
    if (node.start()) {
      started.add(node);
    }
  }

  synchronized void succeed() {
    started.clear();
  }

  private synchronized void abandon() {
    abandoned = true;
    LocalNode.killAll(started);
  }

  @Override
  public void close() {
    guard.close();
  }
}
