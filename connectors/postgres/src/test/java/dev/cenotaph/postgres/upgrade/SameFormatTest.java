package dev.cenotaph.postgres.upgrade;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.fence.SharedScripts;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A database that 0.5.0 or 0.6.0 attached gets this release's code from its agent, with no attach.
 */
class SameFormatTest extends OldShop {
  /** Only the version that made the dump prints a loaded view as it prints a new one. */
  private static final String CODE =
      """
      SELECT oid::regprocedure || md5(pg_get_functiondef(oid)) FROM pg_proc WHERE pronamespace::regnamespace::text ~ '^cenotaph(_private|_rules)?$'
      UNION ALL SELECT concat(oid::regclass, CASE WHEN current_setting('server_version_num') LIKE '15%' THEN md5(pg_get_viewdef(oid)) END)
        FROM pg_class WHERE relnamespace::regnamespace::text ~ '^cenotaph' AND relkind = 'v'
      UNION ALL SELECT concat_ws(' ', tgrelid::regclass, tgname, tgenabled) FROM pg_trigger WHERE NOT tgisinternal""";

  @ParameterizedTest
  @ValueSource(strings = {"format-5", "release-0.6.0"})
  void itServesThroughoutAndEndsAsIfItHadBeenAttached(String dump) throws Exception {
    load(dump, entries("shop-with-choices.json"));
    // The dump has no privileges.
    server.sql(SharedScripts.GRANTS);
    server.sql("INSERT INTO cenotaph.impersonal VALUES ('reference', '*')");
    List<String> before = rows();
    reopen();
    // Only the load of a dump asks for this.
    server.sql("SELECT cenotaph.accept_lost_moves(max(lost_ms)) FROM cenotaph.move_group");
    Connection busy = connect("app");
    sql(busy, "BEGIN; INSERT INTO orders VALUES (8, 'bob'); INSERT INTO lines VALUES (8, 8)");

    assertThat(faultDetails()).allMatch(fault -> fault.contains("was fenced by another release"));
    sql(busy, "INSERT INTO lines VALUES (9, 8); ROLLBACK");
    // Only a writer holds up a new trigger.
    sql(busy, "BEGIN; SELECT FROM orders, lines, receipts");
    assertThat(faultDetails()).isEmpty();
    sql(busy, "COMMIT");
    List<String> renewed = server.sql(CODE);
    assertThat(rows()).isEqualTo(before);
    assertThat(seen()).containsExactlyInAnyOrderElementsOf(server.sql("TABLE reference.seen"));
    assertFails("CE001", app, "INSERT INTO orders VALUES (9, 'cy')");
    sweep("eve", 99);
    assertThat(contents()).noneMatch(row -> row.contains("eve"));
    new Attachment(config).attach();
    assertThat(renewed).containsExactlyInAnyOrderElementsOf(server.sql(CODE));
  }

  @Test
  void codeThatAnOlderAttachHasPutBackIsRenewedAgain() throws Exception {
    List<String> attached = server.sql(CODE);
    server.sql(
        """
        CREATE OR REPLACE FUNCTION cenotaph_private.any_swept(table_id integer, of_kind text) RETURNS boolean
        LANGUAGE plpgsql AS 'BEGIN RETURN false; END'""");

    assertThat(faultDetails()).isEmpty();

    assertThat(server.sql(CODE)).containsExactlyInAnyOrderElementsOf(attached);
  }
}
