package dev.cenotaph.authority.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.audit.SignedRecords;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import dev.cenotaph.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the key file makes of documents by a key that was stolen, and then replaced. */
class ReplacedKeysTest extends ApiTest {
  private JsonNode certificate;
  private Signer stolen;

  @BeforeEach
  void issueAndSteal() throws Exception {
    api.post("/v1/erasures", "{'subject': 'ann'}");
    ApiFixture.STORES.forEach(store -> api.confirm(store, 1));
    certificate = api.get("/v1/erasures/1/certificate").json();
    SigningKey key = api.audit.latest(state -> state.notes().keys()).join().get(0);
    stolen = new Signer(key.getPublicKey().toByteArray(), key.getPrivateKey().toByteArray());
  }

  @Test
  void aThiefCannotBackdateACertificateOrAnExport() throws Exception {
    JsonNode header =
        Json.MAPPER.readTree(api.get("/v1/audit/export").text().lines().findFirst().orElseThrow());
    api.post("/v1/public-key/rotate", "");

    for (JsonNode real : List.of(certificate, header)) {
      assertThat(verify(real)).isEqualTo(real);
      assertThatThrownBy(() -> verify(forged(real))).hasMessageContaining("no record of issuing");
    }
  }

  @Test
  void aTrueCertificateOutlivesARotationByASlowClock() throws Exception {
    api.audit.submit(slow(FreshKey.after(1, "olga").rotation())).join();

    assertThat(verify(certificate)).isEqualTo(certificate);
  }

  @Test
  void andARecoveryByOne() throws Exception {
    api.audit.submit(slow(FreshKey.after(1, "recovery").note())).join();

    assertThat(verify(certificate)).isEqualTo(certificate);
  }

  @Test
  void aKeyThatARecoveryReplacedVouchesForNoBackdatedCertificate() {
    api.audit.submit(FreshKey.after(1, "recovery").note()).join();

    Throwable objection = catchThrowable(() -> verify(forged(certificate)));

    KnownBug.expectedToFail("known-28", () -> assertThat(objection).isNotNull());
  }

  @Test
  void norDoesOneFromAReleaseThatKeptNoRecordOfWhatItSigned() throws Exception {
    Note.Builder old = FreshKey.after(1, "olga").rotation().toBuilder();
    SigningKey key = old.getKeyBuilder().getKeyBuilder().setRecorded(false).build();
    api.audit.submit(old.build()).join();
    stolen = new Signer(key.getPublicKey().toByteArray(), key.getPrivateKey().toByteArray());
    api.audit.submit(FreshKey.after(2, "olga").rotation()).join();

    Throwable objection = catchThrowable(() -> verify(forged(certificate)));

    KnownBug.expectedToFail("known-28", () -> assertThat(objection).isNotNull());
  }

  @Test
  void norDoesOneThatSignedMoreThanAKeyFileLists() {
    int batch = 10_000;
    for (int from = 0; from < SignedRecords.MOST_LISTED; from += batch) {
      Note.Builder note = Note.newBuilder();
      note.getSignedBuilder()
          .setKeyId(certificate.get("key_id").asText())
          .addAllDigests(IntStream.range(from, from + batch).mapToObj("%032x"::formatted).toList());
      api.audit.submit(note.build()).join();
    }
    api.audit.submit(FreshKey.after(1, "olga").rotation()).join();

    Throwable objection = catchThrowable(() -> verify(forged(certificate)));

    KnownBug.expectedToFail("known-28", () -> assertThat(objection).isNotNull());
  }

  private static Note slow(Note note) {
    Note.Builder slow = note.toBuilder();
    slow.getKeyBuilder()
        .setReplacesAtMs(note.getKey().getReplacesAtMs() - Duration.ofMinutes(10).toMillis());
    return slow.build();
  }

  private JsonNode forged(JsonNode real) {
    ObjectNode body = real.deepCopy();
    body.put("cluster", "another").remove("signature");
    return stolen.sign(
        real.equals(certificate) ? DocumentType.CERTIFICATE : DocumentType.AUDIT_EXPORT, body);
  }

  private JsonNode verify(JsonNode document) throws Exception {
    return KeyRing.fromPem(api.get("/v1/public-key").text())
        .verify(document.toString().getBytes(UTF_8), DocumentType.values());
  }
}
