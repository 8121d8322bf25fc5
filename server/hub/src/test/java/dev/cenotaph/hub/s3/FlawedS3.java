package dev.cenotaph.hub.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Just enough of an S3 server for the probe's one key, with one flaw. */
final class FlawedS3 implements AutoCloseable {
  enum Flaw {
    DROPS_IF_NONE_MATCH,
    SIGNS_NO_HEADER,
    DROPS_IF_MATCH,
    HANGS_UP_ONCE_AND_SIGNS_NO_HEADER,
    MATCHES_A_MISSING_OBJECT,
    CHECKS_ONLY_AT_THE_START,
    IS_STOPPING,
    LISTS_NOTHING,
    HIDES_ITS_VERSIONING
  }

  /** The probe makes this many placeholders, and sends the last one's fill slowly. */
  private static final int PLACEHOLDERS = 3;

  private final Flaw flaw;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger placeholders = new AtomicInteger();
  private final CountDownLatch slowFillJudged = new CountDownLatch(1);
  private volatile String key = "";

  /** Empty while there is no object. */
  private volatile String tag = "";

  FlawedS3(Flaw flaw) throws IOException {
    this.flaw = flaw;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::answer);
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      String path = call.getRequestURI().getPath().replaceFirst("/[^/]+/?", "");
      if (flaw == Flaw.HIDES_ITS_VERSIONING) {
        if (path.endsWith("/")) {
          status(call, 200);
          return;
        }
        if (call.getRequestURI().toString().contains("?versioning")) {
          status(call, 403);
          return;
        }
      }
      switch (call.getRequestMethod()) {
        case "PUT" -> {
          key = path;
          status(call, put(call));
        }
        case "HEAD" ->
            status(call, (path.isEmpty() ? flaw != Flaw.IS_STOPPING : !tag.isEmpty()) ? 200 : 404);
        case "GET" -> {
          boolean listed = !tag.isEmpty() && flaw != Flaw.LISTS_NOTHING;
          document(
              call,
              "<ListVersionsResult><IsTruncated>false</IsTruncated>"
                  + (listed ? "<Version><Key>" + key + "</Key></Version>" : "")
                  + "</ListVersionsResult>");
        }
        default -> {
          if (placeholders.get() == PLACEHOLDERS) {
            Uninterruptibles.awaitUninterruptibly(slowFillJudged);
          }
          tag = "";
          document(call, "<DeleteResult/>");
        }
      }
    }
  }

  private int put(HttpExchange call) throws IOException {
    int status = judge(call.getRequestHeaders());
    call.getRequestBody().readAllBytes();
    if (status == 200) {
      tag = UUID.randomUUID().toString();
    }
    return status;
  }

  private int judge(Headers headers) throws IOException {
    if (headers.containsKey("If-None-Match")) {
      placeholders.addAndGet(tag.isEmpty() ? 1 : 0);
      return tag.isEmpty() || flaw == Flaw.DROPS_IF_NONE_MATCH ? 200 : 412;
    }
    if (!headers.containsKey("If-Match")) {
      boolean hangsUp = flaw == Flaw.HANGS_UP_ONCE_AND_SIGNS_NO_HEADER;
      if (hangsUp && placeholders.get() == 1) {
        throw new IOException("Hanging up");
      }
      return hangsUp || flaw == Flaw.SIGNS_NO_HEADER ? 200 : 403;
    }
    boolean matches =
        tag.isEmpty()
            ? flaw == Flaw.MATCHES_A_MISSING_OBJECT
            : tag.equals(headers.getFirst("If-Match"));
    if (placeholders.get() == PLACEHOLDERS) {
      slowFillJudged.countDown();
    }
    return matches || flaw == Flaw.DROPS_IF_MATCH ? 200 : 412;
  }

  private void status(HttpExchange call, int status) throws IOException {
    call.getResponseHeaders().add("ETag", tag);
    call.getResponseHeaders().add("Connection", "close");
    call.sendResponseHeaders(status, -1);
  }

  private static void document(HttpExchange call, String xml) throws IOException {
    call.getRequestBody().readAllBytes();
    call.getResponseHeaders().add("Connection", "close");
    call.sendResponseHeaders(200, xml.length());
    call.getResponseBody().write(xml.getBytes(UTF_8));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
