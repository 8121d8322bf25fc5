package dev.cenotaph.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.ProofCalls;
import dev.cenotaph.proof.CertificateWords;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.NotProvenException;
import java.io.IOException;
import java.io.InputStream;

/**
 * The demo's last chapter: the documents that an auditor is given, and checks with only the public
 * key.
 */
record ProofChapter(Narrator narrator, HttpApi api) {
  void show(Customer customer, Customer another) throws IOException {
    narrator.chapter("The certificate of " + customer.name() + ", checked with the public key");
    ProofCalls calls = new ProofCalls(api);
    KeyRing keys = KeyRing.fromPem(calls.publicKey());
    byte[] document = calls.certificate(api.erasuresOf(customer.id()).get(0).toString());
    JsonNode certificate = keys.verify(document, DocumentType.CERTIFICATE);
    CertificateWords words = new CertificateWords(certificate);
    narrator.say("%s", words.summary());
    narrator.say(
        "Requested by %s at %s, and acknowledged at %s.",
        certificate.path("requested_by").asText(),
        certificate.path("requested_at").asText(),
        certificate.path("acknowledged_at").asText());
    words.cautions().forEach(line -> narrator.say("%s", line));
    words.since().forEach(line -> narrator.say("%s", line));
    words.backups().forEach(line -> narrator.say("%s", line));
    narrator.check(
        !isRejected(keys, document),
        "Its Ed25519 signature verifies: %s",
        certificate.path("signature").asText());
    narrator.check(
        isRejected(
            keys, new String(document, UTF_8).replace(customer.id(), another.id()).getBytes(UTF_8)),
        "A copy changed to name %s is rejected.",
        another.name());
    try (InputStream export = calls.auditExport()) {
      long entries = ExportCheck.verify(export, keys, null).entries();
      narrator.check(entries > 0, "The audit export verifies: %d entries, with no gap.", entries);
    }
  }

  private static boolean isRejected(KeyRing keys, byte[] certificate) {
    try {
      keys.verify(certificate, DocumentType.CERTIFICATE);
      return false;
    } catch (NotProvenException e) {
      return true;
    }
  }
}
