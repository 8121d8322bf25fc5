package dev.cenotaph.postgres.upgrade;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.model.ValueType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How one table's old claims become its new columns. All its SQL is about the row {@code t}. */
final class Mapping {
  /**
   * Where a new link's owners were before.
   *
   * @param numbers the old links that gave them
   * @param join the old join, which a subject link can have been too
   */
  record Source(Link link, List<Integer> numbers, Link.@Nullable Join join) {}

  final PersonalTable table;
  final OldTable old;
  final OldCode code;

  /** The links whose columns have to be worked out. */
  final List<Source> sources = new ArrayList<>();

  /** The file takes some of the old owners off its rows, or off those of a table above it. */
  final boolean narrowed;

  private final Context context;
  private final Set<Link.Join> underNarrowed = new HashSet<>();

  /**
   * What all tables' mappings share.
   *
   * @param above those of the tables that have been mapped, which come parents first
   */
  record Context(
      int format,
      Schema schema,
      List<String> accept,
      boolean anyErased,
      List<OldTable> old,
      List<Mapping> above) {}

  Mapping(Context context, PersonalTable table, OldTable old, OldCode code) {
    this.context = context;
    this.table = table;
    this.old = old;
    this.code = code;
    Set<Integer> whole = new HashSet<>();
    for (Link link : table.links) {
      Source source = source(link);
      if (source == null) {
        checkArgument(
            link instanceof Link.Subject && !link.owns(),
            "%s has the link %s, which the older release did not have. Upgrade without it, and then add it",
            table.name,
            link.name());
        continue;
      }
      Link.Join join = source.join;
      if (join != null
          && context.above.stream().anyMatch(m -> m.table == join.target() && m.narrowed)) {
        underNarrowed.add(join);
      } else if (link.owns() && (join == null || join.via().where().isEmpty())) {
        whole.addAll(source.numbers);
      }
      if (join != null || old.generations().isEmpty()) {
        sources.add(source);
      }
    }
    narrowed = whole.size() < old.listedLinks() + old.loose().size();
  }

  private @Nullable Source source(Link link) {
    int direct = link instanceof Link.Subject ? old.listed().subject().indexOf(link.name()) : -1;
    if (direct >= 0) {
      return new Source(link, List.of(direct + 1), null);
    }
    for (PostgresConfig.Via was : old.listed().via()) {
      Link.Join join = link instanceof Link.Join own ? own : asJoin((Link.Subject) link, was);
      if (join != null && join.via().on().equals(was.on()) && isTarget(join.target(), was)) {
        return new Source(link, old.numbers(was), join);
      }
    }
    return null;
  }

  private boolean isTarget(PersonalTable target, PostgresConfig.Via was) {
    return context.old.stream()
        .anyMatch(each -> each.oid() == target.oid && each.listed().name().equals(was.table()));
  }

  /** A join to a subject's id has become a subject link. */
  private Link.@Nullable Join asJoin(Link.Subject link, PostgresConfig.Via was) {
    String other = was.on().size() == 1 ? was.on().get(link.name()) : null;
    for (PersonalTable target : context.schema.tables) {
      if (other != null
          && isTarget(target, was)
          && target.rule.listed().subject().contains(other)) {
        return new Link.Parent(
            table,
            link.number(),
            Rule.Choice.parent(was, link.stamp().name(), Reuse.TRUST),
            target,
            ValueType.joining(link.column(), target.column(other)).stream()
                .map(type -> new Link.Pair(link.column(), target.column(other), type))
                .toList());
      }
    }
    return null;
  }

  /** Whether any row can need more than the new columns' defaults. */
  boolean hasWork() {
    return !sources.isEmpty()
        || old.listed().anonymize() != null
        || narrowed
        || table.links.size() > old.listedLinks();
  }

  /** The columns that {@link #values} gives, in its order. */
  List<Column> columns() {
    List<Column> columns = new ArrayList<>();
    for (Link link : table.links) {
      columns.add(link.stamp());
      if (link instanceof Link.Subject subject) {
        columns.add(subject.generation());
      }
    }
    if (table.marksRows()) {
      columns.add(Rule.ANONYMIZED);
    }
    return columns;
  }

