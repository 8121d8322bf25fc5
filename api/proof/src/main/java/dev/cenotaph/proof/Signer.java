package dev.cenotaph.proof;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.protocol.Json;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** One Ed25519 key pair, which signs JSON documents. */
public final class Signer {
  static final String ALGORITHM = "Ed25519";

  private final byte[] publicKey;
  private final byte[] privateKey;

  /** The keys are in the X.509 and PKCS #8 encodings. */
  public Signer(byte[] publicKey, byte[] privateKey) {
    this.publicKey = publicKey.clone();
    this.privateKey = privateKey.clone();
  }

  public static Signer generate() {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
      return new Signer(pair.getPublic().getEncoded(), pair.getPrivate().getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public byte[] publicKey() {
    return publicKey.clone();
  }

  public byte[] privateKey() {
    return privateKey.clone();
  }

  /** The body's members between the document's type and a signature that covers all the rest. */
  public ObjectNode sign(DocumentType documentType, Object body) {
    ObjectNode document =
        Json.MAPPER
            .createObjectNode()
            .put("type", documentType.type)
            .put("format", DocumentType.FORMAT);
    document.setAll(Json.MAPPER.<ObjectNode>valueToTree(body));
    document.put("algorithm", ALGORITHM).put("key_id", KeyRing.idOf(publicKey));
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(
          KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(privateKey)));
      signature.update(Canonical.of(document));
      return document.put("signature", Base64.getEncoder().encodeToString(signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
