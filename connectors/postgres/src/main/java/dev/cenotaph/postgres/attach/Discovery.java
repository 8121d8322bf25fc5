package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.postgres.attach.Catalog.Join;
import dev.cenotaph.postgres.attach.Catalog.Relation;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.PostgresConfig.Listed;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Drafts a database's file from its catalogue, and reads no rows. A table is drafted as impersonal
 * only if foreign keys show it to be reference data and nothing about it suggests a person. Any
 * other table that leads to no subject is left for the team to decide. So is one that leads to
 * subjects in several ways, since some of those may only mention them.
 */
public final class Discovery {
  private static final Pattern EMAIL = Pattern.compile("^e?mail(address)?$");

  private static final String SEVERAL_LINKS =
      "leads to subjects in several ways: %s. List each that owns the row in \"subject\" or \"via\"."
          + " One that only mentions a subject goes in \"reference\", or is a via with \"reference\":"
          + " true. Leave a join out only if it always leads to the row's own owner";

  private static final String POLYMORPHIC =
      "has %1$s, which may be the id of a row of whichever table %2$s names. For each personal table"
          + " that it can name, add a via with \"on\": {\"%1$s\": KEY} and \"where\": {\"%2$s\": VALUE}";

  private static final String WITHIN =
      "refers to its own rows by %s. One that refers to another subject's row will block that erasure";

  private final Catalog catalog;
  private final List<Listed> roots;

  /** Each comes after those that it has its owners through, so the joins have no cycle. */
  private final Map<String, Listed> personal = new LinkedHashMap<>();

  /** The joins by which each of those was found. */
  private final ListMultimap<String, Join> foundBy = ArrayListMultimap.create();

  private final Map<String, String> undecided = new TreeMap<>();
  private final List<String> notes = new ArrayList<>();

  private Discovery(Catalog catalog, List<Listed> roots) {
    this.catalog = catalog;
    this.roots = roots;
  }

