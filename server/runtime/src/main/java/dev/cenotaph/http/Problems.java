package dev.cenotaph.http;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.protocol.capacity.OverloadedException;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.HttpResponseException;
import io.javalin.http.MethodNotAllowedResponse;
import java.nio.ByteBuffer;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns every failure into problem details: a handler's, Javalin's and Jetty's. */
final class Problems {
  private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

  private Problems() {}

  static void install(JavalinConfig javalin, Routes routes) {
    routes.explain(Problem.class, problem -> problem);
    routes.explain(OverloadedException.class, Problems::overloaded);
    routes.explain(IllegalArgumentException.class, e -> new Problem(400, e.getMessage()));
    javalin.routes.exception(HttpResponseException.class, Problems::answerForJavalin);
    javalin.routes.exception(Exception.class, Problems::answerUnexpected);
    javalin.router.javaLangErrorHandler((response, e) -> Fatal.halt("An HTTP call failed", e));
    javalin.jetty.modifyServer(server -> server.setErrorHandler(Problems::answerForJetty));
  }

  static Problem overloaded(OverloadedException e) {
    return new Problem(429, e.getMessage()).with("reason", "overloaded");
  }

  /** Writes a problem straight to Jetty's response, without Javalin. */
  static void write(Response response, Problem problem, Callback done) {
    response.setStatus(problem.status());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Problem.CONTENT_TYPE);
    response.write(true, ByteBuffer.wrap(problem.toJson()), done);
  }

  static void answer(Context context, Problem problem) {
    if (hasEnded(context)) {
      return;
    }
    if (context.res().isCommitted()) {
      // Ending the body in good order would pass a short answer off as a whole one.
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(problem);
      return;
    }
    context.res().resetBuffer();
    context.res().setContentLengthLong(-1);
    context.status(problem.status()).contentType(Problem.CONTENT_TYPE).result(problem.toJson());
  }

  /**
   * Whether Jetty has finished with the call, as when the node stopped before its result came.
   * Javalin hands an exception from here back to this class, for ever.
   */
  private static boolean hasEnded(Context context) {
    try {
      context.res().getStatus();
      return false;
    } catch (IllegalStateException recycled) {
      return true;
    }
  }

  private static void answerForJavalin(HttpResponseException e, Context context) {
    if (e instanceof MethodNotAllowedResponse) {
      context.header(Header.ALLOW, String.join(", ", e.getDetails().values()));
    }
    answer(context, new Problem(e.getStatus(), e.getMessage()));
  }

  private static void answerUnexpected(Exception e, Context context) {
    if (e instanceof HttpException malformed) {
      answer(context, new Problem(malformed.getCode(), malformed.getReason()));
      return;
    }
    // The route, because the request's own path may hold a row key.
    LOG.error("{} {} failed", context.method(), context.endpoint().path, e);
    answer(context, new Problem(500, "The node failed to answer; its log has the cause"));
  }

  private static boolean answerForJetty(Request request, Response response, Callback done) {
    Problem problem =
        new Problem(
            response.getStatus(), (String) request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    write(response, problem, done);
    return true;
  }
}
