package dev.cenotaph.service;

import java.sql.SQLException;
import java.time.Instant;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows outlast an erasure. {@link Tables#delete} and {@link Tables#count} leave it
 * out.
 *
 * @param why it goes on the certificate
 * @param count counts a subject's rows in this table
 * @param expiry null if the service deletes them by itself, so that no legal hold can save them
 */
public record Kept<T>(
    String table, String why, OfSubject<T, Long> count, @Nullable Expiry<T> expiry) {
  /** When a subject's first and last rows fall due. */
  public record Dates(Instant first, Instant last) {}

  /** Lets a hub have the rows deleted when they fall due, unless a legal hold saves them. */
  public interface Expiry<T> {
    /** It is called only for a subject that has rows. */
    Dates dates(T tx, String subject) throws SQLException;

    /** Deletes up to this many of the subject's rows that are due now, and gives how many. */
    long deleteDue(T tx, String subject, int limit) throws SQLException;
  }

  public Kept {
    if (!Stream.of(table, why).allMatch(text -> text.matches("\\P{Cc}{1,200}"))) {
      throw new IllegalArgumentException(
          "A kept table's name and reason have 1 to 200 printable characters");
    }
  }

  public Kept(String table, String why, OfSubject<T, Long> count) {
    this(table, why, count, null);
  }
}
