package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.protocol.Ids;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The ids that a subject column may not hold, because no request could name them. An escaped name
 * is itself a valid id, so if a row had it, a request could mean either of two subjects. Another id
 * may have a name that is too long. See {@link StoredIds}.
 */
public final class ReservedIds {
  /** Java and the server read it alike. */
  private static final Pattern RESERVED = Pattern.compile("^" + Ids.ESCAPED + "($|[!-~]*[+%])");

  /** An escaped name has a prefix of 8 characters, and up to 3 for each byte. */
  private static final String UNFIT =
      """
      (CASE WHEN starts_with(${id}, ${prefix}) AND ${id} ~ ${reserved} THEN true
        WHEN octet_length(convert_to(${id}, 'UTF8')) <= 40 THEN false
        WHEN ${id} !~ '[^!-~]' THEN octet_length(${id}) > 128
        ELSE 8 + octet_length(convert_to(${id}, 'UTF8'))
          + 2 * octet_length(convert_to(regexp_replace(${id}, '[A-Za-z0-9.*_ -]', '', 'g'), 'UTF8')) > 128 END)""";

  public static final String PROBLEM =
      "has rows with an id that no request can name: one that is \"invalid:\", or starts so and has a"
          + " + or %, or is over 128 characters long when it is escaped. Give them another id";

  private ReservedIds() {}

  public static boolean has(String stored) {
    return RESERVED.matcher(stored).find();
  }

  /** That the value is such an id. It is null for a null. */
  public static String unfit(String value) {
    return Template.of(UNFIT)
        .with("id", "(" + value + "::text COLLATE \"C\")")
        .with("prefix", Quote.text(Ids.ESCAPED))
        .with("reserved", Quote.text(RESERVED.pattern()))
        .sql();
  }

  public static String unfit(Link.Subject link, String row) {
    return unfit(link.column().in(row));
  }

  /** A table that has rows with this stored id. */
  public static Optional<String> tableWith(Sql sql, Schema schema, String stored)
      throws SQLException {
    String id = Quote.text(stored);
    for (PersonalTable table : schema.tables) {
      if (hasRow(
          sql,
          table,
          link ->
              "%s AND %s = %s"
                  .formatted(link.type().equal(link.column(), "t", id), link.subject("t"), id))) {
        return Optional.of(table.name);
      }
    }
    return Optional.empty();
  }

  /** It keeps no lock, since attach must hold none while it waits for the tables. */
  private static boolean hasRow(
      Sql sql, PersonalTable table, Function<Link.Subject, String> condition) throws SQLException {
    List<Link.Subject> links = textLinks(table);
    String query =
        "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
            .formatted(table.name, Quote.any(links, condition));
    return !links.isEmpty() && sql.aside(() -> sql.holdsPlain(query));
  }

  private static List<Link.Subject> textLinks(PersonalTable table) {
    return table.subjectLinks().stream().filter(link -> link.type().isText()).toList();
  }
}
