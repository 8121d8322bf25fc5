package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;

/** Only an administrator can create the event triggers, and no attach finishes without them. */
final class EventTriggers {
  /** It creates them too, if the role may. */
  private static final String OFFER = Sql.resource("fence/watch-ddl.sql");

  private static final String NEEDED =
      "The fence needs event triggers, which keep a migration from showing erased rows or destroying kept ones. Have an"
          + " administrator run SELECT cenotaph.watch_ddl(), and attach again";

  private static final String STAND = "SELECT cenotaph_private.watches_ddl()";

  private EventTriggers() {}

  private static boolean stand(Sql sql) throws SQLException {
    if (sql.holds("SELECT to_regproc('cenotaph_private.watches_ddl') IS NULL")
        || !sql.holds(STAND)) {
      sql.script(OFFER);
    }
    return sql.holds(STAND);
  }

  static Step require() {
    return new Step(
        "Looking for the event triggers",
        OFFER + STAND + ";",
        session -> checkArgument(session.<Boolean>transaction(EventTriggers::stand), NEEDED));
  }
}
