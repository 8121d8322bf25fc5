package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides which kind of link each subject, via and reference of the file is. */
final class LinkKinds {
  private static final Set<String> SERIAL_TYPES = Set.of("bigint", "uuid");

  /** A link that has yet to be given its columns. */
  record Found(
      Rule.Kind kind,
      @Nullable String subject,
      PostgresConfig.@Nullable Via via,
      boolean owns,
      Reuse reuse) {
    static Found subject(String column, boolean owns) {
      return new Found(Rule.Kind.SUBJECT, column, null, owns, Reuse.TRUST);
    }

    /** Whether that link's stamps were made from the same columns, in the same way. */
    boolean continues(Rule.Choice earlier) {
      return kind == earlier.kind()
          && Objects.equals(subject, earlier.subject())
          && (via == null || isSameJoin(via, earlier.via()));
    }
  }

  private final Sql sql;
  private final Catalog catalog;
  private final Map<String, PostgresConfig.Listed> listed;
  private final Function<String, List<Rule.Choice>> earlier;
  private final Map<String, List<Found>> owning = new HashMap<>();
  private final Set<String> begun = new HashSet<>();

  /** Tables are named as the server prints them. */
  LinkKinds(
      Sql sql,
      Catalog catalog,
      Map<String, PostgresConfig.Listed> listed,
      Function<String, List<Rule.Choice>> earlier) {
    this.sql = sql;
    this.catalog = catalog;
    this.listed = listed;
    this.earlier = earlier;
  }

  static boolean isSameJoin(PostgresConfig.Via one, PostgresConfig.@Nullable Via other) {
    return other != null
        && one.table().equals(other.table())
        && one.on().equals(other.on())
        && one.where().toString().equals(other.where().toString());
  }

  List<Found> of(String name) throws SQLException {
    return links(name, true);
  }

  /** A mention may lead back to its own table, since no row has its owners through one. */
  private List<Found> owning(String name) throws SQLException {
    List<Found> known = owning.get(name);
    if (known == null) {
      checkArgument(begun.add(name), "The via of %s leads back to it", name);
      known = links(name, false).stream().filter(Found::owns).toList();
      owning.put(name, known);
    }
    return known;
  }

  private List<Found> links(String name, boolean withJoinedMentions) throws SQLException {
    PostgresConfig.Listed table = requireNonNull(listed.get(name));
    Set<Found> links = new LinkedHashSet<>();
    table.subject().forEach(column -> links.add(Found.subject(column, true)));
    for (PostgresConfig.Via via : table.via()) {
      checkArgument(
          listed.containsKey(via.table()),
          "%s is owned via %s, which is not in \"tables\"",
          name,
          via.table());
      if (withJoinedMentions || !via.reference()) {
        links.add(join(name, via));
      }
    }
    table.reference().forEach(column -> links.add(Found.subject(column, false)));
    requireDistinct(name, List.copyOf(links));

    return List.copyOf(links);
  }

  private static void requireDistinct(String name, List<Found> links) {
    for (int i = 0; i < links.size(); i++) {
      for (Found other : links.subList(0, i)) {
        Found link = links.get(i);
        checkArgument(
            link.via == null
                ? !Objects.equals(link.subject, other.subject)
                : !isSameJoin(link.via, other.via),
            "%s has the same link twice, with different options",
            name);
      }
    }
  }