  /** Each root is TABLE:COLUMN, where the column holds subjects' ids. */
  public static Draft draft(String url, List<String> roots) throws IOException {
    List<Listed> given = roots.stream().map(Discovery::parse).toList();
    PostgresConfig config = new PostgresConfig(url, given, List.of(), null, false);
    try (Sql connection = Sql.connect(config, "discover", 0)) {
      return connection.transaction(
          sql -> {
            sql.script("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            List<Listed> found = new ArrayList<>();
            for (Listed root : given) {
              found.add(Listed.of(qualified(sql, root.name()), root.subject().get(0)));
            }
            sql.script("SET LOCAL search_path = pg_catalog, pg_temp");
            return new Discovery(new Catalog(sql), found).draft(url);
          });
    }
  }

  private static Listed parse(String root) {
    int colon = root.lastIndexOf(':');
    checkArgument(
        colon > 0 && colon < root.length() - 1,
        "Write the root %s as TABLE:COLUMN, such as public.customers:id",
        root);
    return Listed.of(root.substring(0, colon), root.substring(colon + 1));
  }

  private static String qualified(Sql sql, String table) throws SQLException {
    List<String> names =
        sql.texts(
            "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_catalog.pg_class"
                + " WHERE oid = to_regclass(?)",
            table);
    checkArgument(!names.isEmpty(), "There is no table %s", table);
    return names.get(0);
  }

  private Draft draft(String url) {
    roots.forEach(this::addRoot);
    // A name is weaker evidence than a foreign key, so it counts only when those lead no further.
    boolean grew = true;
    while (grew) {
      grew = addOwned(this::keysToOwners) || addOwned(this::joinsByName);
    }
    catalog.tables().forEach(this::askAboutLinks);
    addDetails();

    Set<String> reference = referenceData();
    List<String> impersonal = new ArrayList<>();
    for (Relation table : catalog.tables()) {
      if (!personal.containsKey(table.name()) && !undecided.containsKey(table.name())) {
        doubt(table, reference)
            .ifPresentOrElse(
                why -> undecided.put(table.name(), why), () -> impersonal.add(table.name()));
      }
    }
    if (!impersonal.isEmpty()) {
      notes.add(
          "Taken for impersonal, because foreign keys tie them to the rest as reference data and no"
              + " column's name suggests a person: "
              + String.join(", ", impersonal));
    }
    String printable =
        url.replaceAll("(?<=[?&])(ssl)?password=[^&]*&?", "").replaceAll("[?&]$", "");
    if (!printable.equals(url)) {
      notes.add("The url's password is left out");
    }
    personal.keySet().removeAll(undecided.keySet());
    return new Draft(printable, List.copyOf(personal.values()), impersonal, undecided, notes);
  }

  private void addRoot(Listed root) {
    checkArgument(
        catalog.has(root.name()) && catalog.table(root.name()).fenceable(),
        "%s is a view, a foreign table or a partition; name a table",
        root.name());
    List<String> columns = catalog.table(root.name()).columns();
    checkArgument(
        columns.containsAll(root.subject()),
        "%s has no column %s, only %s",
        root.name(),
        root.subject().get(0),
        String.join(", ", columns));
    checkArgument(personal.put(root.name(), root) == null, "%s is a root twice", root.name());
  }

  /** Adds the tables that are one join further out, and says whether there were any. */
  private boolean addOwned(Function<Relation, List<Join>> joinsOf) {
    Map<Relation, List<Join>> found = new LinkedHashMap<>();
    for (Relation table : catalog.tables()) {
      if (table.fenceable() && !personal.containsKey(table.name())) {
        found.put(table, joinsOf.apply(table));
      }
    }
    found.values().removeIf(List::isEmpty);
    found.forEach((table, joins) -> personal.put(table.name(), owned(table, joins)));
    found.forEach((table, joins) -> foundBy.putAll(table.name(), joins));
    return !found.isEmpty();
  }

  private List<Join> keysToOwners(Relation table) {
    return catalog.keysFrom(table.name()).stream()
        .filter(key -> personal.containsKey(key.to()))
        .toList();
  }

  /** The columns that are named after a personal table's key, and have no foreign key. */
  private List<Join> keysByName(Relation table) {
    List<Join> joins = new ArrayList<>();
    for (String column : table.columns()) {
      if (!hasKey(table, column) && !table.polymorphicColumns().containsKey(column)) {
        personal.values().stream()
            .filter(owner -> !owner.name().equals(table.name()))
            .flatMap(owner -> meantBy(table, column, owner).stream())
            .findFirst()
            .ifPresent(joins::add);
      }
    }
    return joins;
  }

  private List<Join> joinsByName(Relation table) {
    List<Join> joins = keysByName(table);
    // A table of staff has addresses too, which are not the subjects'.
    if (joins.isEmpty()
        && table.personColumns().isEmpty()
        && catalog.keysTo(table.name()).isEmpty()) {
      for (Listed root : roots) {
        for (String theirs : catalog.table(root.name()).named(EMAIL)) {
          for (String own : table.named(EMAIL)) {
            joins.add(new Join(table.name(), List.of(own), root.name(), List.of(theirs)));
          }
        }
      }
    }
    joins.forEach(
        join -> note(table, "is joined by its name alone, with no foreign key: " + join.text()));
    return joins;
  }

  private Optional<Join> meantBy(Relation table, String column, Listed owner) {
    Relation target = catalog.table(owner.name());
    Set<String> keys = new LinkedHashSet<>(owner.subject());
    if (target.key().size() == 1) {
      keys.addAll(target.key());
    }
    return keys.stream()
        .filter(key -> target.isMeantBy(column, key))
        .map(key -> new Join(table.name(), List.of(column), owner.name(), List.of(key)))
        .findFirst();
  }

  private boolean hasKey(Relation table, String column) {
    return catalog.keysFrom(table.name()).stream().anyMatch(key -> key.columns().contains(column));
  }

  /** If it has several links, this only lets the search go on to the tables below it. */
  private Listed owned(Relation table, List<Join> joins) {
    List<String> subjects =
        joins.stream().flatMap(join -> subjectsIn(join).stream()).distinct().toList();
    return listed(table.name(), subjects, subjects.isEmpty() ? joins : List.of());
  }

  /** The join's own columns that hold subjects' ids, because those that they match do. */
  private List<String> subjectsIn(Join join) {
    return requireNonNull(personal.get(join.to())).subject().stream()
        .filter(join.toColumns()::contains)
        .map(subject -> join.columns().get(join.toColumns().indexOf(subject)))
        .toList();
  }

  /** A root stays in the draft, and attach refuses it while it refers to a subject undeclared. */
  private void askAboutLinks(Relation table) {
    Listed drafted = personal.get(table.name());
    Set<String> links = drafted == null ? Set.of() : links(table, drafted);
    List<String> questions = new ArrayList<>();
    if (links.size() > 1) {
      questions.add(SEVERAL_LINKS.formatted(String.join("; ", links)));
    }
    table
        .polymorphicColumns()
        .forEach(
            (id, kind) -> {
              if (!hasKey(table, id)) {
                questions.add(POLYMORPHIC.formatted(id, kind));
              }
            });
    if (roots.stream().anyMatch(root -> root.name().equals(table.name()))) {
      questions.forEach(question -> note(table, question));
    } else if (!questions.isEmpty()) {
      undecided.put(table.name(), String.join(". It also ", questions));
    } else if (drafted != null) {
      List<String> columns = new ArrayList<>(drafted.subject());
      drafted.via().forEach(via -> columns.addAll(via.on().keySet()));
      if (!table.required().containsAll(columns)) {
        note(
            table,
            "may have no " + String.join(", ", columns) + ", and no erasure reaches such a row");
      }
    }
  }

  /** Each way in which a table leads to subjects, as a subject column or as a join. */
  private Set<String> links(Relation table, Listed drafted) {
    Set<String> links = new LinkedHashSet<>(drafted.subject());
    List<Join> joins = new ArrayList<>(foundBy.get(table.name()));
    joins.addAll(keysToOwners(table));
    joins.addAll(keysByName(table));
    for (Join join : joins) {
      List<String> subjects = subjectsIn(join);
      links.addAll(subjects.isEmpty() ? List.of(join.text()) : subjects);
    }
    for (Join key : catalog.keysWithin(table.name())) {
      links.addAll(subjectsIn(key));
      if (subjectsIn(key).isEmpty()) {
        note(table, WITHIN.formatted(String.join(", ", key.columns())));
      }
    }
    return links;
  }

  /** Adds the tables, such as addresses, that personal rows refer to for their own details. */
  private void addDetails() {
    Set<String> owners = Set.copyOf(personal.keySet());
    for (Relation table : catalog.tables()) {
      List<Join> keys = catalog.keysTo(table.name());
      List<Join> vias =
          keys.stream().filter(key -> owners.contains(key.from())).map(Join::reversed).toList();
      if (owners.contains(table.name())
          || vias.isEmpty()
          || !table.personColumns().isEmpty()
          || !isAnAddress(table)) {
        continue;
      }
      personal.put(table.name(), listed(table.name(), List.of(), vias));
      List<String> others =
          keys.stream().map(Join::from).filter(from -> !owners.contains(from)).distinct().toList();
      note(
          table,
          "is taken to belong to whoever refers to it, and goes with the last of them. Say in"
              + " \"owned\" which of its columns go with each, or write \"owned\": {}"
              + (others.isEmpty()
                  ? ""
                  : ". A row that is also used by %s needs \"strangers\": true, or keeps an erasure partial"
                      .formatted(String.join(" or ", others))));
    }
  }

  /** A branch has a street and a phone too, and must not go with its last customer. */
  private static boolean isAnAddress(Relation table) {
    return Catalog.fold(table.bareName())
        .matches(".*(address(es)?|homes?|residences?|contacts?|phones?|emails?)");
  }

  /** The tables that foreign keys connect to a personal one, in either direction. */
  private Set<String> referenceData() {
    Set<String> reached = new HashSet<>(personal.keySet());
    Deque<String> next = new ArrayDeque<>(reached);
    while (!next.isEmpty()) {
      String table = next.remove();
      catalog.keysFrom(table).stream().map(Join::to).filter(reached::add).forEach(next::add);
      // What refers to a table of currencies could be anything, unless it only ties tables
      // together.
      catalog.keysTo(table).stream()
          .map(Join::from)
          .filter(this::onlyTies)
          .filter(reached::add)
          .forEach(next::add);
    }
    return reached;
  }

  private boolean onlyTies(String table) {
    List<Join> keys = catalog.keysFrom(table);
    List<String> key = catalog.table(table).key();
    return keys.size() > 1
        && !key.isEmpty()
        && keys.stream().flatMap(join -> join.columns().stream()).toList().containsAll(key);
  }

  private Optional<String> doubt(Relation table, Set<String> reference) {
    List<String> telling = new ArrayList<>(table.personColumns());
    telling.addAll(table.contactColumns());
    List<Join> keys = keysToOwners(table);
    String why;
    if (!table.fenceable()) {
      why = "is a materialized view or a foreign table, which cannot be fenced";
    } else if (!telling.isEmpty()) {
      why = "has " + String.join(", ", telling) + ", which may be a subject's or someone else's";
    } else if (!keys.isEmpty()) {
      why = "refers to personal rows, by " + keys.get(0).text();
    } else if (!table.opaque().isEmpty()) {
      why = "has " + String.join(", ", table.opaque()) + ", which could hold anything";
    } else if (!reference.contains(table.name())) {
      why = "is not shown by any foreign key to be personal, or to be reference data";
    } else if (catalog.keysTo(table.name()).stream().anyMatch(this::isOneToOne)) {
      why = "has a row for each personal row that refers to it, so it may be a part of that row";
    } else {
      return Optional.empty();
    }
    return Optional.of(why);
  }

  private boolean isOneToOne(Join key) {
    return personal.containsKey(key.from()) && catalog.isUnique(key);
  }

  private static Listed listed(String name, List<String> subjects, List<Join> vias) {
    return new Listed(
        name,
        subjects,
        vias.stream().map(Join::via).distinct().toList(),
        List.of(),
        null,
        null,
        null,
        null,
        false,
        null);
  }

  private void note(Relation table, String text) {
    notes.add(table.name() + " " + text);
  }
}
