package dev.cenotaph.engines.search;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;

/**
 * How far a search has got. It names rows by their offsets, which every copy shares, because any
 * write can change their ranks. Gaps stand for the offsets, so that a thousand fit in a URL.
 *
 * @param newest of the first page's ranking. A newer row may replace one that has been passed.
 * @param passed the matches of earlier pages
 */
record SearchCursor(long newest, ImmutableSortedSet<Long> passed) {
  private static final SearchCursor START =
      new SearchCursor(Long.MAX_VALUE, ImmutableSortedSet.of());

  static SearchCursor parse(String text) {
    if (text.isEmpty()) {
      return START;
    }
    try {
      var in = CodedInputStream.newInstance(Base64.getUrlDecoder().decode(text));
      long newest = in.readUInt64();
      var passed = ImmutableSortedSet.<Long>naturalOrder();
      long offset = 0;
      for (int left = in.readUInt32(); left > 0; left--) {
        offset += in.readUInt64();
        passed.add(offset);
      }
      if (!in.isAtEnd()) {
        throw new IOException("It goes on after its last offset");
      }
      return new SearchCursor(newest, passed.build());
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException("The cursor is not one that a search gave", e);
    }
  }

  boolean awaits(Documents.Source row) {
    return row.offset() <= newest && !passed.contains(row.offset());
  }

  /** Once the first {@code count} of a ranking have been passed as well. */
  SearchCursor after(List<Documents.Source> ranking, int count) {
    List<Long> offsets = ranking.stream().map(Documents.Source::offset).toList();
    return new SearchCursor(
        passed.isEmpty() ? Collections.max(offsets) : newest,
        ImmutableSortedSet.<Long>naturalOrder()
            .addAll(passed)
            .addAll(offsets.subList(0, count))
            .build());
  }

  String text() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = CodedOutputStream.newInstance(bytes);
    out.writeUInt64NoTag(newest);
    out.writeUInt32NoTag(passed.size());
    long previous = 0;
    for (long offset : passed) {
      out.writeUInt64NoTag(offset - previous);
      previous = offset;
    }
    out.flush();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }
}
