package dev.cenotaph.spring;

import dev.cenotaph.service.Kept;
import dev.cenotaph.service.Tables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** Gives a team's methods a {@link JdbcClient} that runs in the library's transaction. */
record ClientTables(Tables<JdbcClient> tables) implements Tables<Connection> {
  @Override
  public long delete(Connection tx, String subject, int limit) throws SQLException {
    return tables.delete(client(tx), subject, limit);
  }

  @Override
  public long count(Connection tx, String subject) throws SQLException {
    return tables.count(client(tx), subject);
  }

  @Override
  public List<Kept<Connection>> kept() {
    return tables.kept().stream().map(ClientTables::onConnection).toList();
  }

  @Override
  public List<String> impersonal() {
    return tables.impersonal();
  }

  @Override
  public @Nullable List<Row> export(Connection tx, String subject, String after, int limit)
      throws SQLException {
    return tables.export(client(tx), subject, after, limit);
  }

  @Override
  public @Nullable List<String> resolve(Connection tx, String kind, String value)
      throws SQLException {
    return tables.resolve(client(tx), kind, value);
  }

  @Override
  public @Nullable Map<String, List<String>> identifiers(Connection tx, String subject)
      throws SQLException {
    return tables.identifiers(client(tx), subject);
  }

  @Override
  public List<String> linked(Connection tx, String subject) throws SQLException {
    return tables.linked(client(tx), subject);
  }

  private static Kept<Connection> onConnection(Kept<JdbcClient> kept) {
    Kept.Expiry<JdbcClient> expiry = kept.expiry();
    return new Kept<>(
        kept.table(),
        kept.why(),
        (tx, subject) -> kept.count().run(client(tx), subject),
        expiry == null ? null : new ClientExpiry(expiry));
  }

  private record ClientExpiry(Kept.Expiry<JdbcClient> expiry) implements Kept.Expiry<Connection> {
    @Override
    public Kept.Dates dates(Connection tx, String subject) throws SQLException {
      return expiry.dates(client(tx), subject);
    }

    @Override
    public long deleteDue(Connection tx, String subject, int limit) throws SQLException {
      return expiry.deleteDue(client(tx), subject, limit);
    }
  }

  private static JdbcClient client(Connection tx) {
    return JdbcClient.create(new SingleConnectionDataSource(tx, /* suppressClose= */ true));
  }
}
