package dev.cenotaph.service;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a service's team writes. Each method runs in the transaction that it is given, and must
 * neither commit nor close it.
 *
 * <p>Every table that {@link #count} does not read must be {@link #kept} or {@link #impersonal}.
 *
 * @param <T> a transaction, such as a JDBC connection
 */
public interface Tables<T> {
  /** One row of an export. */
  @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
  record Row(String key, byte[] value) {}

  /** Deletes the subject's rows, and gives how many. It stops at the limit, and not before. */
  long delete(T tx, String subject, int limit) throws SQLException;

  /** Counts the subject's rows in every table. It shares no code with {@link #delete}. */
  long count(T tx, String subject) throws SQLException;

  /** The tables whose rows outlast an erasure. */
  default List<Kept<T>> kept() {
    return List.of();
  }

  /** The tables that have no personal data. {@code schema.*} stands for a whole schema. */
  default List<String> impersonal() {
    return List.of();
  }

  /**
   * The subject's next rows in the order of their keys, which begin after the empty string. Null if
   * the service has no export.
   */
  default @Nullable List<Row> export(T tx, String subject, String after, int limit)
      throws SQLException {
    return null;
  }

  /** For the directory: the subjects that have an identifier, such as an "email". */
  default @Nullable List<String> resolve(T tx, String kind, String value) throws SQLException {
    return null;
  }

  /** For the directory: a subject's identifiers by kind, for the stores that need them. */
  default @Nullable Map<String, List<String>> identifiers(T tx, String subject)
      throws SQLException {
    return null;
  }

  /** For the directory: the same person's other subjects, also once this one is erased. */
  default List<String> linked(T tx, String subject) throws SQLException {
    return List.of();
  }
}