  /** A query for one row with those columns, and {@code " doubt"} if it cannot be trusted. */
  String values() {
    List<String> owners = new ArrayList<>();
    List<String> values = new ArrayList<>();
    List<String> doubts = new ArrayList<>();
    List<String> owning = new ArrayList<>();
    for (Link link : table.links) {
      Source source = sources.stream().filter(each -> each.link == link).findAny().orElse(null);
      String found = "o.of_" + link.number();
      owners.add(
          (source == null ? stated((Link.Subject) link) : owners(source))
              + " AS of_"
              + link.number());
      doubts.add(found + " IS NULL");
      if (link.owns()) {
        owning.add(found + " = '{}'");
      }
      if (link instanceof Link.Subject subject) {
        String present = subject.present("t");
        values.add("CASE WHEN NOT %s THEN nullif(%s, '{}') END".formatted(present, found));
        values.add(
            "coalesce(split_part(%s[1], ':', 1)::bigint, %s)".formatted(found, unclaimed(subject)));
        // A subject column cannot say that its row has passed to another id.
        doubts.add(
            "substr(%1$s[1], strpos(%1$s[1], ':') + 1) <> %2$s"
                .formatted(found, subject.subject("t")));
      } else {
        values.add(found);
      }
    }
    if (table.marksRows()) {
      values.add(code.isAnonymized());
    }
    if (narrowed && context.anyErased && !isAccepted()) {
      // Such a row may be an erased subject's, which only a mention kept from being swept.
      doubts.add(
          "%s AND NOT %s AND EXISTS (%s)"
              .formatted(Quote.all(owning, test -> test), code.isAnonymized(), allClaims()));
    }
    List<Column> columns = columns();
    return "SELECT %s, %s IS TRUE AS \" doubt\" FROM (SELECT %s OFFSET 0) o"
        .formatted(
            Quote.list(
                columns, column -> values.get(columns.indexOf(column)) + " AS " + column.sql()),
            Quote.any(doubts, test -> test),
            String.join(",\n", owners));
  }

  private String allClaims() {
    return IntStream.rangeClosed(1, old.listedLinks() + old.loose().size())
        .mapToObj(code::claims)
        .collect(joining(" UNION ALL "));
  }

  /** The owner by a subject link that keeps its columns, or by a new reference. */
  private String stated(Link.Subject link) {
    return "CASE WHEN %s THEN ARRAY[%s || ':' || %s] ELSE '{}' END"
        .formatted(link.present("t"), unclaimed(link), link.subject("t"));
  }

  /** The generation of a row that nothing else dates. An erased subject's is a dead one. */
  private String unclaimed(Link.Subject link) {
    return old.generations().containsValue(link.generation().name())
        ? link.generation().in("t")
        : "coalesce((SELECT f.generation FROM cenotaph_private.fence f WHERE f.subject = %s AND NOT f.erased), 1)"
            .formatted(link.subject("t"));
  }

  private String owners(Source source) {
    Link.Join join = source.join;
    List<String> claims = new ArrayList<>();
    for (int number : source.numbers) {
      claims.add("SELECT *, false AS shared FROM (" + code.claims(number) + ") c");
      if (join != null && source.link.owns()) {
        code.shares(number).ifPresent(query -> claims.add("SELECT *, true FROM (" + query + ") c"));
      }
    }
    String counts = join == null ? "true" : join.applies("t");
    if (join != null && underNarrowed.contains(join)) {
      counts +=
          " AND (NOT standing OR (owner = ANY (%s::text[])) IS NOT FALSE)"
              .formatted(Owners.peek(join, "t"));
    }
    return Template.read("upgrade/owners.sql")
        .with("claims", String.join("\nUNION ALL ", claims))
        .with("counts", counts)
        .with("many", source.link.many())
        .with("clears", source.link.owns() && !source.link.cleared().isEmpty())
        .with("written", old.dated() ? "t.cenotaph_since" : "0")
        .with("lost", join == null ? "false" : isLost(source.link, join))
        .with("inherited", join == null ? "false" : isInherited(source, join))
        .sql();
  }

  /** That a row with no claim should have had one. */
  private String isLost(Link link, Link.Join join) {
    if (isAccepted() || join.via().strangers() || !link.owns()) {
      return "false";
    } else if (link instanceof Link.Subject subject) {
      return "EXISTS (SELECT FROM cenotaph_private.fence f WHERE f.subject = %s AND f.generation > 2)"
          .formatted(subject.subject("t"));
    }
    return "(%s AND NOT EXISTS (SELECT FROM %s p WHERE %s) AND NOT %s)"
        .formatted(
            join.present("t"), join.target().name, join.finds("t", "p"), code.isAnonymized());
  }

  /** Format 2 gave the kept rows under a key to its next holder, unless they were dated. */
  private String isInherited(Source source, Link.Join join) {
    return context.format > 2 || old.dated() || isAccepted() || !mayKeep(table, new HashSet<>())
        ? "false"
        : "EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = %s)"
            .formatted(code.keyHash(source.numbers.get(0), join.target().id));
  }

  private boolean mayKeep(PersonalTable parent, Set<PersonalTable> seen) {
    return seen.add(parent)
        && (parent.keep() != null
            || context.schema.keysTo(parent).stream()
                .map(ForeignKey::child)
                .anyMatch(child -> child != null && mayKeep(child, seen)));
  }

  private boolean isAccepted() {
    return context.accept.contains(table.name);
  }

  /** Whether a row of the target that has been stamped again changes this link's stamps. */
  boolean readsStamps(Link.Join join) {
    return underNarrowed.contains(join);
  }
}
