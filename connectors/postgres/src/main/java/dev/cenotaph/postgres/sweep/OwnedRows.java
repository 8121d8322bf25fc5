package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The SQL that finds the rows {@code t} whose links name the subject {@code w}. It joins nothing.
 */
final class OwnedRows {
  /**
   * One place in a row where the subject can stand, and how an index finds such rows.
   *
   * @param owner the subject's owner that was found there
   * @param from what to add to the FROM clause
   * @param finds that the row has that owner there, and none of the subject's earlier ones
   * @param has that the row has any of the subject's owners there. It is never null.
   */
  record Way(Link link, String owner, String from, String finds, String has) {
    /** FROM and WHERE clauses. */
    String rows(String relation) {
      return "FROM %s%s t WHERE %s".formatted(from, relation, finds);
    }
  }

  private static final String EACH_OWNER = "unnest(w.owners) WITH ORDINALITY o (owner, n), ";

  private OwnedRows() {}

  /** A query for each of the subject's own rows, once. The fields are of {@code t}. */
  static String owned(PersonalTable table, String relation, String fields) {
    return select(table.owningLinks(), relation, fields, "true");
  }

  /**
   * The same, with the rows that only mention the subject. A sweep goes through the parent, which
   * leaves out a partition that is being detached, so this asks each of the table's own parts.
   */
  static String named(PersonalTable table, List<Table> parts, String fields) {
    List<String> relations =
        parts.stream()
            .filter(part -> part.root() == table)
            .map(part -> "ONLY " + part.name())
            .toList();
    return Quote.join(
        relations.isEmpty() ? List.of(table.name) : relations,
        " UNION ALL ",
        relation -> select(table.links, relation, fields, "true"));
  }

  static String select(List<Link> links, String relation, String fields, String condition) {
    List<Way> ways = ways(links);
    return ways.isEmpty()
        ? "SELECT %s FROM %s t WHERE false".formatted(fields, relation)
        : Quote.join(
            ways,
            " UNION ALL ",
            way ->
                "SELECT %s %s AND NOT %s AND %s"
                    .formatted(
                        fields,
                        way.rows(relation),
                        Quote.any(ways.subList(0, ways.indexOf(way)), Way::has),
                        condition));
  }

  /** That one of these links of the row {@code t} names the subject. */
  static String has(List<Link> links) {
    return Quote.any(ways(links), Way::has);
  }

  /** For the rest of the transaction. Only a bitmap scan can use the index of a shared stamp. */
  static void followIndexes(Sql sql, PersonalTable table) throws SQLException {
    sql.followIndexes(table.links.stream().anyMatch(Link::many));
  }

  static List<Way> ways(List<Link> links) {
    List<Way> ways = new ArrayList<>();
    for (Link link : links) {
      if (link instanceof Link.Subject subject) {
        String names =
            "%s AND %s <= w.through"
                .formatted(subject.names("t", "w"), subject.generation().in("t"));
        ways.add(new Way(link, Owners.named(subject, "t"), "", names, "(" + names + ") IS TRUE"));
      }
      // Even a column that is NOT NULL may have been cleared, if the constraint was never
      // validated.
      String stamp = link.stamp().in("t");
      ways.add(
          new Way(
              link,
              "o.owner",
              EACH_OWNER,
              Owners.stamped(link, "t", "o.owner")
                  + (link.many() ? " AND NOT " + stamp + " && w.owners[:o.n - 1]" : ""),
              "(" + stamp + " && w.owners) IS TRUE"));
    }
    return ways;
  }

  /** The same ways for the places that {@code w} lists, which trust no index. */
  static List<Way> waysByPlace(List<Link> links) {
    return links.stream()
        .map(
            link ->
                new Way(
                    link,
                    "o.owner",
                    EACH_OWNER,
                    "t.ctid = ANY (w.places::tid[]) AND o.owner = ANY ("
                        + Owners.of(link, "t")
                        + ")",
                    has(List.of(link))))
        .toList();
  }
}