  private Found join(String name, PostgresConfig.Via via) throws SQLException {
    Catalog.Relation target = catalog.table(via.table());
    Map<Column, Column> pairs = pairs(catalog.table(name), target, via);
    List<Found> owners = owning(via.table());
    checkArgument(
        !owners.isEmpty(), "%s is joined to %s, whose rows have no owners", name, via.table());
    String own = String.join(", ", via.on().keySet());
    boolean isReferrer =
        earlier.apply(name).stream()
            .filter(link -> isSameJoin(via, link.via()))
            .map(link -> link.kind() == Rule.Kind.REFERRER)
            .findAny()
            .orElseGet(() -> isReferredTo(name, via));
    if (isById(via, pairs, owners)) {
      return Found.subject(own, !via.reference());
    } else if (isReferrer) {
      checkArgument(
          !via.reference() && via.where().isEmpty() && via.reused() == null,
          "%s is referred to by %s, so that via takes no \"reference\", \"where\" or \"reused\"",
          name,
          via.table());
      return new Found(Rule.Kind.REFERRER, null, via, true, Reuse.NEVER);
    }
    checkArgument(
        target.uniqueKeys().stream().anyMatch(via.on().values()::containsAll)
            && pairs.entrySet().stream()
                .noneMatch(pair -> isBlind(pair.getKey()) && !isBlind(pair.getValue())),
        "%s is joined on %s, which can match several rows of %s, and no foreign key leads back from"
            + " there. Add a unique index or that foreign key, go through the table that has the"
            + " key, or give the table a subject column",
        name,
        own,
        via.table());
    checkArgument(
        !via.strangers(),
        "%s has its parent in %s, and \"strangers\" is only for rows that others refer to",
        name,
        via.table());
    return new Found(Rule.Kind.PARENT, null, via, !via.reference(), reuse(via, pairs));
  }

  private static boolean isBlind(Column column) {
    return ValueType.of(column).caseBlind();
  }

  /** Whether the row's own column holds the id of the joined row's only owner. */
  private static boolean isById(
      PostgresConfig.Via via, Map<Column, Column> pairs, List<Found> owners) {
    return via.where().isEmpty()
        && pairs.size() == 1
        && owners.size() == 1
        && pairs.entrySet().stream()
            .allMatch(
                pair ->
                    pair.getValue().name().equals(owners.get(0).subject)
                        && ValueType.of(pair.getKey()).equals(ValueType.of(pair.getValue()))
                        && !isBlind(pair.getKey()));
  }

  private boolean isReferredTo(String name, PostgresConfig.Via via) {
    return catalog.keysTo(name).stream().anyMatch(key -> isSameJoin(via, key.reversed().via()))
        && catalog.keysFrom(name).stream().noneMatch(key -> isSameJoin(via, key.via()));
  }

  /** The table's columns that hold an owner's id, through any chain of joins. */
  private Set<String> idColumns(String name) throws SQLException {
    Set<String> ids = new HashSet<>();
    for (Found link : owning(name)) {
      PostgresConfig.Via via = link.via();
      if (via == null) {
        ids.add(requireNonNull(link.subject()));
      } else {
        Set<String> above = idColumns(via.table());
        ids.addAll(Maps.filterValues(via.on(), above::contains).keySet());
      }
    }
    return ids;
  }

  private Reuse reuse(PostgresConfig.Via via, Map<Column, Column> pairs) throws SQLException {
    Reuse stated = via.reused();
    List<String> key = catalog.table(via.table()).key();
    if (stated != null) {
      return stated;
    } else if (idColumns(via.table()).stream().anyMatch(via.on()::containsValue)) {
      return Reuse.TRUST;
    }
    boolean isSerial =
        !key.isEmpty()
            && via.on().values().containsAll(key)
            && pairs.values().stream()
                .filter(column -> key.contains(column.name()))
                .allMatch(column -> SERIAL_TYPES.contains(ValueType.of(column).name()));
    return isSerial ? Reuse.NEVER : Reuse.CARRY;
  }

  /** The target's columns, by the table's own. */
  private Map<Column, Column> pairs(
      Catalog.Relation table, Catalog.Relation target, PostgresConfig.Via via) throws SQLException {
    Map<Column, Column> pairs = new LinkedHashMap<>();
    for (Map.Entry<String, String> pair : via.on().entrySet()) {
      pairs.put(column(table, pair.getKey()), column(target, pair.getValue()));
    }
    return pairs;
  }

  private Column column(Catalog.Relation table, String name) throws SQLException {
    Column column = Schema.storedColumns(sql, table.oid()).get(name);
    checkArgument(column != null, "%s has no column %s", table.name(), name);
    return column;
  }
}
