package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Renames;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the file's entries into rules, and keeps the ids and columns of an earlier attach. */
final class RuleChoice {
  private static final int LONGEST_NAME = 40;

  private static final String DESCRIBE =
      """
      SELECT oid::regclass::text, relkind IN ('r', 'p'), EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
      FROM pg_class c WHERE oid = to_regclass(?)""";

  private static final String ANCESTORS =
      """
      WITH RECURSIVE above (relation) AS (
        SELECT inhparent FROM pg_inherits WHERE inhrelid = ?::bigint
        UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = relation)
      SELECT relation::bigint FROM above""";

  private final Sql sql;
  private final Catalog catalog;
  private final List<Schema.Entry> earlier;

  /** The attached tables that have become partitions, by the oids of their new parents. */
  private final Map<Long, Schema.Entry> parts = new HashMap<>();

  private final Map<String, Integer> begun;
  private int lastId;

  /** The ids up to {@code lastId} have been used. */
  RuleChoice(Sql sql, List<Schema.Entry> earlier, int lastId) throws SQLException {
    this.sql = sql;
    this.earlier = earlier;
    begun = Preparing.ids(sql);
    this.lastId = begun.values().stream().reduce(lastId, Math::max);
    catalog = new Catalog(sql);
    for (Schema.Entry entry : earlier) {
      sql.list(ANCESTORS, row -> row.getLong(1), entry.oid())
          .forEach(parent -> parts.putIfAbsent(parent, entry));
    }
  }

  Catalog catalog() {
    return catalog;
  }

  Schema schema(List<PostgresConfig.Listed> tables) throws SQLException {
    Map<String, PostgresConfig.Listed> listed = new LinkedHashMap<>();
    for (PostgresConfig.Listed table : tables) {
      PostgresConfig.Listed named = asTheServerNames(table);
      checkArgument(listed.put(named.name(), named) == null, "%s is listed twice", table.name());
    }
    LinkKinds kinds = new LinkKinds(sql, catalog, listed, this::earlierLinks);
    List<Schema.Entry> entries = new ArrayList<>();
    for (PostgresConfig.Listed table : listed.values()) {
      long oid = catalog.table(table.name()).oid();
      Schema.Entry was = earlier(oid, table.name());
      List<Rule.Choice> links = withColumns(kinds.of(table.name()), earlierLinks(table.name()));
      entries.add(
          new Schema.Entry(
              was == null ? newId(table.name()) : was.id(),
              oid,
              table.name(),
              new Rule(table, links, Map.of())));
    }
    Schema draft = new Schema(sql, entries);
    return new Schema(sql, draft.tables.stream().map(table -> withTypes(draft, table)).toList());
  }

  private int newId(String table) {
    Integer given = begun.get(table);
    return given == null ? ++lastId : given;
  }

  /** The entry of this table, of one that it has replaced, or of one of its partitions. */
  Schema.@Nullable Entry earlier(long oid, String name) {
    return earlier.stream()
        .filter(entry -> entry.oid() == oid)
        .findFirst()
        .or(
            () ->
                earlier.stream()
                    .filter(entry -> entry.isGone() && entry.rule().listed().name().equals(name))
                    .findFirst())
        .orElse(parts.get(oid));
  }

  private List<Rule.Choice> earlierLinks(String name) {
    Schema.Entry was = earlier(catalog.table(name).oid(), name);
    return was == null ? List.of() : was.rule().links().stream().map(this::followTarget).toList();
  }

  /** A join to a table that has been renamed, or has become a partition, is still the same join. */
  private Rule.Choice followTarget(Rule.Choice link) {
    PostgresConfig.Via via = link.via();
    if (via == null) {
      return link;
    }
    for (Catalog.Relation table : catalog.tables()) {
      Schema.Entry was = earlier(table.oid(), table.name());
      if (was != null && was.rule().listed().name().equals(via.table())) {
        return new Rule.Choice(
            link.kind(), null, via.to(table.name()), link.owns(), link.stamp(), null, link.reuse());
      }
    }
    return link;
  }

  private static Schema.Entry withTypes(Schema draft, PersonalTable table) {
    Map<String, ValueType> types = new TreeMap<>();
    Stream.concat(
            table.links.stream().flatMap(link -> link.columns().stream()),
            draft.joinedColumns(table).stream())
        .forEach(column -> types.put(column.name(), ValueType.of(column)));
    return new Schema.Entry(
        table.id, table.oid, table.name, new Rule(table.rule.listed(), table.rule.links(), types));
  }

  /** A new link takes no column that an earlier one had. */
  private static List<Rule.Choice> withColumns(
      List<LinkKinds.Found> links, List<Rule.Choice> earlier) {
    Set<String> taken = new HashSet<>();
    earlier.forEach(link -> Collections.addAll(taken, link.stamp(), link.generation()));
    List<Rule.Choice> chosen = new ArrayList<>();
    for (LinkKinds.Found link : links) {
      Rule.Choice was = earlier.stream().filter(link::continues).findAny().orElse(null);
      String subject = link.subject();
      chosen.add(
          new Rule.Choice(
              link.kind(),
              subject,
              link.via(),
              link.owns(),
              was == null ? stamp(taken) : was.stamp(),
              was != null ? was.generation() : subject == null ? null : generation(subject, taken),
              link.reuse()));
    }
    return chosen;
  }

  private static String stamp(Set<String> taken) {
    String name = Rule.STAMP;
    for (int n = 2; !taken.add(name); n++) {
      name = Rule.STAMP + "_" + n;
    }
    return name;
  }

  /** The first subject column has the plain name. */
  private static String generation(String subject, Set<String> taken) {
    if (taken.add(Rule.GENERATION)) {
      return Rule.GENERATION;
    }
    boolean plain = subject.length() <= LONGEST_NAME && subject.matches("\\w+");
    String name =
        Rule.GENERATION + "_" + (plain ? subject : Integer.toHexString(subject.hashCode()));
    // A renamed column keeps the generation column that has its old name.
    while (!taken.add(name)) {
      name += "_";
    }
    return name;
  }

  private PostgresConfig.Listed asTheServerNames(PostgresConfig.Listed table) throws SQLException {
    Map<String, String> names = new HashMap<>(Map.of(table.name(), printed(table.name())));
    for (PostgresConfig.Via via : table.via()) {
      names.put(via.table(), printed(via.table()));
    }
    UnaryOperator<String> print = name -> names.getOrDefault(name, name);
    PostgresConfig.Listed named = table.naming(print);
    Map<String, List<String>> owned = named.owned();
    return new PostgresConfig.Listed(
        named.name(),
        named.subject(),
        named.via(),
        named.reference(),
        owned == null ? null : Renames.keys(owned, print),
        named.anonymize(),
        named.keep(),
        named.blank(),
        named.moves(),
        named.generationColumn());
  }

  private String printed(String name) throws SQLException {
    List<String> found =
        sql.list(
            DESCRIBE,
            row -> {
              checkArgument(
                  !row.getBoolean(2) || !row.getBoolean(3),
                  "%s is a partition; list its parent",
                  name);
              checkArgument(
                  row.getBoolean(2) && catalog.has(row.getString(1)),
                  "%s is not a table of yours",
                  name);
              return row.getString(1);
            },
            name);
    checkArgument(!found.isEmpty(), "There is no table %s; write it as SCHEMA.TABLE", name);
    return found.get(0);
  }
}
