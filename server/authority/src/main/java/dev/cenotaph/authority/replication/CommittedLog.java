package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** The entries that this node has applied in one group. Any thread may call. */
public interface CommittedLog {
  LogPosition end();

  /**
   * Gives the reader each command after a position, with its index, until it has reached {@code
   * through} or read about {@code maxBytes}. It may wait for the disk.
   *
   * @return where it stopped, or empty if the log no longer continues from that position
   */
  Optional<LogPosition> read(
      LogPosition after, long through, long maxBytes, ObjLongConsumer<ByteString> reader)
      throws IOException;
}
