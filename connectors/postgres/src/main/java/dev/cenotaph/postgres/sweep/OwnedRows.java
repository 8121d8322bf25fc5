package dev.cenotaph.postgres.sweep;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.util.List;
import java.util.function.Function;

/**
 * The SQL that finds the rows {@code t} of the subject {@code w}. It follows indexes from the
 * subject down to the rows that may be its own, and then lets {@link Claims} decide.
 */
final class OwnedRows {
  /** Which rows a join gives the subject. A subject column gives all that name it. */
  enum Scope {
    /** Those that its erasure has yet to deal with. */
    LEFT,
    /** Those of its live generation, shared or not. */
    LIVE,
    BOTH
  }

  private final Claims claims;
  private final Scope scope;
  private final boolean byPlace;

  OwnedRows(Claims claims, Scope scope) {
    this(claims, scope, false);
  }

  /** {@code byPlace} looks at the places that {@code w} lists, and trusts no index. */
  OwnedRows(Claims claims, Scope scope, boolean byPlace) {
    this.claims = claims;
    this.scope = scope;
    this.byPlace = byPlace;
  }

  /** A query for each of the rows once, by any link. The condition may be of {@code t}. */
  String select(
      PersonalTable table, String relation, Function<Link, String> fields, String condition) {
    return Quote.join(
        table.links,
        " UNION ALL ",
        link -> {
          List<Link> earlier = table.links.subList(0, link.number() - 1);
          return "SELECT %s %s AND NOT %s AND %s"
              .formatted(fields.apply(link), from(link, relation), givenByAny(earlier), condition);
        });
  }

  /** What to add to that query for the other rows that are yet to be anonymized, each once. */
  String shared(PersonalTable table, String fields) {
    List<Link.Via> links = Shares.links(table);
    return Quote.join(
        links,
        "",
        link ->
            " UNION ALL SELECT %s %s AND NOT %s AND NOT %s"
                .formatted(
                    fields,
                    Shares.from(claims, link),
                    givenByAny(table.links),
                    Quote.any(
                        links.subList(0, links.indexOf(link)), each -> Shares.owed(claims, each))));
  }

  private String givenByAny(List<Link> links) {
    return Quote.any(links, link -> "(%s AND %s) IS TRUE".formatted(owns(link, "t"), acts(link)));
  }

  /** FROM and WHERE clauses for the rows that one link gives. */
  String from(Link link, String relation) {
    if (!byPlace && link instanceof Link.Via via && !Claims.variesByRow(via)) {
      // Many rows may share a key, so each key is judged once.
      String key = claims.alias();
      String keys =
          "SELECT * FROM (%s) %s WHERE %s OFFSET 0".formatted(keys(via), key, owns(via, key));
      return joining(via, keys, relation, "t") + " AND " + acts(link);
    }
    return candidates(link, relation, "t") + " AND " + owns(link, "t") + " AND " + acts(link);
  }

  /**
   * The same for a sweep, which has hints of all the keys. It takes them in the order of their
   * hashes, from where {@code w} says, and calls each one {@code k}.
   */
  String fromHints(Link.Via link, String relation) {
    boolean byRow = Claims.variesByRow(link);
    return """
        FROM (SELECT * FROM (
          SELECT DISTINCT ON (hash) hash AS " hash", %s FROM cenotaph.hint h
          WHERE h.subject = w.subject AND h.kind = %s AND h.hash >= decode(w."from", 'hex') ORDER BY hash
        ) k WHERE %s OFFSET 0) k, %s t WHERE %s AND %s AND %s"""
        .formatted(
            link.form().columns("h.key"),
            Quote.text(link.form().kind()),
            byRow ? "true" : owns(link, "k"),
            relation,
            link.sameKey("t", "k"),
            byRow ? owns(link, "t") : "true",
            acts(link));
  }

  /** The join keys that the subject has, or has left, named as the link's own columns. */
  String joinedKeys(Link.Via link) {
    PersonalTable target = link.target();
    return Quote.join(
            target.links,
            " UNION ",
            each -> {
              String row = claims.alias();
              return "SELECT DISTINCT "
                  + link.keyOf(row)
                  + " "
                  + candidates(each, target.name, row);
            })
        + Quote.join(
            link.forms(),
            "",
            form ->
                " UNION SELECT %s FROM cenotaph.former f WHERE %s AND f.generation <= w.through"
                    .formatted(form.columns("f.key"), JoinKeys.ofSubject("f", form)));
  }

  private String candidates(Link link, String relation, String row) {
    if (byPlace) {
      return "FROM %s %s WHERE %2$s.ctid = ANY (w.\"from\"::tid[])".formatted(relation, row);
    } else if (link instanceof Link.Direct direct) {
      return "FROM %s %s WHERE %s AND %s"
          .formatted(relation, row, sameValue(direct, row), owns(direct, row));
    }
    Link.Via via = (Link.Via) link;
    return joining(via, keys(via), relation, row);
  }

  /** That the row's column equals the subject's id by the column's own rules. */
  static String sameValue(Link.Direct link, String row) {
    return link.type().equal(link.column(), row, Targets.id(link.type()));
  }

  /** The joined rows may be swept already, and then only the hints know their keys. */
  private String keys(Link.Via link) {
    return "%s UNION SELECT %s FROM cenotaph.hint h WHERE h.subject = w.subject AND h.kind = %s"
        .formatted(joinedKeys(link), link.form().columns("h.key"), Quote.text(link.form().kind()));
  }

  private String joining(Link.Via link, String keys, String relation, String row) {
    String key = claims.alias();
    return "FROM (%s) %s, %s %s WHERE %s"
        .formatted(keys, key, relation, row, link.sameKey(row, key));
  }

  private String owns(Link link, String row) {
    if (link instanceof Link.Direct direct) {
      return "%s = w.subject AND %s <= w.through"
          .formatted(direct.subject(row), claims.generation(direct, row));
    }
    String claim = claims.alias();
    return inScope(
        "(NOT %s AND EXISTS (SELECT FROM (%s) %s WHERE %3$s.subject = w.subject AND %3$s.generation <= w.through))"
            .formatted(claims.live(link, row), claims.of(link, row), claim),
        link,
        row);
  }

  private String acts(Link link) {
    return link.cutBy().isEmpty() ? inScope(claims.actionable(link, "t"), link, "t") : "true";
  }

  private String inScope(String left, Link link, String row) {
    String live = claims.only("w.subject").live(link, row);
    return switch (scope) {
      case LEFT -> left;
      case LIVE -> live;
      case BOTH -> "(" + live + " OR " + left + ")";
    };
  }
}
