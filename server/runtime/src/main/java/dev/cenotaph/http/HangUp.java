package dev.cenotaph.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Finds out whether a caller has closed its connection. Jetty does not read a connection while its
 * call waits, and so would notice only after the answer.
 */
final class HangUp {
  private static final int READ_BYTES = 4096;
  private static final int MAX_READS = 16;

  private final Request request;
  private final Runnable lastOnConnection;
  private boolean stopped;

  /**
   * @param lastOnConnection is told if a look has used up bytes of a pipelined request. Its sender
   *     repeats that one once the connection has closed.
   */
  HangUp(Request request, Runnable lastOnConnection) {
    this.request = request;
    this.lastOnConnection = lastOnConnection;
  }

  /** Never blocks. The request's body must have been read to its end. */
  synchronized boolean happened() {
    if (stopped) {
      return true;
    }
    ByteBuffer unasked = BufferUtil.allocate(READ_BYTES);
    try {
      for (int i = 0; i < MAX_READS; i++) {
        BufferUtil.clear(unasked);
        int read = request.getConnectionMetaData().getConnection().getEndPoint().fill(unasked);
        if (read <= 0) {
          return read < 0;
        }
        lastOnConnection.run();
      }
      return false;
    } catch (IOException broken) {
      return true;
    }
  }

  /** The call has ended, and the connection is Jetty's to read again. */
  synchronized void stopLooking() {
    stopped = true;
  }
}
