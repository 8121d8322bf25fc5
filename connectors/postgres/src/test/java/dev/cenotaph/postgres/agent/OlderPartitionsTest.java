package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;

class OlderPartitionsTest extends AttachedBank {
  @Test
  void oneThatWasAwayDuringTheUpgradeComesBackAndIsSwept() throws Exception {
    add(
        """
        CREATE TABLE funds (id int PRIMARY KEY); CREATE TABLE holders (fund int REFERENCES funds, who text);
        CREATE TABLE entries (fund int, year int) PARTITION BY LIST (year);
        CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
        INSERT INTO funds VALUES (1); INSERT INTO holders VALUES (1, 'bo'); INSERT INTO entries VALUES (1, 1)""",
        """
        {"name": "public.holders", "subject": "who"},
        {"name": "public.funds", "via": {"table": "public.holders", "on": {"id": "fund"}}, "owned": {}},
        {"name": "public.entries", "via": {"table": "public.funds", "on": {"fund": "id"}}, "owned": {}}""");
    server.sql("ALTER TABLE entries DETACH PARTITION entries_1");
    unwatched("ALTER TABLE entries_1 DROP cenotaph_moved CASCADE");

    server.sql("ALTER TABLE entries ATTACH PARTITION entries_1 FOR VALUES IN (1)");

    assertThat(sql(app, "TABLE entries")).hasSize(1);
    assertThat(faultDetails()).isEmpty();
    erase("bo");
    assertThat(server.sql("TABLE entries")).isEmpty();
  }
}
