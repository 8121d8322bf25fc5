package dev.cenotaph.postgres.online;

import java.io.IOException;
import java.util.List;

/**
 * One part of a change to a database.
 *
 * @param sql what it runs, for a person to read
 */
public record Step(String title, String sql, Action action) {
  /** The work itself. */
  public interface Action {
    void run(Session session) throws IOException;
  }

  /** One transaction that keeps no app waiting. */
  public static Step plain(String title, String script) {
    return new Step(title, script, session -> session.patiently(script));
  }

  /** One short transaction that has these tables to itself. */
  public static Step locked(String title, List<String> tables, String script) {
    return new Step(
        title,
        (tables.isEmpty() ? "" : "LOCK " + String.join(", ", tables) + ";\n") + script,
        session -> session.locked(tables, Session.script(script)));
  }

  /** As a part of a plan. */
  public String text() {
    return "-- " + title.replaceAll("\\R", " ") + "\n" + (sql.isEmpty() ? "" : sql.strip() + "\n");
  }
}
