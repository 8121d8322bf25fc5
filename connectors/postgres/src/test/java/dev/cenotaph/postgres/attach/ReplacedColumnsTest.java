package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;

/** Migrations after which a name in a rule means something else. */
class ReplacedColumnsTest extends AttachedBank {
  private static final String CHECKS =
      """
      CREATE TABLE checks (gone int, who text, passport text); ALTER TABLE checks DROP gone, OWNER TO app;
      INSERT INTO checks VALUES ('cy', 'C1'), ('di', 'D1')""";
  private static final String RULE = "{\"name\": \"public.checks\", \"subject\": \"who\"%s}";
  private static final String KEEP = ", \"keep\": {\"for\": \"5 years\", \"why\": \"AML\"}";
  private static final String SWAP =
      """
      ALTER TABLE checks ADD wide text; UPDATE checks SET wide = %1$s;
      ALTER TABLE checks DROP %1$s CASCADE; ALTER TABLE checks RENAME wide TO %1$s""";

  @Test
  void aNewSubjectColumnShowsNoRowThatWasHiddenFromItsBackFill() throws Exception {
    add(CHECKS, RULE.formatted(""));
    fence("cy", 2);

    sql(app, SWAP.formatted("who"));

    assertThat(faultDetails()).isNotEmpty();
    assertFails("CE002", app, "TABLE checks");
    assertThatThrownBy(() -> new Attachment(config).attach()).hasMessageContaining("hidden rows");

    new Attachment(config).attachAfter("UPDATE checks SET who = 'cy' WHERE who IS NULL");
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, "SELECT passport FROM checks")).containsExactly("D1");
  }

  @Test
  void aNewGenerationColumnLeavesAReopenedSubjectsRowsUndated() throws Exception {
    add(CHECKS, RULE.formatted(""));
    erase("cy");
    fence("cy", 3);
    sql(app, "INSERT INTO checks VALUES ('cy', 'C2', 3)");

    sql(
        app,
        "ALTER TABLE checks DROP cenotaph_generation CASCADE, ADD cenotaph_generation bigint NOT NULL DEFAULT 1");
    new Attachment(config).attach();

    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly("cy");
  }

  @Test
  void aRoleThatCannotSeeKeptRowsDropsTheirColumnsOnlyIfItSaysSo() throws Exception {
    add(CHECKS, RULE.formatted(KEEP));
    erase("cy");

    assertFails("2BP01", app, SWAP.formatted("passport"));
    new Attachment(config).attachAfter(SWAP.formatted("passport"));
    assertThat(server.sql("SELECT passport FROM checks ORDER BY 1")).containsExactly("C1", "D1");

    sql(app, "SET cenotaph.drop_kept_columns = on");
    assertFails("2BP01", app, SWAP.formatted("who"));
    sql(app, "ALTER TABLE checks DROP passport");
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void anAnonymizedColumnThatIsPutAsideIsAFaultEvenAfterARestore() throws Exception {
    add(CHECKS, RULE.formatted(", \"anonymize\": [\"passport\"]"));
    server.dump();
    server.restoreDump();
    open();
    assertThat(faultDetails()).isEmpty();

    server.sql("ALTER TABLE checks RENAME passport TO was; ALTER TABLE checks ADD passport text");
    assertThat(faultDetails().toString()).contains("a new column in the place of passport");
    fence("cy", 2);
    assertThatIOException().isThrownBy(() -> sweep("cy", 9));
    assertThatThrownBy(() -> add("", "")).hasMessageContaining("is now was");

    add("", RULE.formatted(", \"anonymize\": [\"passport\", \"was\"]"));
    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void aRenamedValueOfALinksConditionIsAFaultUntilItsRowsAreStamped() throws Exception {
    String rule =
        """
        {"name": "public.tags", "via": {"table": "public.accounts", "on": {"about": "customer"}, "where": {"kind": "%s"}}}""";
    add(
        """
        CREATE TYPE kind AS ENUM ('user', 'shop'); CREATE TABLE tags (kind kind, about text);
        INSERT INTO tags VALUES ('user', 'ann'), ('shop', 'ann')""",
        rule.formatted("user"));
    assertThat(faultDetails()).isEmpty();

    String rename = "ALTER TYPE kind RENAME VALUE 'user' TO 'customer'";
    assertFails("2BP01", connect("postgres"), rename);
    server.sql(
        "ALTER TYPE kind RENAME VALUE 'shop' TO 'store'; ALTER TYPE kind RENAME VALUE 'store' TO 'shop'");
    unwatched(rename);
    sql(app, "INSERT INTO tags VALUES ('customer', 'ann')");
    assertThat(faultDetails().toString()).contains("is linked where kind is 'user'");

    add("", rule.formatted("customer"));
    erase("ann");
    assertThat(server.sql("SELECT kind FROM tags")).containsExactly("shop");
  }
}
