package dev.cenotaph.authority.proof;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A key that was replaced at noon, by the clock of the node that replaced it. */
class ReplacedKeysTest {
  private final Signer old = Signer.generate();
  private final KeyRing ring =
      new KeyRing(
          List.of(Signer.generate().publicKey(), old.publicKey()),
          Map.of(KeyRing.idOf(old.publicKey()), Instant.parse("2027-01-02T12:00:00Z")));

  @Test
  void aTrueCertificateFromANodeThatWasTenMinutesAheadVerifies() {
    Throwable objection = objectionTo("2027-01-02T12:09:00Z");

    expectedToFail("known-28", () -> assertThat(objection).isNull());
  }

  @Test
  void aThiefCannotBackdateACertificate() {
    Throwable objection = objectionTo("2027-01-01T00:00:00Z");

    expectedToFail("known-28", () -> assertThat(objection).isNotNull());
  }

  private Throwable objectionTo(String issuedAt) {
    byte[] signed =
        old.sign(DocumentType.CERTIFICATE, Map.of("issued_at", issuedAt))
            .toString()
            .getBytes(UTF_8);
    return catchThrowable(() -> ring.verify(signed, DocumentType.CERTIFICATE));
  }
}
