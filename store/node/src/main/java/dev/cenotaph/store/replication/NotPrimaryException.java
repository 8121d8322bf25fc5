package dev.cenotaph.store.replication;

/** A request that only a shard's primary can answer has reached another copy. */
public final class NotPrimaryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotPrimaryException() {
    super("This node is not the shard's primary", null, false, false);
  }
}
