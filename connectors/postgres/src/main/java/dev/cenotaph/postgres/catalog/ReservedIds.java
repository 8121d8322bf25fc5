package dev.cenotaph.postgres.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.fence.WriteJudge;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps escaped names out of subject columns. Such a name is itself a valid id, so if a row had it,
 * a request could mean either of two subjects. See {@link StoredIds}.
 */
public final class ReservedIds {
  /** Java and the server read it alike. */
  private static final Pattern RESERVED = Pattern.compile("^" + Ids.ESCAPED + "($|[!-~]*[+%])");

  private static final String WHY =
      "an id that is \"invalid:\", or that starts so and has a + or %, is how a request names another id";

  public static final String PROBLEM = "has rows with a reserved id: " + WHY + ". Give them another id";

  private ReservedIds() {}

  public static boolean has(String stored) {
    return RESERVED.matcher(stored).find();
  }

  /** That the row has such an id, under any search path. */
  private static String in(Link.Direct link, String row) {
    return "(pg_catalog.starts_with(%1$s, %2$s) AND %1$s OPERATOR(pg_catalog.~) %3$s)"
        .formatted(link.subject(row), Quote.text(Ids.ESCAPED), Quote.text(RESERVED.pattern()));
  }

  /** Statements for the judge. An error would stop a subscriber for good, so it takes the row. */
  public static String refuse(PersonalTable table) {
    return Quote.join(
        textLinks(table),
        "",
        link ->
            """
              IF %s THEN
                IF NOT (%s OR cenotaph.sweeping() OR cenotaph_private.replicating()) THEN
                  RAISE USING ERRCODE = 'check_violation', MESSAGE = %s,
                    HINT = 'Store the id that the name stands for, or choose another.';
                END IF;
              END IF;
            """
                .formatted(
                    in(link, "NEW"),
                    WriteJudge.same(link.columns()),
                    Quote.text("cenotaph: this subject id is reserved: " + WHY)));
  }

  /** It reads the whole table. */
  public static boolean anyIn(Sql sql, PersonalTable table) throws SQLException {
    return hasRow(sql, table, link -> in(link, "t"));
  }

  /** For rows that no judge of this release has seen. */
  public static void requireNone(Sql sql, PersonalTable table) throws SQLException {
    checkArgument(!anyIn(sql, table), "%s %s, and attach again", table.name, PROBLEM);
  }

  /** Rows can still come with a partition or a subscription, and then nothing is deleted. */
  public static void requireUnambiguous(Sql sql, Schema schema, String... subjects)
      throws SQLException, IOException {
    for (String name : Stream.of(subjects).filter(ReservedIds::has).toList()) {
      Optional<String> table = tableWith(sql, schema, name);
      if (table.isPresent()) {
        throw new IOException(
            "%s %s. This erasure then goes on, and takes the rows of the id that it names"
                .formatted(table.get(), PROBLEM));
      }
    }
  }

  /** A table that has rows with this stored id. */
  public static Optional<String> tableWith(Sql sql, Schema schema, String stored) throws SQLException {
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
      Sql sql, PersonalTable table, Function<Link.Direct, String> condition) throws SQLException {
    List<Link.Direct> links = textLinks(table);
    String query =
        "SELECT EXISTS (SELECT FROM %s t WHERE %s)"
            .formatted(table.name, Quote.any(links, condition));
    return !links.isEmpty() && sql.aside(() -> sql.holdsPlain(query));
  }

  private static List<Link.Direct> textLinks(PersonalTable table) {
    return table.directLinks().stream().filter(link -> link.type().isText()).toList();
  }
}
