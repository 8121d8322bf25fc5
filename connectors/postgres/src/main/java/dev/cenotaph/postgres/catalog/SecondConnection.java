package dev.cenotaph.postgres.catalog;

import java.sql.SQLException;
import java.util.List;

/** The connection that the server opens to itself to record a refusal. See link.sql. */
public final class SecondConnection {
  private SecondConnection() {}

  public static List<String> tryIt(Sql sql) throws SQLException {
    return sql.texts("SELECT cenotaph_link.ask('SELECT 1')");
  }

  public static String problem(Exception cause) {
    return "cannot record refusals. The server must listen on 127.0.0.1, and pg_hba.conf must let"
        + " the role cenotaph_DATABASEOID in from there by password. If it asks for none, an agent that"
        + " is no superuser needs EXECUTE on dblink_connect_u. "
        + cause.getMessage();
  }
}
