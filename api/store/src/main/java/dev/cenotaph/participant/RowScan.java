package dev.cenotaph.participant;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;

/**
 * The patrol's way through a store: it reads the stored records themselves, beneath any read
 * filter, and does not depend on the index that the sweeper and the verifier use.
 *
 * <p>A pass starts at the empty cursor. It reports every row that is stored from its start to its
 * end, and it ends however fast rows are added. A row kept in two forms may be reported twice, and
 * in a huge subject one report may stand for many rows of its generation.
 */
public interface RowScan {
  /**
   * One stored row.
   *
   * @param locator lets {@link #remove} find it. It may hold the row's key, so it is never saved or
   *     logged.
   */
  record Row(String subject, long generation, ByteString locator) {}

  /**
   * One step of a pass. It may have no rows before the end.
   *
   * @param next the cursor that continues it, or empty at the end. It may hold a row's key, so it
   *     is never saved or logged.
   * @param bookmark a cursor at or before {@code next} that holds no key, and outlasts a restart
   * @param covered an estimate, from 0 to 1, of how much of the pass is done
   */
  record Stretch(List<Row> rows, String next, String bookmark, double covered) {
    public static Stretch last(List<Row> rows) {
      return new Stretch(rows, "", "", 1);
    }
  }

  /**
   * Reads about {@code limit} rows. One thread at a time calls, alongside writes, sweeps and
   * purges, and it may block. A malformed cursor is an {@link IllegalArgumentException}.
   */
  Stretch scan(String cursor, int limit) throws IOException;

  /**
   * Durably removes rows that a scan reported, with or without an index entry. It spares a row that
   * has been replaced by one of another generation. Called on the engine loop, like {@link
   * Engine#sweep}, with rows that the fences cover at that moment. They count as swept.
   *
   * @return how many were still there
   */
  long remove(List<Row> rows) throws IOException;

  /**
   * Whether a pass should begin now. It is asked often, on the gate's loop, and must not block.
   *
   * @param scheduled whether the store's schedule or a lapse calls for one
   */
  default boolean wantsPass(boolean scheduled) {
    return scheduled;
  }

  /** A replacement for {@link #remove}; see {@link #removingBy}. */
  interface Remover {
    long remove(List<Row> rows) throws IOException;
  }

  /** The same scan, for an engine that wraps this one and must do more when rows are removed. */
  default RowScan removingBy(Remover remover) {
    RowScan inner = this;
    return new RowScan() {
      @Override
      public Stretch scan(String cursor, int limit) throws IOException {
        return inner.scan(cursor, limit);
      }

      @Override
      public long remove(List<Row> rows) throws IOException {
        return remover.remove(rows);
      }
    };
  }
}
