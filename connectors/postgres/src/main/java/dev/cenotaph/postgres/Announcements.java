package dev.cenotaph.postgres;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The SQL by which writers say whose rows they write, which the server does not show.
 *
 * <p>A writer takes a shared advisory lock for each subject and each join key of a row, old and
 * new, and only then has the row judged. The agent publishes a fence, and only then lists the
 * locks. So either the agent sees the lock, or the writer meets the fence. A joined row announces
 * its key and not its owner, because the key's row may be uncommitted, or may change hands. Past 32
 * locks, a writer lists the rest in a table, which the agent probes.
 */
final class Announcements {
  private Announcements() {}

  /** A call that announces these rows. See announce in judge.sql. */
  static String call(Schema schema, PersonalTable table, String... rows) {
    List<String> names =
        Stream.of(rows)
            .flatMap(
                row ->
                    Stream.concat(
                        table.links.stream().map(link -> name(link, row)),
                        schema.linksTo(table).stream()
                            .map(link -> key(link, pair -> pair.other().in(row)))))
            .distinct()
            .toList();
    return "cenotaph_private.announce(" + String.join(", ", names) + ")";
  }

  /** A query for the names that stand for the subject {@code w} and the keys that it has now. */
  static String ofSubject(Schema schema) {
    OwnedRows rows = new OwnedRows(new Claims(), OwnedRows.Scope.BOTH);
    List<String> names =
        schema.tables.stream()
            .flatMap(table -> table.links.stream())
            .map(
                link ->
                    link instanceof Link.Via via
                        ? "SELECT %s FROM (%s) k".formatted(name(via, "k"), rows.joinedKeys(via))
                        : "SELECT " + spelling(((Link.Direct) link).type()))
            .distinct()
            .toList();
    return "SELECT name FROM (SELECT w.subject %s) names (name) WHERE name IS NOT NULL"
        .formatted(Quote.join(names, "", each -> " UNION ALL " + each));
  }

  private static String spelling(ValueType type) {
    return type.canonical(Targets.id(type));
  }

  static String name(Link link, String row) {
    if (link instanceof Link.Direct direct) {
      return direct.type().caseBlind()
          ? direct.type().canonical(direct.column().in(row))
          : direct.subject(row);
    }
    return key((Link.Via) link, pair -> pair.own().in(row));
  }

  /** It is null if a part is. */
  private static String key(Link.Via link, Function<Link.Pair, String> value) {
    return Quote.text(link.form().kind())
        + Quote.join(
            link.pairs(), "", pair -> " || ' ' || " + pair.type().canonical(value.apply(pair)));
  }
}
