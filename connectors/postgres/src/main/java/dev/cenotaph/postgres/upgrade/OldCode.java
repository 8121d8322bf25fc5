package dev.cenotaph.postgres.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The queries by which the old fence decides whose the row {@code t} is. They are cut out of the
 * functions that it installed, so each format is read exactly as its own release read it.
 */
final class OldCode {
  private static final String SOURCE =
      "SELECT prosrc FROM pg_proc WHERE pronamespace = 'cenotaph_rules'::regnamespace AND proname = ?";

  private static final String HASH =
      "sha256((SELECT secret FROM cenotaph.secret) || convert_to(ARRAY['";

  private static final Pattern ARGUMENT = Pattern.compile("\\$\\d+ AS \"((?:[^\"]|\"\")+)\"");

  private static final Pattern SHARES =
      Pattern.compile(
          "EXISTS (?=\\(SELECT \" \\d+\".subject, \" \\d+\".generation, false AS standing)");

  private final OldTable table;
  private final String owner;
  private final String spare;
  private final String anonymized;

  OldCode(Sql sql, OldTable table) throws SQLException {
    this.table = table;
    owner = source(sql, "owner");
    spare = source(sql, "spare");
    anonymized = table.listed().anonymize() == null ? "" : source(sql, "anonymized");
  }

  private String source(Sql sql, String function) throws SQLException {
    List<String> found = sql.texts(SOURCE, function + "_" + table.id());
    checkArgument(found.size() == 1, Obstacles.DAMAGED, table.name());
    return found.get(0);
  }

  /** The columns that the queries read. */
  List<String> columns() {
    return ARGUMENT
        .matcher(owner)
        .results()
        .map(name -> name.group(1).replace("\"\"", "\""))
        .toList();
  }

  /** One link's claims, as (subject, generation, standing). */
  String claims(int link) {
    int at = owner.indexOf(") t, LATERAL (");
    String found = "";
    for (int n = 0; n < link; n++) {
      at = owner.indexOf("SELECT * FROM (", at + found.length());
      found = enclosed(owner, at);
    }
    checkArgument(
        owner.startsWith(found + " c WHERE $1 IN (0, " + link + ")", owner.indexOf('(', at)),
        Obstacles.DAMAGED,
        table.name());
    return "SELECT * FROM " + found + " c";
  }

  /** The erased co-owners for whom the row is yet to be anonymized. Format 2 recorded none. */
  Optional<String> shares(int link) {
    return SHARES
        .matcher(spare)
        .results()
        .skip(link - table.listed().subject().size() - 1L)
        .findFirst()
        .map(
            found ->
                "SELECT c.* FROM (SELECT t.*) old, LATERAL " + enclosed(spare, found.end()) + " c");
  }

  /**
   * That the row has been anonymized. A restore can bring its values back, and leave the record.
   */
  String isAnonymized() {
    if (anonymized.isEmpty()) {
      return "false";
    }
    String hash = "sha256" + enclosed(anonymized, anonymized.indexOf(HASH));
    return "(%s AND EXISTS (SELECT FROM (SELECT t.*) old, (SELECT t.*) new, cenotaph.key k WHERE k.hash = %s OFFSET 0))"
        .formatted(
            Quote.all(table.anonymized(), name -> "num_nulls(t." + Quote.name(name) + ") = 1"),
            hash);
  }

  /** What format 2 recorded the link's key under. */
  String keyHash(int link, int target) {
    String claims = claims(link);
    return "sha256" + enclosed(claims, claims.lastIndexOf(HASH + "key " + target + " "));
  }

  /** From the next opening parenthesis to its partner. Those in quotes do not count. */
  private String enclosed(String code, int from) {
    checkArgument(from >= 0, Obstacles.DAMAGED, table.name());
    int start = code.indexOf('(', from);
    int depth = 0;
    for (int at = start; at >= 0 && at < code.length(); at++) {
      char next = code.charAt(at);
      if (next == '\'' || next == '"') {
        at = code.indexOf(next, at + 1);
        checkArgument(at >= 0, Obstacles.DAMAGED, table.name());
      } else if (next == '(') {
        depth++;
      } else if (next == ')' && --depth == 0) {
        return code.substring(start, at + 1);
      }
    }
    throw new IllegalArgumentException(Obstacles.DAMAGED.replace("%s", table.name()));
  }
}
