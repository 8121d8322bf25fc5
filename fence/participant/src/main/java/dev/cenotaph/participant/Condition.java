package dev.cenotaph.participant;

/** Whether a node serves, and if not, why. */
public enum Condition {
  /** It waits for its incarnation, its first barrier, or its store to roll forward. */
  STARTING,
  /** Its data predates erasures that it must have swept, and it is sweeping them. */
  QUARANTINED,
  SERVING,
  /**
   * The authority has forgotten fences or other history that this node saw. It must be recovered.
   */
  DIVERGED,
  /** Another process has started as this node. This is final. */
  SUPERSEDED,
  /** The authority does not list this node's store. */
  UNREGISTERED,
  /** The node's configuration gives its store another number of shards than the registry does. */
  MISCONFIGURED
}
