package dev.cenotaph.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.DocumentCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ProofCalls;
import dev.cenotaph.proof.CertificatePage;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificate",
    description =
        "Fetch the signed certificate of a subject's latest erasure, once it is complete.",
    footer = {
      "  cenotaph certificate cus-1042 -o certificate.json --dir run",
      "  cenotaph certificate --erasure 17 --html -o certificate.html --dir run"
    })
public final class CertificateCommand extends DocumentCommand {
  @Parameters(paramLabel = "SUBJECT", arity = "0..1", description = "A subject's id.")
  @Nullable String subject;

  @Option(
      names = "--erasure",
      paramLabel = "ID",
      description = "An erasure's id, or that of the held request that started it.")
  @Nullable String erasureId;

  @Option(names = "--html", description = "A printable page instead of JSON.")
  boolean html;

  @Option(
      names = "--issued",
      paramLabel = "N",
      description =
          "One that was issued earlier, even if the erasure is partial again. The first is 1.")
  @Nullable Integer issued;

  @Override
  protected void run() throws IOException {
    HttpApi api = httpApi();
    String id = erasure(api);
    ProofCalls calls = new ProofCalls(api);
    byte[] document =
        issued != null
            ? earlier(api, id, issued)
            : html ? calls.certificatePage(id) : calls.certificate(id);
    deliver(
        "the certificate of erasure " + id,
        document,
        () -> html ? Map.of("html", new String(document, UTF_8)) : Json.MAPPER.readTree(document));
  }

  private byte[] earlier(HttpApi api, String id, int number) throws IOException {
    JsonNode kept = api.get("/v1/erasures/" + id + "/certificates").path("items");
    if (!kept.has(number - 1)) {
      throw new Failure(
          Failure.Kind.REFUSED, "Erasure " + id + " has " + kept.size() + " kept certificate(s)");
    }
    JsonNode one = kept.get(number - 1);
    return (html ? CertificatePage.of(one) : one.toPrettyString() + "\n").getBytes(UTF_8);
  }

  private String erasure(HttpApi api) throws IOException {
    if (erasureId != null) {
      checkArgument(subject == null, "Give a subject or --erasure, not both");
      checkArgument(erasureId.matches("h?[0-9]{1,18}"), "An erasure's id is like 17, or h3");
      return erasureId;
    }
    checkArgument(subject != null, "Give a subject, or --erasure ID");
    List<Long> erasures = api.erasuresOf(subject);
    if (erasures.isEmpty()) {
      throw new Failure(Failure.Kind.REFUSED, subject + " has never been erased");
    }
    return erasures.get(erasures.size() - 1).toString();
  }
}
