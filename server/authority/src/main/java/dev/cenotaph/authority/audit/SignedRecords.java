package dev.cenotaph.authority.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.cenotaph.authority.audit.v1.SignedDocuments;
import dev.cenotaph.authority.storage.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * What each signing key has signed, so that it vouches for nothing else once it is replaced.
 *
 * <pre>
 * 'D' key id, digest  present once the document is signed
 * </pre>
 */
public final class SignedRecords {
  /** A key file lists this many digests at most, in 8 MB. */
  public static final int MOST_LISTED = 250_000;

  private final Table table;

  SignedRecords(Table table) {
    this.table = table;
  }

  public boolean has(String keyId, String digest) {
    return table.get(bytes(prefix(keyId) + digest)) != null;
  }

  /** The first digests that sort after a given one, which may be empty. */
  public List<String> digests(String keyId, String after, int limit) {
    String prefix = prefix(keyId);
    List<String> digests = new ArrayList<>();
    table.scan(
        bytes(prefix + after + "\0"),
        (key, value) -> {
          String text = new String(key, US_ASCII);
          return digests.size() < limit
              && text.startsWith(prefix)
              && digests.add(text.substring(prefix.length()));
        });
    return digests;
  }

  void add(SignedDocuments signed) {
    for (String digest : signed.getDigestsList()) {
      table.put(bytes(prefix(signed.getKeyId()) + digest), new byte[] {1});
    }
  }

  private static String prefix(String keyId) {
    return "D" + keyId;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(US_ASCII);
  }
}
