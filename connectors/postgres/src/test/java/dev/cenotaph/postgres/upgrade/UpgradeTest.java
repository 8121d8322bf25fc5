package dev.cenotaph.postgres.upgrade;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Crashes;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Retained;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No row is lost, shown or given to another owner. Cy and Eve are erased, and Dee is reopened. */
class UpgradeTest extends OldShop {
  private static final String OWN_OBJECTS =
      """
      SELECT oid::regprocedure || md5(pg_get_functiondef(oid)) FROM pg_proc WHERE pronamespace::regnamespace::text IN ('cenotaph', 'cenotaph_private')
      UNION ALL SELECT attrelid::regclass || '.' || attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relnamespace::regnamespace::text IN ('cenotaph', 'cenotaph_private') AND attnum > 0 AND NOT attisdropped
      UNION ALL SELECT evtname FROM pg_event_trigger""";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void appsSeeWhatTheOlderReleaseShowedThem(int format) throws Exception {
    List<String> ofANewDatabase = server.sql(OWN_OBJECTS);
    load(format);
    List<String> before = contents();
    assertThatIOException().isThrownBy(this::open).withMessageContaining("older release");

    upgrade();

    assertThat(contents()).isEqualTo(before);
    assertThat(seen()).containsExactlyInAnyOrderElementsOf(server.sql("TABLE reference.seen"));
    assertThat(faultDetails()).isEmpty();
    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
    assertThat(server.sql(OWN_OBJECTS)).containsExactlyInAnyOrderElementsOf(ofANewDatabase);
    assertFails("CE001", app, "INSERT INTO orders VALUES (9, 'cy')");

    assertThat(store.engine().sweep(List.of(new Target("dee", 2)), 99)).containsOnly(0);
    sweep("eve", 99);
    assertThat(contents()).noneMatch(row -> row.contains("eve"));
    assertThat(seen()).containsExactlyInAnyOrderElementsOf(server.sql("TABLE reference.seen"));
  }

  @Test
  void formerKeysRetakenKeysAndSharesBecomeStamps() throws Exception {
    load(3);

    upgrade();

    assertThat(stamps("addresses")).isEqualTo("1{1:ann} 2{1:bob} 4{1:ann} 5{1:eve}");
    assertThat(stamps("mails"))
        .isEqualTo("1{1:ann} 2{1:cy} 3{1:dee} 4{1:bob} 5{3:dee} 6{1:eve} 7{}");
    assertThat(stamps("lines")).isEqualTo("1{1:ann} 2{1:bob} 3{1:bob} 5{1:eve}");
    assertThat(stamps("tickets")).isEqualTo("1{1:ann} 2{1:bob}");
    assertThat(stamps("bills")).isEqualTo("1{1:bob,1:cy} 2{1:bob} 3{1:bob} 4{1:dee} 5{}");
    assertThat(inspect("cy").getRetainedList())
        .extracting(Retained::getTable)
        .containsOnly("public.mails", "public.checks", "public.bills");
    assertFails("CE001", app, "UPDATE bills SET payer = 'Cy' WHERE id = 2");
    assertFails("CE001", app, "UPDATE receipts SET payer = 'Cy' WHERE id = 2");

    behindTheFence("UPDATE bills SET at = '1901-01-01'; UPDATE mails SET at = '1901-01-01'");
    // A node asks about holds before it sweeps.
    for (String row :
        server.sql("SELECT concat_ws(' ', position, subject, generation) FROM cenotaph.erasure")) {
      String[] of = row.split(" ", -1);
      var erasure = Fence.newBuilder().setSubject(of[1]).setGeneration(Long.parseLong(of[2]));
      store.engine().heedHolds(Map.of(Long.parseLong(of[0]), erasure.build()), Positions.NONE, 0);
    }
    store.engine().sweep(List.of(all("cy"), new Target("dee", 2)), 99);
    fence("ann", 2);
    sweep("ann", 99);

    assertThat(sql(app, "SELECT concat(id, payer) FROM bills"))
        .containsOnly("1", "2", "3after", "4", "5");
    assertThat(server.sql("SELECT id FROM mails")).containsOnly("4", "5", "6", "7");
    assertThat(server.sql("SELECT id FROM addresses")).containsOnly("2", "5");
    assertThat(server.sql("SELECT id FROM tickets")).containsOnly("2");
  }

