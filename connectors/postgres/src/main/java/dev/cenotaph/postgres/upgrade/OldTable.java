package dev.cenotaph.postgres.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table as an older release attached it.
 *
 * @param name its present name
 * @param listed its entry in that release's file
 * @param generations each subject column's generation column. It is empty if there are none.
 * @param dated each row has the position of the fence log at which it was written
 * @param loose the joins that have a column by which a row keeps its owners while the join is null
 */
record OldTable(
    int id,
    long oid,
    String name,
    PostgresConfig.Listed listed,
    Map<String, String> generations,
    boolean dated,
    List<Map<String, String>> loose) {
  private static final String FORMAT_1 =
      """
      SELECT row_number() OVER (ORDER BY relation)::integer, relation::oid::bigint, relation::text, jsonb_build_object(
        'listed', jsonb_build_object('name', relation::text, 'subject', subject),
        'generations', jsonb_build_object(subject, 'cenotaph_generation'))::text
      FROM cenotaph.attached""";

  private static final String LATER =
      "SELECT id, relation::oid::bigint, relation::text, rule::text FROM cenotaph.attached ORDER BY id";

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Stored(
      PostgresConfig.Listed listed,
      Map<String, String> generations,
      @Nullable Boolean stamped,
      @Nullable List<Map<String, String>> loose) {}

  static List<OldTable> all(Sql sql, int format) throws SQLException {
    return sql.list(
        format == 1 ? FORMAT_1 : LATER,
        row -> {
          Stored rule = Json.parse(row.getString(4).getBytes(UTF_8), Stored.class);
          return new OldTable(
              row.getInt(1),
              row.getLong(2),
              row.getString(3),
              rule.listed,
              rule.generations,
              Boolean.TRUE.equals(rule.stamped),
              requireNonNullElse(rule.loose, List.of()));
        });
  }

  /** With the links whose columns the new format takes over. */
  Schema.Entry entry() {
    List<Rule.Choice> links = new ArrayList<>();
    for (String subject : listed.subject()) {
      String generation = generations.get(subject);
      if (generation != null) {
        String stamp = Rule.STAMP + (links.isEmpty() ? "" : "_" + (links.size() + 1));
        links.add(Rule.Choice.subject(subject, true, stamp, generation));
      }
    }
    return new Schema.Entry(id, oid, name, new Rule(listed, links, Map.of()));
  }

  /** Links are numbered from 1: subjects, then vias, then the columns of loose joins. */
  int number(PostgresConfig.Via via) {
    return listed.subject().size() + listed.via().indexOf(via) + 1;
  }

  /** That link, and the one that keeps its owners while it is null. */
  List<Integer> numbers(PostgresConfig.Via via) {
    int at = loose.indexOf(via.on());
    return at < 0 ? List.of(number(via)) : List.of(number(via), listedLinks() + at + 1);
  }

  int listedLinks() {
    return listed.subject().size() + listed.via().size();
  }

  List<String> anonymized() {
    return requireNonNullElse(listed.anonymize(), List.of());
  }
}
