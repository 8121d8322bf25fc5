package dev.cenotaph.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The calls for certificates, keys and the audit trail. Each fails with a {@link Failure}. */
public record ProofCalls(HttpApi api) {
  public byte[] certificate(String erasureId) throws IOException {
    return fetch("/v1/erasures/" + erasureId + "/certificate");
  }

  public byte[] certificatePage(String erasureId) throws IOException {
    return fetch("/v1/erasures/" + erasureId + "/certificate?format=html");
  }

  public String publicKey() throws IOException {
    return new String(fetch("/v1/public-key"), UTF_8);
  }

  /** The keys, with no record but that of the document with this digest. */
  public String publicKeyFor(String digest) throws IOException {
    return new String(fetch("/v1/public-key?digest=" + digest), UTF_8);
  }

  /** Gives the new key's id. */
  public String rotateKey() throws IOException {
    return api.postToAuthority("/v1/public-key/rotate").path("key_id").asText();
  }

  /** A large month takes minutes, so this waits as long as a download. */
  public byte[] report(String month) {
    var document = new ByteArrayOutputStream();
    api.download("/v1/reports/" + month, document);
    return document.toByteArray();
  }

  /** If this throws, the copy is incomplete. */
  public void reportAsCsv(String month, OutputStream to) throws IOException {
    api.download("/v1/reports/" + month + "?format=csv", to);
  }

  public byte[] checkpoint() throws IOException {
    return fetch("/v1/audit/checkpoint");
  }

  /** Gives every event that matches the parameters of {@code GET /v1/audit}. */
  public void search(Map<String, String> filters, Consumer<JsonNode> events) throws IOException {
    api.list(
        filters.entrySet().stream()
            .map(filter -> filter.getKey() + "=" + URLEncoder.encode(filter.getValue(), UTF_8))
            .collect(Collectors.joining("&", "/v1/audit?", "")),
        events);
  }

  /** Copies the audit trail that follows a checkpoint. If this throws, the copy is incomplete. */
  public void exportAudit(long afterCheckpoint, OutputStream to) throws IOException {
    api.download("/v1/audit/export?after=" + afterCheckpoint, to);
  }

  /** The whole audit trail, as it arrives. */
  public InputStream auditExport() {
    return api.askAuthority("/v1/audit/export");
  }

  private byte[] fetch(String path) throws IOException {
    try (InputStream answer = api.askAuthority(path)) {
      return answer.readAllBytes();
    }
  }
}
