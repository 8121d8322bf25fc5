package dev.cenotaph.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a migration says of its new table, at the end of the table's comment: {@code cenotaph:
 * impersonal}, or {@code cenotaph:} and a rule as the file would have it. Unlike a call of a
 * function, a comment also works in a developer's database that is not attached.
 */
public final class Declarations {
  /** A query for the oid of each declared table, and what it {@code says}. */
  public static final String ALL =
      """
      SELECT objoid AS oid, substring(description FROM 'cenotaph:[[:space:]]*(.*[^[:space:]])') AS says FROM pg_description
      WHERE objoid >= 16384 AND classoid = 'pg_class'::regclass AND objsubid = 0 AND strpos(description, 'cenotaph:') > 0""";

  private static final String RULES =
      """
      SELECT oid::regclass::text, says FROM (%s) declared JOIN pg_class USING (oid)
      WHERE starts_with(says, '{') AND relkind IN ('r', 'p') AND relpersistence <> 't'
        AND oid NOT IN (SELECT inhrelid FROM pg_inherits)
        AND NOT EXISTS (SELECT FROM unnest(?::text[]) known WHERE to_regclass(known) = oid) ORDER BY 1"""
          .formatted(ALL);

  private Declarations() {}

  /** The file's tables, and then the declared ones that it does not list. */
  public static List<PostgresConfig.Listed> withThoseOf(Sql sql, PostgresConfig config)
      throws SQLException {
    List<PostgresConfig.Listed> tables = new ArrayList<>(config.tables());
    rulesBeyond(sql, tables.stream().map(PostgresConfig.Listed::name).toList())
        .forEach((name, rule) -> tables.add(parse(name, rule)));
    return tables;
  }

  /** The text of each declared rule, by its table, apart from these tables'. */
  public static Map<String, String> rulesBeyond(Sql sql, List<String> known) throws SQLException {
    Map<String, String> rules = new LinkedHashMap<>();
    sql.list(
            RULES,
            row -> Map.entry(row.getString(1), row.getString(2)),
            (Object) known.toArray(String[]::new))
        .forEach(rule -> rules.put(rule.getKey(), rule.getValue()));
    return rules;
  }

  private static PostgresConfig.Listed parse(String table, String rule) {
    try {
      ObjectNode named = Json.parse(rule.getBytes(UTF_8), ObjectNode.class).put("name", table);
      return Json.parse(named.toString().getBytes(UTF_8), PostgresConfig.Listed.class);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The comment on " + table + " is no rule: " + e.getMessage(), e);
    }
  }
}
