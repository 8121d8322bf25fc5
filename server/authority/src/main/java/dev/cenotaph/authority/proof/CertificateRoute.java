package dev.cenotaph.authority.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.proof.CertificatePage;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.protocol.v1.Erasure;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Signs a fresh certificate, and answers with it as JSON or as a printable page. */
record CertificateRoute(Certifier certifier, Keys keys) implements Handler {
  @Override
  public void handle(Context context) {
    Calls.allowParameters(context, "format");
    String format = Objects.requireNonNullElse(context.queryParam("format"), "json");
    checkArgument(
        format.equals("json") || format.equals("html"), "The format must be json or html");
    Erasure erasure = Calls.erasure(certifier.trail().authority(), context);
    Certifier.Statement statement = certifier.certify(erasure);
    JsonNode certificate =
        keys.issue(
            DocumentType.CERTIFICATE,
            statement,
            signed -> new CertificateShelf(certifier.trail()).keep(statement, signed));
    boolean html = format.equals("html");
    String body = html ? CertificatePage.of(certificate) : certificate.toPrettyString() + "\n";
    context
        .header(Header.CACHE_CONTROL, "no-store")
        .contentType(html ? "text/html; charset=utf-8" : ContentType.JSON)
        .result(body.getBytes(StandardCharsets.UTF_8));
  }
}
