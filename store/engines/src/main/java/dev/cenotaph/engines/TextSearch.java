package dev.cenotaph.engines;

import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;

/** An engine whose values, read as UTF-8, can be searched. */
public interface TextSearch extends RowEngine {
  /**
   * A page of the best {@code limit} matches. A malformed query is an {@link
   * IllegalArgumentException}.
   *
   * @param cursor empty, or the last page's if their values did not fit in it
   */
  Page search(String query, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException;

  default Page search(String query, String cursor, int limit, ReadFilter filter)
      throws IOException {
    return search(query, cursor, limit, filter, WorkBudget.unlimited());
  }
}
