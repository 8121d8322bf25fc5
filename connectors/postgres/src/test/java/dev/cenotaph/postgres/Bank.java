package dev.cenotaph.postgres;

import dev.cenotaph.postgres.model.PostgresConfig;
import java.util.List;

/** A team's own schema, with a foreign key, partitions, and a table that has no primary key. */
public final class Bank {
  private static final String SCHEMA =
      """
      CREATE TABLE accounts (customer text PRIMARY KEY, name text UNIQUE);
      CREATE TABLE payments (customer text REFERENCES accounts, id bigint, memo text,
        PRIMARY KEY (customer, id)) PARTITION BY RANGE (id);
      CREATE TABLE payments_old PARTITION OF payments FOR VALUES FROM (MINVALUE) TO (50);
      CREATE TABLE payments_new PARTITION OF payments FOR VALUES FROM (50) TO (1000000000);
      CREATE TABLE notes (customer text, body text);
      CREATE INDEX ON notes (customer);
      GRANT ALL ON ALL TABLES IN SCHEMA public TO app;
      GRANT INSERT ON ALL TABLES IN SCHEMA public TO loader""";

  private Bank() {}

  /** Creates the tables in a new database, and describes them. It attaches nothing. */
  public static PostgresConfig create(TestServer server) throws Exception {
    server.newDatabase();
    server.sql(SCHEMA);
    return new PostgresConfig(
        server.url("postgres"),
        List.of(
            PostgresConfig.Listed.of("public.accounts", "customer"),
            PostgresConfig.Listed.of("public.payments", "customer"),
            PostgresConfig.Listed.of("public.notes", "customer")),
        List.of("reference.*"),
        null,
        true);
  }

  /** Statements that give a customer one account, one note and so many payments. */
  public static String customer(String id, int payments) {
    return """
        INSERT INTO accounts VALUES ('%1$s', 'name of %1$s');
        INSERT INTO notes VALUES ('%1$s', 'note on %1$s');
        INSERT INTO payments SELECT '%1$s', n, 'memo' FROM generate_series(1, %2$s) n"""
        .formatted(id, payments);
  }

  public static String count(String id) {
    return """
        SELECT count(*) FROM (SELECT customer FROM accounts UNION ALL SELECT customer FROM payments
          UNION ALL SELECT customer FROM notes) t WHERE customer = '%s'"""
        .formatted(id);
  }
}
