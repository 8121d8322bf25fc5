package dev.cenotaph.postgres.rules;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.ValueType;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Refuses a rule that a sweep could not carry out, or whose fence would break the team's own work.
 */
public final class RuleCheck {
  private static final int SAMPLE_ROWS = 1000;

  /** What rules out a null in some columns, for every row or for all rows but one. */
  private static final String AGAINST_NULLS =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT format('%I %s', attname, reason)
      FROM tree JOIN pg_attribute ON attrelid = relation AND attname = ANY (?::name[]), LATERAL (
        SELECT 'is NOT NULL in ' || relation::regclass WHERE attnotnull
        UNION ALL SELECT 'is generated' WHERE attgenerated <> ''
        UNION ALL SELECT 'decides the partition' FROM pg_partitioned_table
          WHERE partrelid = relation AND attnum = ANY (partattrs::int2[])
        UNION ALL SELECT 'may be null only once under ' || indexrelid::regclass FROM pg_index
          WHERE indrelid = relation AND indnullsnotdistinct AND attnum = ANY (indkey::int2[])
        UNION ALL SELECT 'must be null together with the rest of ' || conname FROM pg_constraint
          WHERE conrelid = relation AND confmatchtype = 'f' AND attnum = ANY (conkey) AND EXISTS (
            SELECT FROM pg_attribute rest WHERE rest.attrelid = relation AND rest.attnum = ANY (conkey)
              AND rest.attname <> ALL (?::name[]))) r (reason)""";

  private static final String CHECKS =
      """
      SELECT conname, pg_get_expr(conbin, conrelid) AS test, array_agg(attname::text) AS columns
      FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE conrelid = ?::bigint AND contype = 'c' GROUP BY 1, 2""";

  /** The unique indexes that have an expression or a condition, under which nulls may collide. */
  private static final String UNIQUE_INDEXES =
      """
      SELECT indexrelid::regclass::text, coalesce(pg_get_expr(indpred, indrelid), 'true'),
        ARRAY(SELECT pg_get_indexdef(indexrelid, n, true) FROM generate_series(1, indnkeyatts) n) AS keys,
        ARRAY(SELECT DISTINCT attname::text FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
          WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid = indexrelid) AS columns
      FROM pg_index WHERE indrelid = ?::bigint AND indisunique AND (indexprs IS NOT NULL OR indpred IS NOT NULL)""";

  /** The fence forces row-level security on, and can offset only the team's permissive policies. */
  private static final String NEWLY_BINDING =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT format('%I on %s', polname, relation::regclass)
      FROM tree JOIN pg_class c ON c.oid = relation JOIN pg_roles o ON o.oid = relowner
      JOIN pg_policy ON polrelid = relation AND NOT polpermissive AND polname !~ '^cenotaph_'
      WHERE NOT relrowsecurity OR NOT (relforcerowsecurity OR rolsuper OR rolbypassrls) AND EXISTS (
        SELECT FROM unnest(polroles) bound WHERE CASE bound WHEN 0 THEN true ELSE pg_has_role(relowner, bound, 'USAGE') END)""";

  private record Index(String name, String condition, List<String> keys, List<String> columns) {}

  private record Check(String name, String test, List<String> columns) {}

  private final Sql sql;
  private final Schema schema;
  private final PersonalTable table;

  private RuleCheck(Sql sql, Schema schema, PersonalTable table) {
    this.sql = sql;
    this.schema = schema;
    this.table = table;
  }

  public static void require(Sql sql, Schema schema, List<PersonalTable> tables)
      throws SQLException {
    for (PersonalTable table : tables) {
      RuleCheck check = new RuleCheck(sql, schema, table);
      check.types();
      check.keep();
      BlankCheck.require(sql, schema, table);
      check.ownPolicies();
      for (Link link : table.links) {
        if (table.anonymizes() || table.mayShare() || !link.owns()) {
          check.cutting(link);
        }
      }
      if (table.anonymizes()) {
        check.referencesOfAnonymizedRows();
      }
    }
  }

  private void types() {
    for (Link.Subject link : table.subjectLinks()) {
      checkArgument(
          link.type().holdsIds(),
          "The subject of %s must be text, varchar, char, citext, uuid, an integer or numeric",
          table.name);
    }
    // A trigger that runs before the write cannot see a generated value.
    for (Column column : table.judgedColumns()) {
      checkArgument(
          !column.generated(), "%s of %s must not be generated", column.name(), table.name);
    }
  }

  private void ownPolicies() throws SQLException {
    List<String> policies = sql.texts(NEWLY_BINDING, table.oid);
    checkArgument(
        policies.isEmpty(),
        "The fence would make the restrictive policy %s bind roles that it now spares, such as the"
            + " table's owner. Enable row-level security, and limit the policy to other roles or force it yourself",
        String.join(", ", policies));
  }

