package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.engines.StoredRow;
import java.util.List;

/**
 * The rows that a search has given. A write can change any row's rank, and its own row's offset, so
 * each is known by a hash of its subject and key, short enough for a thousand to fit in a URL. With
 * 66 bits, two of a thousand share one in about one search of 10^14.
 */
record SearchCursor(ImmutableSet<String> given) {
  private static final int HASH_CHARS = 11;

  static SearchCursor parse(String text) {
    String hashes = text.substring(text.indexOf('.') + 1);
    var cursor =
        new SearchCursor(
            ImmutableSet.copyOf(Splitter.fixedLength(HASH_CHARS).omitEmptyStrings().split(hashes)));
    checkArgument(
        text.isEmpty() || (hashes.length() % HASH_CHARS == 0 && cursor.text().equals(text)),
        "The cursor is not one that a search gave");
    return cursor;
  }

  boolean awaits(Documents.Source row) {
    return given.isEmpty() || !given.contains(hash(row.subject(), row.key()));
  }

  SearchCursor after(List<StoredRow> page) {
    var all = ImmutableSet.<String>builder().addAll(given);
    page.forEach(row -> all.add(hash(row.subject(), row.key())));
    return new SearchCursor(all.build());
  }

  String text() {
    return given.size() + "." + String.join("", given);
  }

  private static String hash(String subject, String key) {
    byte[] hash = Hashing.sha256().hashString(subject + Documents.SEPARATOR + key, UTF_8).asBytes();
    return BaseEncoding.base64Url().encode(hash).substring(0, HASH_CHARS);
  }
}
