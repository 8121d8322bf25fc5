package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;

/** What {@code cenotaph check-service} needs. Never give it to a deployment that has real data. */
public interface TestRoutes {
  /** Adds a new row for the subject to every table. */
  void fill(Connection tx, String subject) throws SQLException;

  /** Copies the whole database. */
  void backup() throws SQLException;

  /** Puts the copy back. */
  void restore() throws SQLException;
}
