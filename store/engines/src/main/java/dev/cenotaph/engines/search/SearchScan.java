package dev.cenotaph.engines.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.participant.RowScan;
import java.io.IOException;
import java.util.List;

/** Scans the rows and then their documents. Cursors and locators start by saying which. */
record SearchScan(RowScan rows, RowScan documents) implements RowScan {
  private static final String ROWS = "r";
  private static final String DOCUMENTS = "d";

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    if (cursor.startsWith(DOCUMENTS)) {
      Stretch stretch = documents.scan(cursor.substring(1), limit);
      return stretch.next().isEmpty()
          ? Stretch.last(tagged(DOCUMENTS, stretch.rows()))
          : tagged(DOCUMENTS, stretch, (1 + stretch.covered()) / 2);
    }
    checkArgument(cursor.isEmpty() || cursor.startsWith(ROWS), "The cursor is not from this scan");
    Stretch stretch = rows.scan(cursor.isEmpty() ? "" : cursor.substring(1), limit);
    return stretch.next().isEmpty()
        ? new Stretch(tagged(ROWS, stretch.rows()), DOCUMENTS, DOCUMENTS, 0.5)
        : tagged(ROWS, stretch, stretch.covered() / 2);
  }

  @Override
  public long remove(List<Row> found) throws IOException {
    return rows.remove(untagged(ROWS, found)) + documents.remove(untagged(DOCUMENTS, found));
  }

  private static Stretch tagged(String tag, Stretch stretch, double covered) {
    return new Stretch(
        tagged(tag, stretch.rows()), tag + stretch.next(), tag + stretch.bookmark(), covered);
  }

  private static List<Row> tagged(String tag, List<Row> found) {
    ByteString prefix = ByteString.copyFromUtf8(tag);
    return found.stream()
        .map(row -> new Row(row.subject(), row.generation(), prefix.concat(row.locator())))
        .toList();
  }

  private static List<Row> untagged(String tag, List<Row> found) {
    ByteString prefix = ByteString.copyFromUtf8(tag);
    return found.stream()
        .filter(row -> row.locator().startsWith(prefix))
        .map(row -> new Row(row.subject(), row.generation(), row.locator().substring(1)))
        .toList();
  }
}
