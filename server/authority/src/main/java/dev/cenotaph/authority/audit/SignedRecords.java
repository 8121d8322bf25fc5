package dev.cenotaph.authority.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.cenotaph.authority.audit.v1.SignedDocuments;
import dev.cenotaph.authority.storage.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What each signing key has signed, so that it vouches for nothing else once it is replaced.
 *
 * <pre>
 * 'D' key id, digest  present once the document is signed
 * 'N' key id          how many digests there are, and the latest document's date
 * </pre>
 */
public final class SignedRecords {
  /**
   * A key file lists this many digests at most, in 8 MB. One more is stored, to show the excess.
   */
  public static final int MOST_LISTED = 250_000;

  public record Tally(long count, long latestMs) {}

  private final Table table;

  SignedRecords(Table table) {
    this.table = table;
  }

  public Tally tally(String keyId) {
    byte[] stored = table.get(bytes("N" + keyId));
    return stored == null
        ? new Tally(0, 0)
        : new Tally(ByteBuffer.wrap(stored).getLong(), ByteBuffer.wrap(stored).getLong(Long.BYTES));
  }

  public List<String> digests(String keyId) {
    String prefix = "D" + keyId;
    List<String> digests = new ArrayList<>();
    table.scan(
        bytes(prefix),
        (key, value) -> {
          String text = new String(key, US_ASCII);
          return text.startsWith(prefix) && digests.add(text.substring(prefix.length()));
        });
    return digests;
  }

  void add(SignedDocuments signed) {
    Tally before = tally(signed.getKeyId());
    long count = before.count;
    for (String digest : signed.getDigestsList()) {
      byte[] key = bytes("D" + signed.getKeyId() + digest);
      if (count <= MOST_LISTED && table.get(key) == null) {
        table.put(key, new byte[] {1});
        count++;
      }
    }
    table.put(
        bytes("N" + signed.getKeyId()),
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(count)
            .putLong(Math.max(before.latestMs, signed.getLatestMs()))
            .array());
  }

  private static byte[] bytes(String text) {
    return text.getBytes(US_ASCII);
  }
}
