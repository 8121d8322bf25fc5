package dev.cenotaph.postgres.sweep;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * An error from inside the team's code can quote the row that is being erased, and a sweep's errors
 * reach logs and the authority. So only its SQLSTATE and the function's name are passed on.
 */
final class TeamErrors {
  /** A line of an error's context that is a function's, in any of the server's languages. */
  private static final Pattern FUNCTION = Pattern.compile("(\\S+)\\([^0-9]|(?<!pg)SQL");

  private TeamErrors() {}

  static SQLException withoutValues(SQLException failure) {
    ServerErrorMessage error =
        failure instanceof PSQLException fromServer ? fromServer.getServerErrorMessage() : null;
    if (error == null || error.getWhere() == null) {
      return failure;
    }
    List<String> frames = error.getWhere().lines().toList();
    Matcher innermost = FUNCTION.matcher(frames.get(0));
    Matcher outermost = FUNCTION.matcher(frames.get(frames.size() - 1));
    boolean isRaisedByTheFence =
        "exec_stmt_raise".equals(error.getRoutine()) && innermost.find() && isTheFences(innermost);
    if (isRaisedByTheFence || !outermost.find() || isTheFences(outermost)) {
      return failure;
    }
    return new SQLException(
        "%s failed with SQLSTATE %s. The server's log has the message, which may quote an erased value"
            .formatted(
                outermost.group(1) == null ? "A function" : "The function " + outermost.group(1),
                failure.getSQLState()),
        failure.getSQLState());
  }

  private static boolean isTheFences(Matcher frame) {
    return frame.group().matches("cenotaph(_private|_rules)?[.].*");
  }
}
