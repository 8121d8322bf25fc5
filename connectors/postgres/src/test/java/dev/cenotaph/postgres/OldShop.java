package dev.cenotaph.postgres;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * A database that release 0.2.0 attached and ran. It erased ann, di and ed, who have kept rows, and
 * erased and reopened cy. Then two of its bugs struck: flo took di's address and got her kept
 * order, and a change of type made it forget ed's phone number and left cy's history undated.
 */
abstract class OldShop extends AttachedBank {
  private static final String TABLES =
      """
      {"name": "public.users", "subject": "id"},
      {"name": "public.logins", "via": {"table": "public.users", "on": {"email": "email"}}},
      {"name": "public.orders", "via": {"table": "public.users", "on": {"email": "email"}}},
      {"name": "public.invoices", "via": {"table": "public.orders", "on": {"order_id": "id"}}, %1$s},
      {"name": "public.calls", "via": {"table": "public.users", "on": {"phone": "phone"}}, %1$s},
      {"name": "public.bills", "subject": "customer", "anonymize": ["payer"]},
      {"name": "public.history", "subject": "customer", "generation_column": false}"""
          .formatted("\"keep\": {\"for\": \"500 years\", \"why\": \"tax\"}");

  @BeforeEach
  final void loadTheOldDatabase() throws Exception {
    server.load("format-2-shop.sql.gz");
    server.sql(
        "UPDATE cenotaph.state SET node = 'test'; GRANT ALL ON ALL TABLES IN SCHEMA public TO app");
    config =
        new PostgresConfig(
            config.url(),
            List.of(PostgresConfig.Listed.of("public.users", "id")),
            List.of(),
            null,
            false);
    config = listing(TABLES);
  }
}
