package dev.cenotaph.postgres.agent;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.sweep.Targets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Pages through one query's result, of which the server holds a copy between pages. Rows move
 * between tables and keys, so pages from several snapshots could miss one or give it twice.
 */
final class HeldRows {
  private static final int MOST_HELD = 64;
  private static final long MOST_IDLE_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int ROWS_PER_FETCH = 256;

  /** How many rows of a held result have been given. */
  record Place(String name, long rows) {}

  private record Use(String subject, long atNanos) {}

  /** The last of each, by name. A failed transaction may have closed it. */
  private final Map<String, Use> uses = new ConcurrentHashMap<>();

  /** Begins a query that follows the WITH clause of {@link Targets}. */
  Place hold(Sql sql, String subject, String query, List<Object> values) throws SQLException {
    if (uses.size() >= MOST_HELD) {
      close(
          sql,
          Collections.min(uses.entrySet(), Comparator.comparing(use -> use.getValue().atNanos))
              .getKey());
    }
    String name = UUID.randomUUID().toString();
    Targets.allOf(subject).declare(sql, Quote.name(name), query, values);
    uses.put(name, new Use(subject, System.nanoTime()));
    return new Place(name, 0);
  }

  /**
   * Reads on until {@code wantsMore} says no, or else to the end, where it lets go. Returns how
   * many rows have been given in all.
   */
  long read(Sql sql, String subject, Place from, Sql.Reader<Boolean> wantsMore)
      throws SQLException {
    Use last = uses.get(from.name);
    checkArgument(
        last != null && last.subject.equals(subject) && isOpen(sql, from.name),
        "The listing was left too long, or its agent was replaced; start it again");
    uses.put(from.name, new Use(subject, System.nanoTime()));
    String name = Quote.name(from.name);
    sql.script("MOVE ABSOLUTE %s IN %s".formatted(from.rows, name));
    long rows = from.rows;
    boolean[] more = {true};
    int fetched;
    do {
      List<Boolean> given =
          sql.list(
              "FETCH %s FROM %s".formatted(ROWS_PER_FETCH, name),
              row -> {
                boolean wanted = more[0];
                more[0] = wanted && wantsMore.read(row);
                return wanted;
              });
      rows += given.stream().filter(wanted -> wanted).count();
      fetched = given.size();
    } while (more[0] && fetched == ROWS_PER_FETCH);
    if (more[0]) {
      close(sql, from.name);
    }
    return rows;
  }

  /** Those whose readers have gone. Any thread may ask. */
  List<String> idle() {
    long now = System.nanoTime();
    return uses.entrySet().stream()
        .filter(use -> now - use.getValue().atNanos > MOST_IDLE_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean closeErased(Sql sql) throws SQLException {
    boolean any = false;
    for (var use : uses.entrySet()) {
      if (sql.holds("SELECT cenotaph.generation(?) > 1", use.getValue().subject)) {
        any |= close(sql, use.getKey());
      }
    }
    return any;
  }

  /** Says whether it was open. */
  boolean close(Sql sql, String name) throws SQLException {
    uses.remove(name);
    boolean open = isOpen(sql, name);
    if (open) {
      sql.script("CLOSE " + Quote.name(name));
    }
    return open;
  }

  private static boolean isOpen(Sql sql, String name) throws SQLException {
    return sql.holds("SELECT ? IN (SELECT name FROM pg_cursors)", name);
  }
}
