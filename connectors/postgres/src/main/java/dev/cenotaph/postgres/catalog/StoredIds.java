package dev.cenotaph.postgres.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.Ids;
import java.net.URLDecoder;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A subject column can hold what is no valid id. The rest of Cenotaph knows such a subject by
 * {@link Ids#escape}, and all that is inside the database, fences included, has it as it is stored.
 */
public final class StoredIds {
  /** A row of the table's padding may be in the way. See pad in lease.sql. */
  private static final String MOVE_FENCE =
      "DELETE FROM cenotaph.fence WHERE subject = %1$s AND position <= 0;"
          + " UPDATE cenotaph.fence SET subject = %1$s WHERE subject = %2$s;";

  private final Sql sql;
  private final Map<String, String> unescaped = new HashMap<>();

  private StoredIds(Sql sql) {
    this.sql = sql;
  }

  public static StoredIds of(Sql sql) {
    return new StoredIds(sql);
  }

  public String[] stored(String... ids) throws SQLException {
    String[] stored = new String[ids.length];
    for (int i = 0; i < ids.length; i++) {
      stored[i] = unescape(ids[i]);
    }
    return stored;
  }

  /**
   * The statements that mend the fences which 0.2.0 installed under their escaped names. Such an
   * erasure may have meant the name itself, so it takes no rows unless an administrator says so.
   */
  public static String unescapeFences(Sql sql, Schema schema) throws SQLException {
    StoredIds ids = of(sql);
    StringBuilder script = new StringBuilder();
    for (String name :
        sql.texts(
            "SELECT subject FROM cenotaph.fence WHERE starts_with(subject, ?)", Ids.ESCAPED)) {
      String stored = ids.unescape(name);
      if (!stored.equals(name)) {
        String move = MOVE_FENCE.formatted(Quote.text(stored), Quote.text(name));
        Optional<String> table = ReservedIds.tableWith(sql, schema, stored);
        checkArgument(
            table.isEmpty(),
            "An older release erased %s, which now names an id that has rows in %s. If it meant"
                + " another subject, give those rows another id. If it meant them, run: %s Then attach again",
            name,
            table.orElse(""),
            move);
        script.append(move).append('\n');
      }
    }
    return script.toString();
  }

  /** Whether an erasure of its escaped form would reach an id that the database holds. */
  public static boolean nameable(String stored) {
    return Ids.flaw(Ids.escape(stored)) == null && !ReservedIds.has(stored);
  }

  /**
   * Each stored id has one name, so any other spelling stands for itself. So does the name of an id
   * that the server cannot store, whose fence would close the database.
   */
  private String unescape(String id) throws SQLException {
    if (!id.startsWith(Ids.ESCAPED)) {
      return id;
    }
    String stored = unescaped.get(id);
    if (stored == null) {
      String decoded = decode(id);
      stored = Ids.escape(decoded).equals(id) && sql.canStore(decoded) ? decoded : id;
      unescaped.put(id, stored);
    }
    return stored;
  }

  private static String decode(String id) {
    try {
      return URLDecoder.decode(id.substring(Ids.ESCAPED.length()), UTF_8);
    } catch (IllegalArgumentException notEscaped) {
      return id;
    }
  }
}
