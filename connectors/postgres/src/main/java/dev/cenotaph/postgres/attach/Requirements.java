package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Sql;
import java.io.IOException;
import java.sql.SQLException;

/** What an attach needs of the server, and of the role that runs it. */
final class Requirements {
  private static final String MAY_HUSH =
      "SELECT has_parameter_privilege('session_replication_role', 'SET')";

  private Requirements() {}

  /** The format of what is in the database, or 0 if it is not attached. */
  static int format(Sql sql) throws SQLException, IOException {
    int format = Format.of(sql);
    if (!sql.holds(MAY_HUSH)) {
      throw new IOException(
          "Stamps are changed with your own triggers off. Have an administrator run: GRANT SET ON"
              + " PARAMETER session_replication_role TO "
              + sql.texts("SELECT quote_ident(current_user)").get(0));
    }
    return format;
  }
}
