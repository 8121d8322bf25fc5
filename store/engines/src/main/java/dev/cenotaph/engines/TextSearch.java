package dev.cenotaph.engines;

import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.util.List;

/** An engine whose values, read as UTF-8, can be searched. */
public interface TextSearch extends RowEngine {
  /** The best matches. A malformed query is an {@link IllegalArgumentException}. */
  List<StoredRow> search(String query, int limit, ReadFilter filter) throws IOException;
}