  private void keep() throws SQLException {
    PostgresConfig.Keep keep = table.keep();
    if (keep == null) {
      return;
    }
    checkArgument(
        keep.from() == null || ValueType.of(table.column(keep.from())).isTime(),
        "%s is kept from %s, which must be a date or a timestamp",
        table.name,
        keep.from());
    boolean positive;
    try {
      positive = sql.holds("SELECT ?::interval BETWEEN '1 ms' AND '1000 years'", keep.period());
    } catch (SQLException e) {
      positive = false;
    }
    checkArgument(
        positive,
        "%s is kept for \"%s\", which is no time like \"5 years\"",
        table.name,
        keep.period());
  }

  private void cutting(Link link) throws SQLException {
    if (link instanceof Link.Parent parent && parent.cutBy().isEmpty() && !namesNoOwner(parent)) {
      refuse(parent.name() + " cannot be null");
    }
    if (link instanceof Link.Parent parent && isOnlyOwner(parent) && !table.anonymizes()) {
      // The row stays only while its parent does.
      nullable(Set.copyOf(link.cleared()));
    } else {
      nullable(table.nulledWith(link));
    }
  }

  private void nullable(Set<Column> nulled) throws SQLException {
    List<String> names = nulled.stream().map(Column::name).toList();
    for (Column column : nulled) {
      if (column.notNull()) {
        refuse(column.name() + " is NOT NULL");
      }
    }
    Object array = names.toArray(String[]::new);
    sql.texts(AGAINST_NULLS, table.oid, array, array).forEach(this::refuse);
    for (ForeignKey key : schema.keysTo(table)) {
      if (!Collections.disjoint(key.parentColumns(), names)) {
        refuse(key.childName() + " refers to " + String.join(", ", key.parentColumns()));
      }
    }
    List<Check> checks =
        sql.list(
            CHECKS,
            row -> new Check(row.getString(1), row.getString(2), Sql.texts(row, "columns")),
            table.oid);
    for (Check check : checks) {
      if (!Collections.disjoint(check.columns, names) && breaks(check, names)) {
        refuse("the constraint " + check.name + " does not allow that");
      }
    }
    List<Index> indexes =
        sql.list(
            UNIQUE_INDEXES,
            row ->
                new Index(
                    row.getString(1),
                    row.getString(2),
                    Sql.texts(row, "keys"),
                    Sql.texts(row, "columns")),
            table.oid);
    for (Index index : indexes) {
      if (!Collections.disjoint(index.columns, names) && collides(index, names)) {
        refuse("two such rows would collide in the index " + index.name);
      }
    }
  }

  /** Whether the link's own columns may stay, since the row that they lead to stays too. */
  private boolean namesNoOwner(Link.Parent link) {
    PersonalTable target = link.target();
    return (isOnlyOwner(link) && !table.anonymizes())
        || (target.anonymizes() && Collections.disjoint(target.nulled(), link.targetColumns()));
  }

  private boolean isOnlyOwner(Link link) {
    return table.owningLinks().equals(List.of(link));
  }

  private boolean breaks(Check check, List<String> nulled) throws SQLException {
    return sql.holdsPlain(
        "SELECT EXISTS (SELECT FROM %s t WHERE NOT (%s))"
            .formatted(sample(check.columns, nulled), check.test));
  }

  private boolean collides(Index index, List<String> nulled) throws SQLException {
    String keys = String.join(", ", index.keys);
    return sql.holdsPlain(
        "SELECT EXISTS (SELECT FROM %s t WHERE (%s) AND num_nulls(%s) = 0 GROUP BY %3$s HAVING count(*) > 1)"
            .formatted(sample(index.columns, nulled), index.condition, keys));
  }

  /** Some of the table's rows as a sweep would leave them, or two if none of their values stay. */
  private String sample(List<String> columns, List<String> nulled) {
    String values =
        Quote.list(
            columns,
            name ->
                (nulled.contains(name) ? "(NULL::" + table.name + ")" : "t")
                    + ".%1$s AS %1$s".formatted(Quote.name(name)));
    return "(SELECT %s FROM %s t LIMIT %s)"
        .formatted(
            values,
            nulled.containsAll(columns) ? "generate_series(1, 2)" : table.name,
            SAMPLE_ROWS);
  }

  /** An anonymized row would go on referring to a row that the same erasure must delete. */
  private void referencesOfAnonymizedRows() {
    List<String> nulled = table.nulled().stream().map(Column::name).toList();
    for (ForeignKey key : schema.foreignKeys) {
      checkArgument(
          key.child() != table
              || key.parent().anonymizes()
              || !Collections.disjoint(key.childColumns(), nulled),
          "The anonymized rows of %s would still refer to %s, whose rows are deleted. Add %s to"
              + " \"anonymize\", or anonymize that table too",
          table.name,
          key.parent().name,
          String.join(", ", key.childColumns()));
    }
  }

  private void refuse(String reason) {
    throw new IllegalArgumentException(
        "%s %s, so an erasure must set columns to null, but %s"
            .formatted(
                table.name,
                table.anonymizes()
                    ? "is anonymized"
                    : table.mayShare() ? "has several owners" : "has a reference",
                reason));
  }
}
