package dev.cenotaph.store.replication;

import java.io.IOException;

/** Why a primary does not, or no longer does, send a replica what it asked for. */
public final class ReplicationException extends IOException {
  private static final long serialVersionUID = 1;

  /** What the replica does next depends on this alone. */
  public enum Kind {
    /** The primary cannot be reached or does not serve, which says nothing about the replica. */
    AWAY,
    /** The primary has lost its log, and asks what the replica could give to a repair. */
    LOG_LOST,
    /** The log cannot supply the replica's next record, so the replica must fetch a backup. */
    NEEDS_SEED,
    /** The replica holds records that the log does not. */
    DIVERGED,
    /** The primary serves, but not this replica. */
    REFUSED
  }

  private final Kind kind;

  public ReplicationException(Kind kind, String why) {
    super(why);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }

  public String why() {
    return String.valueOf(getMessage());
  }
}
