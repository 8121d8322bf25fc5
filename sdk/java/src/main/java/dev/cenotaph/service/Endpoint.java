package dev.cenotaph.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The routes under {@link #PREFIX}, which the hubs call. It is a handler for the JDK's server, and
 * any other can call {@link #respond}. Thread-safe.
 */
public final class Endpoint implements HttpHandler {
  public static final String PREFIX = "/cenotaph/v1/";

  private static final Logger LOG = System.getLogger(Endpoint.class.getName());
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MOST_BODY_BYTES = 16 << 20;

  /** Its type is {@code application/json}. */
  @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
  public record Response(int status, byte[] body) {}

  private final Service service;
  private final HubCalls calls;
  private final byte[] authorization;
  private final @Nullable TestRoutes test;

  /** {@code token} is the one that the hubs must show. */
  public Endpoint(Service service, String token) {
    this(service, token, null);
  }

  public Endpoint(Service service, String token, @Nullable TestRoutes test) {
    if (!token.strip().matches("[ -~]+")) {
      throw new IllegalArgumentException("The hubs' token must be printable ASCII, and not empty");
    }
    this.service = service;
    this.test = test;
    calls = new HubCalls(service);
    authorization = ("Bearer " + token.strip()).getBytes(UTF_8);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          respond(
              exchange.getRequestMethod(),
              exchange.getRequestURI().getPath(),
              exchange.getRequestHeaders().getFirst("Authorization"),
              exchange.getRequestBody());
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(response.status, response.body.length);
      exchange.getResponseBody().write(response.body);
    }
  }

  /**
   * Answers one request.
   *
   * @param path it begins with {@link #PREFIX}
   * @param shown the request's Authorization header
   */
  public Response respond(String method, String path, @Nullable String shown, InputStream body)
      throws IOException {
    Answer answer =
        shown != null && MessageDigest.isEqual(authorization, shown.getBytes(UTF_8))
            ? answer(method, path.startsWith(PREFIX) ? path.substring(PREFIX.length()) : "", body)
            : Answer.failed(401, "Send the service's bearer token");
    return new Response(answer.status(), JSON.writeValueAsBytes(answer.body()));
  }

  private Answer answer(String method, String call, InputStream body) throws IOException {
    try {
      if (!method.equals("POST")) {
        return method.equals("GET") && call.equals("state") ? calls.state() : Answer.NO_SUCH_CALL;
      }
      Fields fields = parse(body);
      return test != null && call.startsWith("test/")
          ? test(test, call, fields)
          : calls.post(call, fields);
    } catch (Fields.BadRequest e) {
      return Answer.failed(400, e.getMessage());
    } catch (SQLException | RuntimeException e) {
      // The database's error can quote the address that was looked up.
      LOG.log(
          Level.ERROR,
          "A hub's call failed with " + e.getClass().getName(),
          call.equals("resolve") ? null : e);
      return Answer.failed(500, "The call failed. See the service's log");
    }
  }

  private static Fields parse(InputStream body) throws IOException {
    byte[] bytes = body.readNBytes(MOST_BODY_BYTES + 1);
    if (bytes.length > MOST_BODY_BYTES) {
      throw new Fields.BadRequest("The body may have at most 16 MiB");
    }
    try {
      return new Fields(JSON.readTree(bytes));
    } catch (JsonProcessingException e) {
      throw new Fields.BadRequest("The body is not JSON");
    }
  }

  private Answer test(TestRoutes routes, String call, Fields body) throws SQLException {
    try {
      switch (call) {
        case "test/write" ->
            service.write(body.subject(), body.number("generation"), tx -> fill(routes, tx, body));
        case "test/read" -> {
          Long rows =
              service
                  .<Long>read(
                      body.subject(), tx -> service.rows().tables().count(tx, body.subject()))
                  .value();
          return Answer.ok(Map.of("rows", rows == null ? 0 : rows));
        }
        case "test/backup" -> routes.backup();
        case "test/restore" -> routes.restore();
        default -> {
          return Answer.NO_SUCH_CALL;
        }
      }
      return Answer.ok(Map.of());
    } catch (RefusedException | UnavailableException e) {
      return Answer.failed(e instanceof RefusedException ? 409 : 503, e.getMessage());
    }
  }

  private static boolean fill(TestRoutes routes, Connection tx, Fields body) throws SQLException {
    routes.fill(tx, body.subject());
    try {
      Thread.sleep(body.number("hold_ms"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return true;
  }
}
