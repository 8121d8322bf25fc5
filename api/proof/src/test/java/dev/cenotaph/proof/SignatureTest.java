package dev.cenotaph.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMultimap;
import dev.cenotaph.protocol.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignatureTest {
  private final Signer signer = Signer.generate();
  private final KeyRing keys = KeyRing.fromPem(new KeyRing(List.of(signer.publicKey())).toPem());
  private final ObjectNode signed =
      signer.sign(
          DocumentType.CERTIFICATE, Map.of("subject", "a?/b", "rows", 7, "list", List.of(1, 2)));

  @Test
  void reformattingChangesNothing() {
    List<Map.Entry<String, JsonNode>> members = new ArrayList<>(signed.properties());
    Collections.reverse(members);
    ObjectNode reversed = Json.MAPPER.createObjectNode();
    members.forEach(member -> reversed.set(member.getKey(), member.getValue()));

    String text = reversed.toPrettyString().replace("\n", "\r\n").replace("a?/b", "\\u0061?\\/b");

    assertThat(verify(text)).isEqualTo(signed);
  }

  @Test
  void aReplacedKeyVouchesOnlyForWhatIsListedWithIt() {
    String id = KeyRing.idOf(signer.publicKey());
    byte[] listed = issued("2027-01-01T00:00:00Z");
    String later =
        new KeyRing(
                List.of(Signer.generate().publicKey(), signer.publicKey()),
                Map.of(id, Instant.parse("2027-01-02T00:00:00Z")),
                ImmutableMultimap.of(id, KeyRing.digest(Json.parse(listed, JsonNode.class))))
            .toPem();

    for (String pem : List.of(later, later + keys.toPem(), keys.toPem() + later)) {
      KeyRing ring = KeyRing.fromPem(pem);
      assertThat(ring.verify(listed, DocumentType.CERTIFICATE)).isNotEmpty();
      for (String at : List.of("2026-01-01T00:00:00Z", "2027-01-03T00:00:00Z")) {
        assertThatThrownBy(() -> ring.verify(issued(at), DocumentType.CERTIFICATE))
            .hasMessageContaining("its key was replaced");
      }
    }
  }

  @Test
  void aKeyFileOfAnEarlierReleaseConfirmsNothingByAnyKeyButTheFirst() {
    KeyRing ring =
        KeyRing.fromPem(
            new KeyRing(List.of(Signer.generate().publicKey(), signer.publicKey())).toPem());

    byte[] document = issued("2026-01-01T00:00:00Z");

    assertThatThrownBy(() -> ring.verify(document, DocumentType.CERTIFICATE))
        .isInstanceOf(UnconfirmedException.class);
    assertThat(keys.verify(document, DocumentType.CERTIFICATE)).isNotEmpty();
  }

  private byte[] issued(String at) {
    return signer
        .sign(DocumentType.CERTIFICATE, Map.of("issued_at", at))
        .toString()
        .getBytes(UTF_8);
  }

  @Test
  void noByteCanBeChangedOrDropped() {
    String text = signed.toString();
    for (int at = 0; at < text.length(); at++) {
      String before = text.substring(0, at);
      String after = text.substring(at + 1);
      assertRejected(before + after);
      assertRejected(before + (char) (text.charAt(at) ^ 1) + after);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"rows\":7 | \"rows\":7,\"extra\":null",
        "\"rows\":7 | \"rows\":0,\"rows\":7",
        "\"rows\":7 | \"rows\":7,\"rows\":7",
        "\"rows\":7 | \"rows\":\"7\"",
        "\"rows\":7 | \"rows\":7.00000000000000000001",
        "[1,2] | [2,1]",
        "a?/b | a\\ud800/b",
        "==\"} | ==\"}{}",
        "==\"} | \"}"
      })
  void whatAParserMightOverlookIsRejected(String original, String forged) {
    assertThat(signed.toString()).contains(original);
    assertRejected(signed.toString().replace(original, forged));
  }

  @Test
  void aSignatureCannotBePadded() {
    byte[] longer = Arrays.copyOf(Base64.getDecoder().decode(signed.get("signature").asText()), 65);
    assertRejected(signed.put("signature", Base64.getEncoder().encodeToString(longer)).toString());
  }

  @Test
  void anotherKeyOrKindOrNoObjectIsRejected() {
    assertRejected(Signer.generate().sign(DocumentType.CERTIFICATE, Map.of()).toString());
    assertRejected(signer.sign(DocumentType.CHECKPOINT, Map.of()).toString());
    List.of("", "null", "[]", "7", "{}").forEach(this::assertRejected);
    assertThatThrownBy(() -> verify(signed.put("format", 2).toString()))
        .hasMessageContaining("format 1, not 2");
    assertThatThrownBy(() -> KeyRing.fromPem("no key")).hasMessageContaining("PUBLIC KEY");
  }

  private JsonNode verify(String text) {
    return keys.verify(text.getBytes(UTF_8), DocumentType.CERTIFICATE);
  }

  private void assertRejected(String text) {
    assertThatThrownBy(() -> verify(text), "%s", text)
        .isExactlyInstanceOf(NotProvenException.class);
  }
}
