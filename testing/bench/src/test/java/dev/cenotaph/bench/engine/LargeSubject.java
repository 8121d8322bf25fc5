package dev.cenotaph.bench.engine;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Times gets, deletes and pages of one subject that has very many rows. */
final class LargeSubject {
  private static final String SUBJECT = "large";
  private static final int CALLS = 20;
  private static final int PAGE_ROWS = 1000;
  private static final int BATCH_ROWS = 200;
  private static final Value VALUE = new Value.InMemory(ByteString.copyFromUtf8("v".repeat(200)));

  private LargeSubject() {}

  static void measure(RowEngine engine, long afterOffset, int rows) throws IOException {
    Stopwatch applies = new Stopwatch();
    for (int first = 0; first < rows; first += BATCH_ROWS) {
      List<Change> batch = new ArrayList<>();
      for (int row = first; row < Math.min(rows, first + BATCH_ROWS); row++) {
        batch.add(new Change.Put(afterOffset + row + 1, SUBJECT, 1, "k" + row, VALUE));
      }
      applies.time(() -> engine.apply(batch));
    }
    engine.flush();
    System.out.printf("large cpu_us_per_write apply=%.2f%n", applies.cpuNanos() / 1e3 / rows);

    Stopwatch firstGet = new Stopwatch();
    firstGet.time(() -> engine.get(SUBJECT, "k0", anyone -> 0));
    Stopwatch gets = new Stopwatch();
    Stopwatch deletes = new Stopwatch();
    long offset = afterOffset + rows;
    for (int row : new Random(1).ints(0, rows).distinct().limit(Math.min(CALLS, rows)).toArray()) {
      String key = "k" + row;
      gets.time(() -> verify(engine.get(SUBJECT, key, anyone -> 0).isPresent()));
      List<Change> delete = List.of(new Change.Delete(++offset, SUBJECT, 1, key));
      deletes.time(() -> engine.apply(delete));
      verify(engine.get(SUBJECT, key, anyone -> 0).isEmpty());
    }
    Stopwatch pages = new Stopwatch();
    String[] cursor = {""};
    do {
      pages.time(() -> cursor[0] = engine.list(SUBJECT, cursor[0], PAGE_ROWS, anyone -> 0).next());
    } while (!cursor[0].isEmpty());
    System.out.printf(
        "large first get %s%nlarge get %s%nlarge delete %s%nlarge page %s%n",
        firstGet, gets, deletes, pages);
  }
}
