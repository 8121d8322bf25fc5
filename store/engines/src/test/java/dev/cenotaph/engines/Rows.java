package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Short ways for tests to write and read rows. */
public final class Rows {
  public static final ReadFilter SHOW_ALL = subject -> 0;

  /** A listing. */
  public interface Pages {
    Page after(String cursor) throws IOException;
  }

  private Rows() {}

  public static Change.Put put(
      long offset, String subject, long generation, String key, String text) {
    return new Change.Put(
        offset, subject, generation, key, new Value.InMemory(ByteString.copyFromUtf8(text)));
  }

  public static List<Target> everyRowOf(String subject) {
    return List.of(new Target(subject, Long.MAX_VALUE));
  }

  /** The tombstones of subjects that have reached these generations. */
  public static Tombstones tombstones(Map<String, Long> generations) {
    return new Tombstones() {
      @Override
      public long latest(String subject) {
        return generations.getOrDefault(subject, 0L) / 2 * 2;
      }

      @Override
      public long position() {
        return generations.size();
      }

      @Override
      public void forEach(ObjLongConsumer<String> tombstone) {
        generations.keySet().forEach(subject -> tombstone.accept(subject, latest(subject)));
      }
    };
  }

  /** The write that a row came from. */
  public static Change.Put asPut(StoredRow row) throws IOException {
    Value value = new Value.InMemory(row.value().load());
    return new Change.Put(row.offset(), row.subject(), row.generation(), row.key(), value);
  }

  /** Follows a listing to its end. */
  public static List<Change.Put> readAll(int limit, Pages pages) throws IOException {
    List<Change.Put> rows = new ArrayList<>();
    String cursor = "";
    do {
      Page page = pages.after(cursor);
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(limit);
      assertThat(page.next()).matches("[A-Za-z0-9._~-]*");
      for (StoredRow row : page.rows()) {
        rows.add(asPut(row));
      }
      cursor = page.next();
    } while (!cursor.isEmpty());
    return rows;
  }
}
