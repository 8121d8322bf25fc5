package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.state.Catalog.Entry;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the file's entries into rules, and keeps what an earlier attach decided. */
final class RuleChoice {
  private static final int LONGEST_NAME = 40;

  private static final String DESCRIBE =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT to_regclass(?)::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT c.oid::bigint, c.oid::regclass::text, c.relkind IN ('r', 'p'),
        EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid),
        ARRAY(SELECT attname::text FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, n), pg_attribute
          WHERE indrelid = c.oid AND indisprimary AND n <= indnkeyatts
            AND attrelid = c.oid AND attnum = number ORDER BY n) AS key,
        ARRAY(SELECT prosrc FROM tree JOIN pg_trigger ON tgrelid = relation JOIN pg_proc p ON p.oid = tgfoid
          WHERE NOT tgisinternal AND pronamespace::regnamespace::text !~ '^cenotaph') AS triggers,
        EXISTS (SELECT FROM pg_attribute JOIN pg_class holder ON holder.oid = attrelid JOIN pg_type t ON t.oid = atttypid
          WHERE c.reltype IN (t.oid, t.typelem) AND holder.relkind IN ('r', 'p', 'm'))
      FROM pg_class c WHERE c.oid = to_regclass(?)""";

  /** These uses of a whole row go by name, so one more column does them no harm. */
  private static final Pattern BY_NAME =
      Pattern.compile(
          "(?i)(json|jsonb|hstore)\\s*\\(\\s*\\w+\\.\\*|\\w+\\.\\*\\s*\\)?\\s+is\\s[a-z\\s]*\\(?\\w+\\.\\*");

  private static final Pattern BY_POSITION =
      Pattern.compile("(?is)\\binsert\\b[^;]*(\\.\\s*\\*|(\\bselect|,)\\s*\\*)");

  private record Described(long oid, String name, List<String> key, boolean copiedWhole) {}

  private final Sql sql;
  private final List<Schema.Entry> earlier;
  final NewParents newParents;
  private int lastId;

  /** The ids up to {@code lastId} are taken, by earlier tables or by their recorded keys. */
  RuleChoice(Sql sql, List<Schema.Entry> earlier, int lastId) throws SQLException {
    this.sql = sql;
    this.earlier = underPresentNames(earlier);
    newParents = new NewParents(sql, this.earlier);
    this.lastId = lastId;
  }

  /** A join to a table that has been renamed is still the same join. */
  private static List<Schema.Entry> underPresentNames(List<Schema.Entry> entries) {
    Map<String, String> names = new HashMap<>();
    entries.stream()
        .filter(entry -> !entry.isGone())
        .forEach(entry -> names.put(entry.rule().listed().name(), entry.name()));
    return entries.stream()
        .map(
            entry ->
                entry.with(
                    entry
                        .rule()
                        .withListed(
                            entry.rule().listed().naming(name -> names.getOrDefault(name, name)))))
        .toList();
  }

  Schema schema(List<PostgresConfig.Listed> tables) throws SQLException {
    List<Schema.Entry> entries = new ArrayList<>();
    Set<Long> listed = new HashSet<>();
    for (PostgresConfig.Listed table : tables) {
      Schema.Entry entry = entry(table);
      checkArgument(listed.add(entry.oid()), "%s is listed twice", table.name());
      entries.add(entry);
    }
    Schema draft = withLooseRows(new Schema(sql, entries));
    KeyHistory history = new KeyHistory(sql, draft, this);
    List<Schema.Entry> chosen = new ArrayList<>();
    for (PersonalTable table : draft.tables) {
      Rule rule = table.rule;
      Schema.Entry was = earlier(table.oid, table.name);
      Map<String, ValueType> types = new TreeMap<>();
      Stream.of(table.judgedColumns(), draft.joinedColumns(table), table.identity())
          .flatMap(Collection::stream)
          .forEach(column -> types.put(column.name(), ValueType.of(column)));
      chosen.add(
          new Schema.Entry(
              table.id,
              table.oid,
              table.name,
              new Rule(
                  rule.listed(),
                  rule.generations(),
                  rule.identity(),
                  stamps(draft, table),
                  rule.nulled(),
                  rule.loose(),
                  types,
                  history.kinds(table),
                  history.renamed(table),
                  was == null ? Map.of() : was.rule().firstNames())));
    }
    return new Schema(sql, chosen);
  }

  /** Once a table has such a column, its rows may depend on it. */
  private Schema withLooseRows(Schema draft) throws SQLException {
    List<Schema.Entry> entries = new ArrayList<>();
    for (PersonalTable table : draft.tables) {
      Schema.Entry was = earlier(table.oid, table.name);
      List<Map<String, String>> nulled = LooseRows.nulledJoins(sql, table);
      Set<Map<String, String>> loose =
          new LinkedHashSet<>(was == null ? List.of() : was.rule().loose());
      if (!nulled.isEmpty() && mayAddColumns(table.rule.listed())) {
        loose.addAll(nulled);
      }
      entries.add(
          new Schema.Entry(
              table.id,
              table.oid,
              table.name,
              table.rule.withLooseRows(nulled, List.copyOf(loose))));
    }
    return new Schema(sql, entries);
  }

  /** Whether its rows must say when they were written, because they can outlast an erasure. */
  private boolean stamps(Schema draft, PersonalTable table) throws SQLException {
    if (table.viaLinks().isEmpty()) {
      return false;
    }
    Schema.Entry was = earlier(table.oid, table.name);
    if (was != null && was.rule().stamped()) {
      return true;
    }
    // Under a foreign key the joined row is kept too, so that nobody else can take its key.
    boolean loose = !table.viaLinks().stream().allMatch(draft::enforced);
    boolean mayAdd = mayAddColumns(table.rule.listed());
    checkArgument(
        mayAdd || !loose || table.keep() == null,
        "%s needs the column %s to keep rows that have no foreign key to their owner, and"
            + " that would break code which copies its whole rows",
        table.name,
        Rule.STAMP.name());
    return mayAdd
        && ((loose && new Retention(draft, new Claims(), false).mayKeep(table))
            || table.viaLinks().stream()
                .anyMatch(link -> Shares.anonymizes(link) && draft.mayShare(link)));
  }

  Schema.@Nullable Entry earlier(long oid, String name) {
    return earlier.stream()
        .filter(entry -> entry.oid() == oid)
        .findFirst()
        .or(
            () ->
                earlier.stream()
                    .filter(entry -> entry.isGone() && entry.rule().listed().name().equals(name))
                    .findFirst())
        .or(() -> newParents.replacedBy(oid))
        .orElse(null);
  }

  private boolean mayAddColumns(PostgresConfig.Listed table) throws SQLException {
    Boolean chosen = table.generationColumn();
    return chosen == null ? !describe(table.name()).copiedWhole : chosen;
  }

  private Schema.Entry entry(PostgresConfig.Listed table) throws SQLException {
    Described found = describe(table.name());
    Schema.Entry was = earlier(found.oid, found.name);
    Map<String, Column> columns = Schema.storedColumns(sql, found.oid);
    Map<String, String> names = new HashMap<>(Map.of(table.name(), found.name));
    for (PostgresConfig.Via each : table.via()) {
      names.put(each.table(), describe(each.table()).name);
    }
    PostgresConfig.Listed listed = table.naming(name -> names.getOrDefault(name, name));

    // Rows' generations are either in a column or filed apart, and cannot move between the two.
    boolean withColumns =
        (was != null && !was.rule().listed().subject().isEmpty())
            ? !was.rule().generations().isEmpty()
            : (columns.containsKey(Rule.GENERATION) || mayAddColumns(table));
    Map<String, String> generations =
        withColumns
            ? generations(table, was == null ? Map.of() : was.rule().generations())
            : Map.of();
    for (String name : generations.values()) {
      Column own = columns.get(name);
      checkArgument(
          own == null || own.type().equals("bigint"), "%s has its own %s", found.name, name);
    }

    List<String> identity = List.of();
    // Generations are filed under it, even if it is empty.
    boolean mayStayEmpty =
        table.anonymize() == null
            && table.keep() == null
            && was != null
            && was.rule().generations().size() < was.rule().listed().subject().size();
    if (was != null
        && (mayStayEmpty || !was.rule().identity().isEmpty())
        && columns.keySet().containsAll(was.rule().identity())) {
      identity = was.rule().identity();
    } else if (table.anonymize() != null && found.key.isEmpty()) {
      checkArgument(mayAddColumns(table), "%s needs a primary key to be anonymized", found.name);
      identity = List.of(Rule.ROW_ID.name());
    } else if (table.anonymize() != null || generations.size() < table.subject().size()) {
      identity = found.key;
    }
    return new Schema.Entry(
        was == null ? ++lastId : was.id(),
        found.oid,
        found.name,
        Rule.draft(listed, generations, identity));
  }

  /** The first subject column has the plain name. */
  private static Map<String, String> generations(
      PostgresConfig.Listed table, Map<String, String> before) {
    Map<String, String> names = new HashMap<>(before);
    names.keySet().retainAll(table.subject());
    for (String subject : table.subject()) {
      if (!names.containsKey(subject)) {
        boolean plain = subject.length() <= LONGEST_NAME && subject.matches("\\w+");
        String suffix = plain ? subject : Integer.toHexString(subject.hashCode());
        String name = Rule.GENERATION + (names.containsValue(Rule.GENERATION) ? "_" + suffix : "");
        // A renamed column keeps the generation column that has its old name.
        while (names.containsValue(name)) {
          name += "_";
        }
        names.put(subject, name);
      }
    }
    return names;
  }

  private Described describe(String name) throws SQLException {
    List<Described> found =
        sql.list(
            DESCRIBE,
            row -> {
              checkArgument(row.getBoolean(3), "%s is not a table", name);
              checkArgument(!row.getBoolean(4), "%s is a partition; list its parent", name);
              boolean copied =
                  Sql.texts(row, "triggers").stream()
                      .anyMatch(
                          code -> BY_POSITION.matcher(BY_NAME.matcher(code).replaceAll("")).find());
              return new Described(
                  row.getLong(1),
                  row.getString(2),
                  Sql.texts(row, "key"),
                  copied || row.getBoolean(7));
            },
            name,
            name);
    checkArgument(!found.isEmpty(), "There is no table %s; write it as SCHEMA.TABLE", name);
    return found.get(0);
  }
}
