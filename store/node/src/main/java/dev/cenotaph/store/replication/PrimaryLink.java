package dev.cenotaph.store.replication;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;

/**
 * A replica's calls to its primary. Backups travel as an engine's files, so the link moves them
 * itself and the follower only says when. Every method is called on the follower's loop.
 */
public interface PrimaryLink {
  /** Hears one stream, on any thread. Pieces come once each and in order until the stream ends. */
  interface Receiver {
    void onPiece(LogPiece piece);

    void onEnd(ReplicationException why);
  }

  /** The replica's end of a stream. */
  interface Subscription {
    /** Asks for one more piece. None comes unasked. */
    void request();

    void cancel();
  }

  /** Hears how the fetching of a backup goes, on any thread. */
  interface SeedListener {
    void onProgress();

    /** Whether an operator has said to take the backup even if it is damaged. */
    boolean takesDamaged();

    /** The whole backup lies beside the data folder, ready to be swapped in. */
    void onFetched();

    /** Nothing of the backup is left. */
    void onFailure(IOException why);

    /** The backup is damaged, so it may not replace the replica's rows. Nothing of it is left. */
    void onDamaged(String damage);
  }

  /** Streams the primary's synced log from a position onwards. */
  Subscription follow(LogMarker from, Receiver receiver);

  /**
   * Fetches a backup that goes further than the position. It must be sound, unless it replaces no
   * rows and comes from an only copy, or the listener {@link SeedListener#takesDamaged}. It may
   * hold up the loop meanwhile.
   */
  void seed(LogMarker from, SeedListener listener);

  /** Offers this copy to a primary that has lost its log, and sends it if a repair wants it. */
  void offer() throws IOException;
}
