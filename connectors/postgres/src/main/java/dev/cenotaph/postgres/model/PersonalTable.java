package dev.cenotaph.postgres.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An attached table with its partitions: its rule, joined to what the catalogue says of it. */
public final class PersonalTable {
  /** Stays the same when the table is renamed or restored. */
  public final int id;

  public final long oid;

  /** Quoted by the server. */
  public final String name;

  public final Rule rule;

  /** Filled in by whoever reads the schema, once the tables that they lead to are there. */
  public final List<Link> links = new ArrayList<>();

  private final Map<String, Column> columns;

  public PersonalTable(int id, long oid, String name, Rule rule, Map<String, Column> columns) {
    this.id = id;
    this.oid = oid;
    this.name = name;
    this.rule = rule;
    this.columns = columns;
  }

  public Column column(String columnName) {
    Column column = columns.get(columnName);
    checkArgument(column != null, "%s has no column %s", name, columnName);
    return column;
  }

  /** In the order of their names. */
  public List<Column> columns() {
    return columns.values().stream().sorted(Comparator.comparing(Column::name)).toList();
  }

  public boolean has(String columnName) {
    return columns.containsKey(columnName);
  }

  /** Whether a column has the type json, or one of the team's that may contain it. */
  public boolean mayHoldJson() {
    return columns.values().stream()
        .anyMatch(column -> column.type().matches("(?s)json(\\[])?|.*\\..*"));
  }

  /** All its links but the references. */
  public List<Link> owningLinks() {
    return links.stream().filter(Link::owns).toList();
  }

  public List<Link.Subject> subjectLinks() {
    return linksOf(Link.Subject.class);
  }

  public List<Link.Join> joins() {
    return linksOf(Link.Join.class);
  }

  public List<Link.Parent> parentLinks() {
    return linksOf(Link.Parent.class);
  }

  public List<Link.Referrer> referrerLinks() {
    return linksOf(Link.Referrer.class);
  }

  private <T extends Link> List<T> linksOf(Class<T> kind) {
    return links.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Whether a row can have several owners, and so outlive one of them. */
  public boolean mayShare() {
    List<Link> owning = owningLinks();
    return owning.stream().anyMatch(Link::many) || (owning.size() > 1 && !takeTurns(owning));
  }

  /** Whether they are the cases of a polymorphic link, of which only one applies to a row. */
  private static boolean takeTurns(List<Link> links) {
    List<Map<String, String>> conditions =
        links.stream()
            .map(
                link ->
                    link instanceof Link.Join join ? join.via().where() : Map.<String, Object>of())
            .<Map<String, String>>map(
                where -> Map.copyOf(Maps.transformValues(where, String::valueOf)))
            .toList();
    return conditions.stream().map(Map::keySet).distinct().count() == 1
        && conditions.stream().distinct().count() == conditions.size();
  }

  /** Whether a sweep can leave a row that named its subject. */
  public boolean mayStay() {
    return anonymizes() || mayShare() || links.stream().anyMatch(link -> !link.owns());
  }

  /** The owning links that a row may lack. */
  public List<Link> clearableLinks() {
    return owningLinks().stream()
        .filter(link -> !(link instanceof Link.Referrer))
        .filter(
            link ->
                link.columns().stream().anyMatch(column -> !column.notNull())
                    || (link instanceof Link.Join join && !join.conditionColumns().isEmpty()))
        .toList();
  }

  /** Whether a row may have been nobody's, or someone else's, before it got its owners. */
  public boolean changesHands() {
    return moves() || (!owningLinks().isEmpty() && clearableLinks().equals(owningLinks()));
  }

  public boolean moves() {
    return rule.listed().moves();
  }

  public PostgresConfig.@Nullable Keep keep() {
    return rule.listed().keep();
  }

  public boolean anonymizes() {
    return rule.listed().anonymize() != null;
  }

  /** The columns that its {@code anonymize} lists. */
  public List<Column> anonymized() {
    List<String> names = rule.listed().anonymize();
    return names == null ? List.of() : names.stream().map(this::column).toList();
  }

  /** The columns that its {@code blank} lists. */
  public List<Column> blanked() {
    return rule.listed().blank().keySet().stream().map(this::column).toList();
  }

  /** Whether it has the column {@link Rule#ANONYMIZED}, which keeps cleared columns empty. */
  public boolean marksRows() {
    return anonymizes() || links.stream().anyMatch(link -> !link.cleared().isEmpty());
  }

  /** The columns that may be set to null when a row stays but loses an owner by this link. */
  public Set<Column> nulledWith(Link link) {
    Set<Column> nulled = new LinkedHashSet<>(link.cutBy());
    nulled.addAll(link.cleared());
    return nulled;
  }

  /** The same for all its links. */
  public List<Column> nulled() {
    return links.stream().flatMap(link -> nulledWith(link).stream()).distinct().toList();
  }

  /** The columns from which a row's owners are read. */
  public Set<Column> ownerColumns() {
    Set<Column> owning = new LinkedHashSet<>();
    for (Link link : owningLinks()) {
      if (link instanceof Link.Subject subject) {
        Collections.addAll(owning, subject.column(), subject.generation());
      }
      owning.add(link.stamp());
    }
    return owning;
  }

  /**
   * Whether it has the column {@link Rule#MOVED}, which flips when a stamp of many owners changes.
   */
  public boolean flagsMoves() {
    return owningLinks().stream().anyMatch(Link::many);
  }

  /**
   * The columns of which one changes whenever an app changes a row's owners. They are short, and no
   * app sets them.
   */
  public Set<Column> moveSigns() {
    Set<Column> signs = new LinkedHashSet<>();
    owningLinks().forEach(link -> signs.add(link.many() ? Rule.MOVED : link.stamp()));
    return signs;
  }

  /** All the columns that its links read or write. */
  public Set<Column> judgedColumns() {
    Set<Column> judged = new LinkedHashSet<>();
    for (Link link : links) {
      judged.addAll(link.columns());
      judged.add(link.stamp());
    }
    subjectLinks().forEach(link -> judged.add(link.generation()));
    joins().forEach(link -> judged.addAll(link.conditionColumns()));
    if (marksRows()) {
      judged.add(Rule.ANONYMIZED);
    }
    return judged;
  }

  /** Its name for a function that apps' writes run. See follow_names in tables.sql. */
  public String tracked() {
    return "/* table " + id + " */ " + name;
  }

  /** One of its generated objects. */
  public String object(String purpose) {
    return "cenotaph_rules." + purpose + "_" + id;
  }
}
