package dev.cenotaph.http;

import com.google.common.io.Resources;
import dev.cenotaph.protocol.config.Role;
import java.net.URL;

/** Serves the OpenAPI file, and the calls that this node really has, which vary by its kind. */
final class ApiDescription {
  private ApiDescription() {}

  static void addTo(Routes routes) {
    URL file = Resources.getResource(ApiDescription.class, "/openapi.yaml");
    routes.open(
        "/openapi.yaml",
        context -> context.contentType("application/yaml").result(Resources.toByteArray(file)));
    routes.get(
        "/v1/routes",
        context -> Bodies.write(context, new Listing<>(routes.guarded(), null)),
        Role.OPERATOR,
        Role.AUDITOR,
        Role.WRITER);
  }
}
