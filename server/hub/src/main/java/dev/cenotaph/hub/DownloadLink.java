package dev.cenotaph.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.core.Io;
import dev.cenotaph.http.Problem;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.protocol.Json;
import java.security.MessageDigest;

/** What a download's URL allows its bearer to read. */
record DownloadLink(String store, Folder folder, String name, String tag, long expiresAtMs) {
  private static final BaseEncoding TEXT = BaseEncoding.base64Url().omitPadding();

  String signedBy(HashFunction signer) {
    return withSignature(TEXT.encode(Io.call(() -> Json.MAPPER.writeValueAsBytes(this))), signer);
  }

  /** Fails with 403 unless a hub made the text for this store, and it has not expired. */
  static DownloadLink verified(String text, HashFunction signer, String store, long nowMs) {
    String claims = text.substring(0, Math.max(0, text.indexOf('.')));
    if (MessageDigest.isEqual(
        text.getBytes(UTF_8), withSignature(claims, signer).getBytes(UTF_8))) {
      DownloadLink link = Json.parse(TEXT.decode(claims), DownloadLink.class);
      if (link.store.equals(store) && nowMs < link.expiresAtMs) {
        return link;
      }
    }
    throw invalid();
  }

  static Problem invalid() {
    return new Problem(403, "The URL has expired, or is not one that a hub gave. Ask for another");
  }

  private static String withSignature(String claims, HashFunction signer) {
    return claims + "." + TEXT.encode(signer.hashString(claims, UTF_8).asBytes());
  }
}
