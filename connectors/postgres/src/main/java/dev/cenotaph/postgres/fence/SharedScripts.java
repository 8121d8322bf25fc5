package dev.cenotaph.postgres.fence;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.postgres.catalog.ReservedIds;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.List;
import java.util.regex.Pattern;

/** The part of the fence that is the same in every database. */
public final class SharedScripts {
  /** Takes Cenotaph's own tables from format 3 to format 4. */
  public static final String FORMAT_4 = Sql.resource("fence/format-4.sql");

  /** Gives every role what the fence needs of it, unless it has that. */
  public static final String GRANTS = Sql.resource("fence/grants.sql");

  /** The tables that an agent adds to a database which an earlier release has attached. */
  public static final String ADDITIONS = Sql.resource("fence/additions.sql");

  /** A function that is written in SQL comes after those that it calls. */
  private static final List<String> FUNCTIONS =
      List.of(
          "lease",
          "link",
          "judge",
          "tables",
          "copies",
          "owners",
          "stamping",
          "swept-keys",
          "additions",
          "cleared-links",
          "fenced-columns",
          "undated",
          "trial",
          "back-fills",
          "shared-rows",
          "markers",
          "exports",
          "kept-rows",
          "skipped-keys",
          "history",
          "repair",
          "views",
          "drops",
          "older-partitions",
          "event-triggers",
          "watch-ddl");

  private static final Pattern STATEMENT = Pattern.compile("(?m)^(?=CREATE |ALTER |DO )");
  private static final Pattern ROUTINE = Pattern.compile("CREATE OR REPLACE (FUNCTION|PROCEDURE)");

  private SharedScripts() {}

  /** It may be repeated. */
  public static String functions() {
    return Quote.join(FUNCTIONS, "\n", name -> Sql.resource("fence/" + name + ".sql"))
        + Template.read("fence/ids.sql").with("unfit", ReservedIds.unfit("id")).sql();
  }

  /** The same, less the tables, views and triggers. It takes no lock that an app could meet. */
  public static String routines() {
    return STATEMENT
        .splitAsStream(functions())
        .filter(statement -> ROUTINE.matcher(statement).lookingAt())
        .collect(joining());
  }

  /** For the end of any script that creates an object. */
  public static String privileges() {
    return Sql.resource("fence/privileges.sql") + GRANTS;
  }
}
