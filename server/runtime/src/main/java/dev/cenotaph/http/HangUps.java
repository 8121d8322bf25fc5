package dev.cenotaph.http;

import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;

/** Notices a caller that has given up. Jetty does not, as it reads nothing while a call is open. */
public final class HangUps {
  private static final int PROBES = 32;
  private static final int PROBE_BYTES = 1024;

  private HangUps() {}

  /**
   * Whether the caller has closed the connection. Only for a call whose body has been read to its
   * end. It does not block.
   */
  public static boolean callerLeft(Context context) {
    EndPoint socket =
        Exchange.of(context).request().getConnectionMetaData().getConnection().getEndPoint();
    ByteBuffer unread = BufferUtil.allocate(PROBE_BYTES);
    try {
      for (int i = 0; i < PROBES; i++) {
        int read = socket.fill(unread);
        if (read <= 0) {
          return read < 0;
        }
        // That was part of a pipelined request, which its sender repeats on a new connection.
        context.header(Header.CONNECTION, "close");
        BufferUtil.clear(unread);
      }
      return false;
    } catch (IOException broken) {
      return true;
    }
  }
}
