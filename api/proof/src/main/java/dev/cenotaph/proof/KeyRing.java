package dev.cenotaph.proof;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.Json;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The public keys that someone trusts, which check signed documents. One key signs now: the first
 * that is not marked as replaced. Any other may have been stolen, and a thief can choose any date,
 * so it vouches only for the documents that are listed with it.
 */
public final class KeyRing {
  private static final String BEGIN = "-----BEGIN PUBLIC KEY-----";
  private static final String END = "-----END PUBLIC KEY-----";
  private static final String REPLACED = "Replaced at ";
  private static final String ISSUED = "Issued:";
  private static final int DIGEST_DIGITS = 32;
  private static final Pattern BLOCK =
      Pattern.compile(
          "(?:%s([0-9a-f\\s]*))?(?:%s(\\S+)\\s+)?%s([^-]*)%s"
              .formatted(ISSUED, REPLACED, BEGIN, END));

  private final Map<String, PublicKey> byId = new LinkedHashMap<>();
  private final Map<String, Instant> replacedAt;
  private final Multimap<String, String> issued;
  private final @Nullable String current;

  /** The keys are in the X.509 encoding, newest first. */
  public KeyRing(List<byte[]> keys) {
    this(keys, Map.of(), LinkedHashMultimap.create());
  }

  /** By their ids: when keys ceased to sign, and the digests of documents that they had signed. */
  public KeyRing(
      List<byte[]> keys, Map<String, Instant> replacedAt, Multimap<String, String> issued) {
    this.replacedAt = Map.copyOf(replacedAt);
    this.issued = LinkedHashMultimap.create(issued);
    current =
        keys.stream()
            .map(KeyRing::idOf)
            .filter(id -> !replacedAt.containsKey(id) && !issued.containsKey(id))
            .findFirst()
            .orElse(null);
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
    List<byte[]> keys = new ArrayList<>();
    Map<String, Instant> replacedAt = new HashMap<>();
    Multimap<String, String> issued = LinkedHashMultimap.create();
    for (MatchResult block : BLOCK.matcher(pem).results().toList()) {
      byte[] key = Base64.getMimeDecoder().decode(block.group(3));
      keys.add(key);
      if (block.group(1) != null) {
        issued.putAll(
            idOf(key),
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(block.group(1)));
      }
      if (block.group(2) != null) {
        replacedAt.put(idOf(key), time(block.group(2)));
      }
    }
    checkArgument(!keys.isEmpty(), "The key file has no \"%s\" block", BEGIN);
    return new KeyRing(keys, replacedAt, issued);
  }

  /** SHA-256 of a key's X.509 encoding, in hex. */
  public static String idOf(byte[] publicKey) {
    return Hashing.sha256().hashBytes(publicKey).toString();
  }

  /** The start of the SHA-256 of a signed document's canonical form, in hex. */
  public static String digest(JsonNode document) {
    return Hashing.sha256()
        .hashBytes(Canonical.of(document))
        .toString()
        .substring(0, DIGEST_DIGITS);
  }

  /** The keys in the X.509 encoding, in the order given. */
  public List<byte[]> encoded() {
    return byId.values().stream().map(PublicKey::getEncoded).toList();
  }

  /** The digests of the documents that are listed with a key. */
  public List<String> issuedBy(String keyId) {
    return List.copyOf(issued.get(keyId));
  }

  /** One block for each key, in the order given. */
  public String toPem() {
    StringBuilder pem = new StringBuilder();
    byId.forEach(
        (id, key) -> {
          if (issued.containsKey(id)) {
            pem.append(ISSUED + "\n");
            issued.get(id).forEach(digest -> pem.append(digest).append('\n'));
          }
          if (replacedAt.containsKey(id)) {
            pem.append(REPLACED + replacedAt.get(id) + "\n");
          }
          pem.append(
              BEGIN
                  + "\n"
                  + Base64.getEncoder().encodeToString(key.getEncoded())
                  + "\n"
                  + END
                  + "\n");
        });
    return pem.toString();
  }

  /** Gives the document if the cluster issued it, and as one of these types. */
  public JsonNode verify(byte[] json, DocumentType... documentTypes) {
    JsonNode document = signed(json, documentTypes);
    confirm(document);
    return document;
  }

  /** Throws {@link UnconfirmedException} unless it is by the key that signs now, or is listed. */
  void confirm(JsonNode signed) {
    String keyId = signed.path("key_id").asText();
    if (!keyId.equals(current) && !issued.containsEntry(keyId, digest(signed))) {
      throw new UnconfirmedException();
    }
  }

  /** Checks only the signature, for a document that something else vouches for. */
  JsonNode signed(byte[] json, DocumentType... documentTypes) {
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

  private static Instant time(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("\"" + text + "\" is not a time", e);
    }
  }

  private boolean isSigned(ObjectNode document) {
    PublicKey key = byId.get(document.path("key_id").asText());
    checkArgument(
        key != null,
        "its key, %s, is not in the key file, so its signature cannot be checked. After a rotation,"
            + " fetch the public key again. If a recovery lost that key, use the key file from before",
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
