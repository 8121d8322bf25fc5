package dev.cenotaph.protocol.capacity;

/** A call got no room in time. It has had no effect, and may be made again. */
public final class OverloadedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OverloadedException(String resource) {
    super("The node has no " + resource + " free for this call; try again", null, false, false);
  }
}
