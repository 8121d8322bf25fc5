package dev.cenotaph.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.Json;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The public keys that someone trusts, which check signed documents. */
public final class KeyRing {
  private static final String BEGIN = "-----BEGIN PUBLIC KEY-----";
  private static final String END = "-----END PUBLIC KEY-----";
  private static final Pattern BLOCK = Pattern.compile(BEGIN + "([^-]*)" + END);

  private final Map<String, PublicKey> byId = new LinkedHashMap<>();

  /** The keys are in the X.509 encoding. */
  public KeyRing(List<byte[]> keys) {
    try {
      KeyFactory factory = KeyFactory.getInstance(Signer.ALGORITHM);
      for (byte[] key : keys) {
        byId.put(idOf(key), factory.generatePublic(new X509EncodedKeySpec(key)));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("The key file holds a key that is not Ed25519", e);
    }
  }

  public static KeyRing fromPem(String pem) {
    List<byte[]> keys =
        BLOCK
            .matcher(pem)
            .results()
            .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
            .toList();
    checkArgument(!keys.isEmpty(), "The key file has no \"%s\" block", BEGIN);
    return new KeyRing(keys);
  }

  /** SHA-256 of a key's X.509 encoding, in hex. */
  public static String idOf(byte[] publicKey) {
    return Hashing.sha256().hashBytes(publicKey).toString();
  }

  /** One block for each key, in the order given. */
  public String toPem() {
    return byId.values().stream()
        .map(key -> Base64.getEncoder().encodeToString(key.getEncoded()))
        .map(text -> BEGIN + "\n" + text + "\n" + END + "\n")
        .collect(Collectors.joining());
  }

  /** Gives the document if one of these keys signed it, and as one of these types. */
  public JsonNode verify(byte[] json, DocumentType... documentTypes) {
    try {
      ObjectNode document = Json.parse(json, ObjectNode.class);
      String type = document.path("type").asText();
      checkArgument(
          List.of(documentTypes).stream().anyMatch(documentType -> documentType.type.equals(type)),
          "its type is not %s",
          documentTypes[0].type);
      checkArgument(
          document.path("format").intValue() == DocumentType.FORMAT,
          "this release reads format %s, not %s",
          DocumentType.FORMAT,
          document.get("format"));
      checkArgument(isSigned(document.deepCopy()), "it was changed after it was signed");
      return document;
    } catch (IllegalArgumentException e) {
      throw new NotProvenException(String.valueOf(e.getMessage()));
    }
  }

  private boolean isSigned(ObjectNode document) {
    PublicKey key = byId.get(document.path("key_id").asText());
    checkArgument(
        key != null,
        "its key, %s, is not in the key file; after a rotation, fetch the public key again",
        document.get("key_id"));
    String text = document.path("signature").asText();
    byte[] claimed = Base64.getDecoder().decode(text);
    try {
      Signature signature = Signature.getInstance(Signer.ALGORITHM);
      signature.initVerify(key);
      signature.update(Canonical.of(document.without("signature")));
      // Decoding ignores spare bits, and some JDKs ignore bytes past a signature's 64.
      return claimed.length == 64
          && Base64.getEncoder().encodeToString(claimed).equals(text)
          && signature.verify(claimed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
