package dev.cenotaph.postgres.upgrade;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.io.Resources;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A database that an older release attached and ran. The script {@code record} says what happened
 * in it.
 */
abstract class OldShop extends AttachedBank {

  /** Its file is the older release's, with the choices that this one asks for. */
  final void load(int format) throws Exception {
    load("format-" + format, entries("shop-with-choices.json"));
  }

  static String oldEntries() throws IOException {
    return entries("shop.json");
  }

  static String entries(String file) throws IOException {
    return Resources.toString(Resources.getResource(OldShop.class, file), UTF_8);
  }

  /** It lists those of the tables that the dump has. */
  final void load(String dump, String entries) throws Exception {
    store.close();
    replaceAgent();
    server.load("upgrade/" + dump + ".sql.gz");
    server.sql(
        "UPDATE cenotaph.state SET node = 'test', installed_by = pg_current_xact_id(); GRANT ALL ON ALL TABLES IN SCHEMA public TO app");
    List<String> tables =
        server.sql("SELECT 'public.' || tablename FROM pg_tables WHERE schemaname = 'public'");
    config =
        new PostgresConfig(
            config.url(),
            Stream.of(Json.parse(entries.getBytes(UTF_8), PostgresConfig.Listed[].class))
                .filter(table -> tables.contains(table.name()))
                .toList(),
            List.of("reference.*"),
            null,
            false);
    goOnFrom(Long.parseLong(server.sql("SELECT position FROM cenotaph.state").get(0)));
  }

  final void upgrade() throws Exception {
    new Attachment(config).attach();
    reopen();
  }

  final void reopen() throws Exception {
    open();
    app = connect("app");
  }

  /** Runs statements under the old fence, with the lease that its agent would give. */
  final void underTheOldFence(String statements) {
    try {
      server.sql(
          "SELECT cenotaph.publish(), setval('cenotaph.lease', cenotaph.epoch() + cenotaph.now_ms() + 60000)");
      server.sql(statements);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Each row that an app sees, as its table and its id. */
  final List<String> seen() throws SQLException {
    return sql(app, forEachTable(name -> "SELECT '%1$s ' || id FROM %1$s".formatted(name)));
  }

  /** Every row, without the fence's columns. */
  final List<String> contents() throws SQLException {
    return server.sql(
        forEachTable(
                name ->
                    "SELECT '%1$s ' || (SELECT jsonb_object_agg(key, value)::text FROM jsonb_each(to_jsonb(t)) WHERE key !~ '^cenotaph_') FROM %1$s t"
                        .formatted(name))
            + " ORDER BY 1");
  }

  /** Every row with all its columns. */
  final List<String> rows() throws SQLException {
    return server.sql(
        forEachTable(name -> "SELECT '%1$s ' || to_jsonb(t)::text FROM %1$s t".formatted(name))
            + " ORDER BY 1");
  }

  /** Each row's id and stamp. */
  final String stamps(String table) throws SQLException {
    return String.join(
        " ", server.sql("SELECT id || cenotaph_owner::text FROM " + table + " ORDER BY id"));
  }

  final void assertRefused(String... words) throws SQLException {
    List<String> before = rows();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attach())
        .withMessageContainingAll(words);
    assertThat(rows()).isEqualTo(before);
    assertThat(
            server.sql(
                "SELECT relname FROM pg_class WHERE relname IN ('preparing', 'upgrade_owners')"))
        .isEmpty();
  }

  private String forEachTable(UnaryOperator<String> query) {
    return Quote.join(
        config.tables(),
        " UNION ALL ",
        table -> query.apply(table.name().substring("public.".length())));
  }
}
