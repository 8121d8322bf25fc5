package dev.cenotaph.console;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.net.URL;
import java.util.Map;
import java.util.function.Consumer;

/** Serves the console. Its files hold no data, so they need no token; every call it makes does. */
public final class ConsoleFiles implements Consumer<Routes> {
  /** Trusted Types make the browser refuse to turn any string into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html",
          "css", "text/css",
          "js", "text/javascript",
          "svg", "image/svg+xml");

  @Override
  public void accept(Routes routes) {
    routes.open("/", context -> context.redirect("/console/"));
    routes.open("/console", context -> serve(context, "index.html"));
    routes.open("/console/{file}", context -> serve(context, context.pathParam("file")));
  }

  private static void serve(Context context, String name) throws IOException {
    String type = TYPES.get(Files.getFileExtension(name));
    URL file =
        name.matches("[a-z-]+\\.[a-z]+")
            ? ConsoleFiles.class.getResource("/console/" + name)
            : null;
    if (file == null || type == null) {
      throw new Problem(404, "The console has no such file");
    }
    context
        .header(Header.CONTENT_SECURITY_POLICY, POLICY)
        .header(Header.X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(Header.REFERRER_POLICY, "no-referrer")
        .header(Header.CACHE_CONTROL, "no-cache")
        .contentType(type + "; charset=utf-8")
        .result(Resources.toByteArray(file));
  }
}
