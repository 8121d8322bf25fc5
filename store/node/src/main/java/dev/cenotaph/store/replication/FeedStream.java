package dev.cenotaph.store.replication;

import dev.cenotaph.store.v1.LogPiece;

/** The primary's end of a {@link PrimaryLink#follow} call. It is used on the feed's loop. */
public interface FeedStream {
  /** Whether the replica has room. The stream's owner calls {@link LogFeed#wake} once it has. */
  boolean isReady();

  /** Whether the replica has gone. That too is followed by {@link LogFeed#wake}. */
  boolean isCancelled();

  void send(LogPiece piece);

  /** The feed's last call, which it makes even if the replica has gone. */
  void end(ReplicationException why);
}
