package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.List;

/**
 * A fenced table or partition that holds rows itself. Its names are quoted by the server.
 *
 * @param root the attached table that it is, or belongs to
 */
record Table(long oid, long root, String name, String column, SubjectType type) {
  private static final String ALL =
      """
      SELECT DISTINCT c.oid::bigint, m.root::oid::bigint, c.oid::regclass::text,
        quote_ident(m.subject), coalesce(a.atttypid::regtype::text, 'missing')
      FROM cenotaph.member m JOIN pg_class c ON c.oid = m.relation
      LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = m.subject
      WHERE c.relkind <> 'p' ORDER BY 1""";

  /** Read anew for each use, because partitions come and go. */
  static List<Table> all(Sql sql) throws SQLException {
    return sql.list(
        ALL,
        row -> {
          String name = row.getString(3);
          SubjectType type =
              SubjectType.of(row.getString(5))
                  .orElseThrow(() -> new SQLException(name + " has no usable subject column"));
          return new Table(row.getLong(1), row.getLong(2), name, row.getString(4), type);
        });
  }

  /** The subject of the row {@code t}, to be compared byte for byte. */
  String subject() {
    return "t." + column + "::text COLLATE \"C\"";
  }

  /** That the row {@code t} belongs to an id which {@link SubjectType#canHold}. */
  String belongsTo(String id) {
    return "t.%s OPERATOR(pg_catalog.=) %s::%s AND %s = %s"
        .formatted(column, id, type.cast, subject(), id);
  }
}
