package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A deterministic state machine that a group replicates. Its methods are called one at a time.
 *
 * <p>Every start begins with {@link #reset} or {@link #restore}, and then applies the committed
 * commands that follow, so a machine need sync nothing but its snapshots.
 */
public interface Machine {
  /** Applies a committed command and returns its answer. Indexes rise, with gaps. */
  ByteString apply(long index, ByteString command);

  /**
   * Fills an empty folder with files that hold the present state and never change again. They may
   * be hard links. The caller syncs them.
   */
  void snapshot(Path folder) throws IOException;

  /** Replaces the state with a snapshot's, leaving the snapshot's files as they are. */
  void restore(Path folder) throws IOException;

  /** Replaces the state with the empty one. */
  void reset() throws IOException;
}
