package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An attached table with its partitions: its rule, joined to what the catalogue says of it. */
final class PersonalTable {
  /** Stays the same when the table is renamed or restored. */
  final int id;

  final long oid;

  /** Quoted by the server. */
  final String name;

  final Rule rule;

  /** Filled in by {@link Schema}, once the tables that they lead to are there. */
  final List<Link> links = new ArrayList<>();

  private final Map<String, Column> columns;

  PersonalTable(Schema.Entry entry, Map<String, Column> columns) {
    id = entry.id();
    oid = entry.oid();
    name = entry.name();
    rule = entry.rule();
    this.columns = columns;
  }

  Column column(String columnName) {
    Column column = columns.get(columnName);
    checkArgument(column != null, "%s has no column %s", name, columnName);
    return column;
  }

  boolean has(String columnName) {
    return columns.containsKey(columnName);
  }

  List<Link> listedLinks() {
    return links.stream().filter(Link::listed).toList();
  }

  List<Link.Direct> directLinks() {
    return links.stream()
        .filter(Link.Direct.class::isInstance)
        .map(Link.Direct.class::cast)
        .toList();
  }

  List<Link.Via> viaLinks() {
    return links.stream().filter(Link.Via.class::isInstance).map(Link.Via.class::cast).toList();
  }

  /** How many joins it takes to find all of a row's owners. */
  int joins() {
    return viaLinks().stream()
        .filter(Link::listed)
        .mapToInt(link -> 1 + link.target().joins())
        .sum();
  }

  /** How many joins the longest chain to an owner has. */
  int depth() {
    return viaLinks().stream().mapToInt(link -> 1 + link.target().depth()).max().orElse(0);
  }

  List<Link> linksOtherThan(Link link) {
    return links.stream().filter(other -> other.number() != link.number()).toList();
  }

  PostgresConfig.@Nullable Keep keep() {
    return rule.listed().keep();
  }

  boolean anonymizes() {
    return rule.listed().anonymize() != null;
  }

  /** The columns that the rule sets to null, apart from the links. */
  List<Column> anonymized() {
    List<String> names = rule.listed().anonymize();
    return names == null ? List.of() : names.stream().map(this::column).toList();
  }

  /** The columns that are set to null when a row stays but loses the owner that a link gives. */
  Set<Column> nulledWith(Link link) {
    Set<Column> nulled = new LinkedHashSet<>(link.cutBy());
    nulled.addAll(anonymized());
    return nulled;
  }

  /** The same for all its links. */
  List<Column> nulled() {
    return links.stream().flatMap(link -> nulledWith(link).stream()).distinct().toList();
  }

  /** It has subject columns, but no generation columns. */
  boolean lacksGenerations() {
    return rule.generations().size() < rule.listed().subject().size();
  }

  /** It has one subject column and nothing else to judge, so its policy judges writes too. */
  boolean simple() {
    return links.size() == 1
        && links.get(0) instanceof Link.Direct link
        && !lacksGenerations()
        && !link.type().caseBlind();
  }

  List<Column> identity() {
    return rule.identity().stream().map(this::column).toList();
  }

  List<String> identityTexts(String row) {
    return identity().stream()
        .map(column -> ValueType.of(column).canonical(column.in(row)))
        .toList();
  }

  String anonymizedKind() {
    return "anonymized " + id;
  }

  /** What the fact that this row was anonymized is filed under. */
  String anonymizedKey(String row) {
    return KeyedHash.key(anonymizedKind(), identityTexts(row));
  }

  /** All that decides whose a row is. */
  Set<Column> judgedColumns() {
    Set<Column> judged = new LinkedHashSet<>();
    links.forEach(link -> judged.addAll(link.columns()));
    rule.generations().values().stream().sorted().map(this::column).forEach(judged::add);
    if (rule.stamped()) {
      judged.add(Rule.STAMP);
    }
    if (lacksGenerations() || (anonymizes() && !viaLinks().isEmpty())) {
      judged.addAll(identity());
    }
    return judged;
  }

  /** What other tables' rules join. */
  String rows() {
    return object("rows");
  }

  /** One of its generated objects. */
  String object(String purpose) {
    return "cenotaph_rules." + purpose + "_" + id;
  }
}
