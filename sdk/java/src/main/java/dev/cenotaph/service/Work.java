package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Statements for one transaction. They must neither commit nor close it. */
@FunctionalInterface
public interface Work<R extends @Nullable Object> {
  R run(Connection tx) throws SQLException;
}
