package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The team's columns may have any name that the generated SQL uses for itself. */
class AwkwardNamesTest extends AttachedBank {
  private static final String COLUMNS =
      Splitter.on(' ')
          .splitToStream(
              "owner owners place places part subject generation was now context voice joined referrer"
                  + " gained marked erased live kept due own shared blocking clears given found key n t w o"
                  + " p r c f below next total changed room through sharers reopened")
          .map(name -> name + " text")
          .collect(joining(", "));

  @Test
  void everyRuleWorksWithThem() throws Exception {
    accept("public.bills.n");
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY, %1$s);
        CREATE TABLE pots (id int PRIMARY KEY, a text, b text, home int REFERENCES homes, friend text, %1$s);
        CREATE TABLE bills (id int PRIMARY KEY, pot int REFERENCES pots, %1$s);
        CREATE TABLE checks (id int PRIMARY KEY, pot int REFERENCES pots, %1$s);
        CREATE TABLE lines (id int PRIMARY KEY, bill int, %1$s);
        CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE public.bills SET n = 'seen' WHERE pot = OLD.id; RETURN NULL; END $$;
        CREATE TRIGGER idle AFTER DELETE ON pots FOR EACH ROW EXECUTE FUNCTION idle()"""
            .formatted(COLUMNS),
        """
        {"name": "public.pots", "subject": ["a", "b"], "reference": "friend", "moves": true, "owned": {"a": ["owner"]}},
        {"name": "public.homes", "via": {"table": "public.pots", "on": {"id": "home"}}, "owned": {}},
        {"name": "public.bills", "via": {"table": "public.pots", "on": {"pot": "id"}}, "anonymize": ["place", "owner"]},
        {"name": "public.checks", "via": {"table": "public.pots", "on": {"pot": "id"}}, "owned": {},
          "keep": {"for": "1 year", "why": "law"}},
        {"name": "public.lines", "via": {"table": "public.bills", "on": {"bill": "id"}}, "owned": {}}""");
    sql(
        app,
        """
        INSERT INTO lines VALUES (1, 1); INSERT INTO homes VALUES (1);
        INSERT INTO pots VALUES (1, 'cy', 'ed', 1, 'fay', 'of cy'), (2, 'gus', NULL, NULL, 'cy', NULL);
        INSERT INTO bills VALUES (1, 1, 'of cy'); INSERT INTO checks VALUES (1, 2);
        UPDATE pots SET b = 'dee' WHERE id = 1""");
    sql(app, "UPDATE pots SET b = 'di' WHERE id = 1");
    assertThat(server.sql("SELECT cenotaph.restamp('lines')")).containsExactly("0");
    assertThat(export("di")).hasSize(4);
    assertThat(preview("cy")).hasSize(4);
    assertThat(patrol("di")).hasSize(4);

    assertThat(List.of(erase("cy"), erase("di"), erase("gus"))).containsExactly(5L, 4L, 0L);

    assertThat(server.sql("SELECT concat(id, owner) FROM bills")).containsExactly("1");
    assertFails("2BP01", app, "TRUNCATE checks");
  }
}
