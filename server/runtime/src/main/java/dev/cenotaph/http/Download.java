package dev.cenotaph.http;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** The body of a long answer, which takes no more bytes once the caller's token is revoked. */
public final class Download extends FilterOutputStream {
  private final Context context;

  private Download(Context context) throws IOException {
    super(context.res().getOutputStream());
    this.context = context;
  }

  public static OutputStream to(Context context) throws IOException {
    return new Download(context);
  }

  /**
   * For an export, whose length is not known beforehand and whose lines do not show the end. It
   * turns away a caller that would get no body, or could not tell a short one from a whole one.
   */
  public static void requireChunks(Context context) {
    if (context.method().equals(HandlerType.HEAD)) {
      context.header(Header.ALLOW, "GET");
      throw new Problem(405, "An export takes GET");
    }
    if (!context.protocol().equals("HTTP/1.1")) {
      throw new Problem(
          505,
          "An export needs HTTP/1.1, since over HTTP/1.0 one that failed would look whole. Behind"
              + " nginx, set \"proxy_http_version 1.1\"");
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Routes.recheck(context);
    out.write(bytes, offset, length);
  }
}