  @Test
  void keptRowsFallDueWhenTheyWouldHave() throws Exception {
    load(3);
    long due =
        Long.parseLong(
            server
                .sql(
                    "SELECT (extract(epoch FROM at + '100 years') * 1000)::bigint FROM cenotaph.erasure WHERE subject = 'dee'")
                .get(0));

    upgrade();

    assertThat(store.verifier().inspect(List.of(new Target("dee", 2))).get(0).getRetainedList())
        .filteredOn(kept -> kept.getTable().equals("public.checks"))
        .singleElement()
        .satisfies(kept -> assertThat(kept.getUntilMs()).isBetween(due - 1, due + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void itGoesOnAfterACrashAtEachKindOfStep(int format) throws Exception {
    load(format);
    upgrade();
    List<String> undisturbed = rows();
    load(format);

    assertThat(Crashes.untilAttached(config)).isGreaterThan(4);
    reopen();

    assertThat(rows()).isEqualTo(undisturbed);
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void itStartsOverIfTheFileHasChangedMeanwhile() throws Exception {
    load(3);
    PostgresConfig first = config;
    config =
        listing(
            """
            {"name": "public.transfers", "subject": ["sender", "receiver"], "owned": {"sender": ["receiver"]}}""");
    Crashes.before("Replacing the fence", config);
    config = first;

    upgrade();

    assertThat(server.sql("SELECT to_jsonb(t) FROM transfers t"))
        .noneMatch(row -> row.contains("anonymized"));
    assertThat(seen()).containsExactlyInAnyOrderElementsOf(server.sql("TABLE reference.seen"));
  }

  @Test
  void theTeamsViewsAndANewTableComeThrough() throws Exception {
    load(3);
    unwatched(
        """
        CREATE VIEW generations AS SELECT cenotaph.generation('dee'); CREATE VIEW every_mail WITH (security_invoker) AS TABLE mails;
        CREATE TABLE labels (id int, line int); INSERT INTO labels VALUES (1, 2)""");
    config =
        listing(
            """
        {"name": "public.labels", "via": {"table": "public.lines", "on": {"line": "id"}}}""");

    upgrade();

    assertThat(server.sql("TABLE generations")).containsExactly("3");
    assertThat(stamps("labels")).isEqualTo("1{1:bob}");
    sql(app, "INSERT INTO mails (id, sent_to) VALUES (8, 'new@x')");
    assertThat(server.sql("SELECT id FROM every_mail")).contains("8");
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aPartitionThatIsLoadedAfterTheSlowPartIsStampedToo() throws Exception {
    load(3);
    underTheOldFence(
        "ALTER TABLE lines DETACH PARTITION lines_low; CREATE TABLE reference.low AS SELECT id, order_id FROM lines_low; DROP TABLE lines_low");
    new Attachment(config).prepare();
    underTheOldFence(
        """
        CREATE TABLE loaded (LIKE lines INCLUDING ALL); INSERT INTO loaded TABLE reference.low;
        ALTER TABLE lines ATTACH PARTITION loaded FOR VALUES FROM (0) TO (3); DELETE FROM cenotaph.taken_in""");

    upgrade();

    assertThat(stamps("lines")).isEqualTo("1{1:ann} 2{1:bob} 3{1:bob} 5{1:eve}");
  }

  @Test
  void theNewFenceComesTogetherWithItsConstraints() throws Exception {
    String checks =
        "SELECT conrelid::regclass || ' ' || conname FROM pg_constraint WHERE conname ~ '^cenotaph_owner' ORDER BY 1";
    load(4);
    Crashes.before("Building an index", config);
    List<String> atFirst = server.sql(checks);

    upgrade();

    assertThat(atFirst).isEqualTo(server.sql(checks));
  }

  @Test
  void aRowThatFormat4LeftToNobodyGetsItsReferrersOwners() throws Exception {
    load(4);
    String right = stamps("addresses");
    server.sql(
        "BEGIN; SELECT cenotaph_private.hush(); UPDATE addresses SET cenotaph_owner = '{}' WHERE id IN (4, 5); COMMIT");
    assertThat(stamps("addresses")).isNotEqualTo(right);

    upgrade();

    assertThat(stamps("addresses")).isEqualTo(right);
  }

  @Test
  void theTeamDecidesOnAValueInARowThatFormat4HasMarked() throws Exception {
    load(4);
    server.sql(
        "BEGIN; SELECT cenotaph_private.hush(); UPDATE receipts SET payer = 'A guest' WHERE id = 2; COMMIT");
    assertThatThrownBy(this::upgrade).hasMessageContainingAll("public.receipts", "payer", "accept");

    config =
        new PostgresConfig(
            config.url(), config.tables(), config.impersonal(), List.of("public.receipts"), false);
    upgrade();
    erase("stranger");

    assertThat(server.sql("SELECT concat(payer) FROM receipts WHERE id = 2"))
        .containsExactly("A guest");
  }
}
