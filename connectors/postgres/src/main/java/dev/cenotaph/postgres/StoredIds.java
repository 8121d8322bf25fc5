package dev.cenotaph.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.cenotaph.protocol.Ids;
import java.net.URLDecoder;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A subject column can hold what is no valid id. The rest of Cenotaph knows such a subject by
 * {@link Ids#escape}, and all that is inside the database, fences included, has it as it is stored.
 */
record StoredIds(boolean unicode) {
  static StoredIds of(Sql sql) throws SQLException {
    return new StoredIds(sql.storesUnicode());
  }

  String[] stored(String... ids) {
    return Stream.of(ids).map(this::unescape).toArray(String[]::new);
  }

  /** The statements that mend the fences which 0.2.0 installed under their escaped names. */
  static String unescapeFences(Sql sql) throws SQLException {
    StoredIds ids = of(sql);
    List<String> names =
        sql.texts("SELECT subject FROM cenotaph.fence WHERE starts_with(subject, ?)", Ids.ESCAPED);
    return Quote.join(
        names,
        "",
        name ->
            "UPDATE cenotaph.fence SET subject = %s WHERE subject = %s;\n"
                .formatted(Quote.text(ids.unescape(name)), Quote.text(name)));
  }

  /** Whether an erasure of its escaped form would reach it. */
  boolean nameable(String stored) {
    String id = Ids.escape(stored);
    return Ids.flaw(id) == null && unescape(id).equals(stored);
  }

  /** Each stored id has one name, so any other spelling stands for itself. */
  private String unescape(String id) {
    if (!id.startsWith(Ids.ESCAPED)) {
      return id;
    }
    try {
      String stored = URLDecoder.decode(id.substring(Ids.ESCAPED.length()), UTF_8);
      return Ids.escape(stored).equals(id) && fits(stored) ? stored : id;
    } catch (IllegalArgumentException notEscaped) {
      return id;
    }
  }

  /** A fence that the server cannot store would close the database. See also pad in lease.sql. */
  private boolean fits(String stored) {
    return !stored.isEmpty()
        && stored.indexOf(0) < 0
        && !stored.startsWith("padding ")
        && (unicode || CharMatcher.ascii().matchesAllOf(stored));
  }
}
