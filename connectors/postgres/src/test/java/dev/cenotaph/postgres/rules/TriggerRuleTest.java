package dev.cenotaph.postgres.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TriggerRuleTest extends AttachedBank {
  private static final String TABLES =
      """
      CREATE TABLE tickets (id int PRIMARY KEY, who text, title text, news text, total numeric, flag boolean,
        at timestamptz, words tsvector, extra jsonb, shouted text GENERATED ALWAYS AS (upper(title)) STORED);
      CREATE TABLE files (ticket int, name text, size int, secret boolean, at timestamptz);
      CREATE TABLE offers (id int PRIMARY KEY, who text, body text);
      CREATE TABLE chats (a text, b text, of_a text, of_b text, land text);
      CREATE TABLE visits (id int, who text, ip inet, copy inet, at timestamp) PARTITION BY LIST (id);
      CREATE TABLE visits_1 PARTITION OF visits DEFAULT;
      CREATE TABLE users (id text PRIMARY KEY, name text, former text); CREATE TABLE checks (who text REFERENCES users);
      CREATE VIEW headings WITH (security_invoker) AS SELECT title AS heading FROM tickets;
      CREATE FUNCTION first_title() RETURNS text RETURN (SELECT title FROM tickets WHERE id = 1);
      CREATE FUNCTION tell(text) RETURNS void LANGUAGE sql AS 'UPDATE offers SET body = $1';
      CREATE PROCEDURE put(INOUT a text, b text) LANGUAGE sql AS 'SELECT b'""";

  private static final String RULES =
      """
      {"name": "public.tickets", "subject": "who", "anonymize": ["title"]},
      {"name": "public.files", "via": {"table": "public.tickets", "on": {"ticket": "id"}}},
      {"name": "public.offers", "subject": "who"},
      {"name": "public.chats", "subject": ["a", "b"], "owned": {"a": ["of_a"], "b": ["of_b"]}},
      {"name": "public.visits", "subject": "who", "anonymize": ["ip"]},
      {"name": "public.users", "subject": "id", "blank": {"name": "erased"}},
      {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""";

  @Test
  void eachTriggerNeedsJustTheNamesThatItsLineGives() throws Exception {
    add(TABLES, RULES);
    Map<List<String>, String> found = new LinkedHashMap<>();
    try (Sql sql = Sql.connect(config, "test", 0)) {
      for (String line :
          Resources.readLines(Resources.getResource(getClass(), "triggers.txt"), UTF_8)) {
        if (!line.isEmpty() && !line.startsWith("#")) {
          List<String> parts = Splitter.on('|').limit(3).trimResults().splitToList(line);
          sql.transaction(
              same ->
                  sql.aside(
                      () -> found.put(parts, suspects(sql, parts.get(1), parts.get(2))) == null));
        }
      }
    }

    assertSoftly(
        softly ->
            found.forEach(
                (parts, names) ->
                    softly.assertThat(names).as(parts.toString()).isEqualTo(parts.get(0))));
  }

  private static String suspects(Sql sql, String event, String body) throws SQLException {
    sql.script("SET LOCAL cenotaph.changing = on");
    sql.script(
        event.isEmpty()
            ? body
            : """
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
            CREATE TRIGGER note %s EXECUTE FUNCTION note()"""
                .formatted(
                    body,
                    event.matches(".*(WHEN|REFERENCING).*") ? event : event + " FOR EACH ROW"));
    sql.searchPath("pg_catalog");
    return String.join(
        " ",
        new TriggerRule(sql, Schema.read(sql))
            .suspects(List.of()).stream()
                .map(each -> each.name().replace("public.", ""))
                .sorted()
                .toList());
  }
}
