package dev.cenotaph.postgres.online;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * An index that is built while apps write.
 *
 * @param definition what follows the table in {@code CREATE INDEX}
 */
public record NewIndex(PersonalTable table, boolean unique, String definition) {
  /** Matches the name of every such index. */
  public static final String NAMES = "^cenotaph_[0-9]+_[0-9a-f]{8}(_[0-9]+)?$";

  private static final String FIND =
      """
      SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid = ?::bigint AND starts_with(relname, ?) AND indisvalid = ?""";

  private static final String SERVES =
      """
      SELECT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = ?::bigint AND attname = ANY (?::name[]) AND indisvalid AND indpred IS NULL)""";

  /** The index of a renamed table, or of one that has become a partition, may have the name. */
  private static final String NAME_IS_TAKEN =
      """
      SELECT EXISTS (SELECT FROM pg_class WHERE relname = ?
        AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = ?::bigint))""";

  /** An index for look-ups by these columns, unless each of the table's parts has one. */
  public static Optional<NewIndex> ifMissing(Sql sql, PersonalTable table, List<Column> columns)
      throws SQLException {
    Object names = columns.stream().map(Column::name).toArray(String[]::new);
    for (Pages.Part part : Pages.parts(sql, table.oid)) {
      if (!sql.holds(SERVES, part.oid(), names)) {
        return Optional.of(
            new NewIndex(table, false, "(" + Quote.list(columns, Column::sql) + ")"));
      }
    }
    return Optional.empty();
  }

  /** Its name starts with this, which differs for another definition. */
  public String name() {
    String digest = Hashing.sha256().hashString(unique + definition, UTF_8).toString();
    return "cenotaph_" + table.id + "_" + digest.substring(0, 8);
  }

  /** The steps that build those of the indexes that are not there yet. */
  public static List<Step> steps(Sql sql, Collection<NewIndex> indexes) throws SQLException {
    List<Step> steps = new ArrayList<>();
    for (NewIndex index : indexes) {
      if (!index.exists(sql)) {
        steps.add(index.step());
      }
    }
    return steps;
  }

  private boolean exists(Sql sql) throws SQLException {
    return !sql.texts(FIND, table.oid, name(), true).isEmpty();
  }

  private Step step() {
    return new Step(
        "Building an index on " + table.name,
        create("CONCURRENTLY ", name(), table.name) + ";",
        this::build);
  }

  /** A partitioned table's index takes over those of its partitions, and so builds nothing. */
  private void build(Session session) throws IOException {
    if (session.transaction(this::exists)) {
      return;
    }
    List<Pages.Part> parts = session.transaction(sql -> Pages.parts(sql, table.oid));
    // The table's own index comes last, since it shows that all are there.
    for (Pages.Part part : parts) {
      if (part.oid() != table.oid) {
        buildOn(session, part);
      }
    }
    Optional<Pages.Part> own = parts.stream().filter(part -> part.oid() == table.oid).findAny();
    if (own.isPresent()) {
      buildOn(session, own.get());
    } else {
      String name = session.transaction(sql -> freeName(sql, table.oid));
      session.locked(List.of(table.name), Session.script(create("", name, table.name)));
    }
  }

  /** A build that was cut short leaves an invalid index. */
  private void buildOn(Session session, Pages.Part part) throws IOException {
    String how = session.isAtomic() ? "" : "CONCURRENTLY ";
    for (String invalid : session.transaction(sql -> sql.texts(FIND, part.oid(), name(), false))) {
      session.patiently("DROP INDEX " + how + invalid);
    }
    if (session.transaction(sql -> sql.texts(FIND, part.oid(), name(), true)).isEmpty()) {
      session.report("on " + part.name());
      String name = session.transaction(sql -> freeName(sql, part.oid()));
      session.patiently(create(how, name, part.name()));
    }
  }

  private String freeName(Sql sql, long part) throws SQLException {
    return part == table.oid && !sql.holds(NAME_IS_TAKEN, name(), part)
        ? name()
        : name() + "_" + part;
  }

  private String create(String how, String name, String on) {
    return "CREATE "
        + (unique ? "UNIQUE " : "")
        + "INDEX "
        + how
        + name
        + " ON "
        + on
        + " "
        + definition;
  }
}
