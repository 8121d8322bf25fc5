package dev.cenotaph.service;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A statement about one subject, in the transaction that it is given. */
@FunctionalInterface
public interface OfSubject<T, R extends @Nullable Object> {
  R run(T tx, String subject) throws SQLException;
}
