package dev.cenotaph.postgres;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * The SQL that says whose a given row is. Policies, triggers, sweeps and checks all use it.
 *
 * <p>Each link gives a row claims, and a claim is a subject and a generation. A claim is live if
 * that is the subject's live generation. Claims come from the row itself, from the rows that it
 * joins or last joined, and from the keys that were recorded before those rows were swept, which
 * are never live. A link is dead if it gives claims but no live one. A row shows if it has a live
 * claim, or none.
 */
final class Claims {
  /** Asked once for each statement. See judge.sql. It is null for a role that is shown no fence. */
  static final String UNSEEN =
      "(SELECT cenotaph_private.unseen(\" f\".position) FROM cenotaph_private.fence \" f\" WHERE \" f\".position = 0)";

  private final AtomicInteger aliases;
  private final UnaryOperator<String> counts;
  private final UnaryOperator<String> spared;
  private final boolean forPolicy;

  private Claims(
      AtomicInteger aliases,
      UnaryOperator<String> counts,
      UnaryOperator<String> spared,
      boolean forPolicy) {
    this.aliases = aliases;
    this.counts = counts;
    this.spared = spared;
    this.forPolicy = forPolicy;
  }

  /** By the fences in the query's own snapshot. */
  Claims() {
    this(new AtomicInteger(), subject -> "", subject -> "", false);
  }

  /** For whatever removes rows. Any claim of a subject with undated rows may yet prove live. */
  static Claims sparingUndated() {
    return new Claims(
        new AtomicInteger(), subject -> "", subject -> " OR " + undated(subject), false);
  }

  /** The same, for a check of what is left of the subject {@code w}. */
  static Claims sparingOthersUndated() {
    return new Claims(
        new AtomicInteger(),
        subject -> "",
        subject -> " OR (%s <> w.subject AND %s)".formatted(subject, undated(subject)),
        false);
  }

  static String undated(String subject) {
    return subject + " IN (SELECT \" u\".subject FROM cenotaph.undated \" u\" WHERE \" u\".hidden)";
  }

  /** For any role to run. It may miss a live claim, and leaves that row to the slow way. */
  static Claims forPolicy() {
    return new Claims(new AtomicInteger(), subject -> " AND " + seen(subject), subject -> "", true);
  }

  static String seen(String subject) {
    return "(%s ? (%s)) IS FALSE".formatted(UNSEEN, subject);
  }

  /** As if this subject had been erased too. */
  Claims without(String erased) {
    return new Claims(aliases, subject -> " AND " + subject + " <> " + erased, spared, false);
  }

  /** As if every subject but this one had been erased. */
  Claims only(String live) {
    return new Claims(aliases, subject -> " AND " + subject + " = " + live, spared, false);
  }

  /** As if every subject but those that pass this test had been erased. */
  Claims onlyWhere(UnaryOperator<String> test) {
    return new Claims(aliases, subject -> " AND " + test.apply(subject), spared, false);
  }

  /** A name for a row that no table of the team's is likely to have. */
  String alias() {
    return "\" " + aliases.incrementAndGet() + "\"";
  }

  String generation(Link.Direct link, String row) {
    Column column = link.generation();
    if (column != null) {
      return column.in(row);
    }
    return """
        CASE WHEN EXISTS (SELECT FROM cenotaph.fence %1$s WHERE %1$s.subject = %2$s) THEN coalesce(
          (SELECT max(%1$s.generation) FROM cenotaph.key %1$s WHERE %1$s.hash = %3$s), 1) ELSE 1 END"""
        .formatted(alias(), link.subject(row), KeyedHash.of(link.generationKey(row)));
  }

  /** That the fences take the generation for the subject's live one. The subject is not null. */
  String current(Link.Direct link, String row) {
    if (forPolicy && link.generation() == null) {
      return "(SELECT false FROM cenotaph_private.fence %1$s WHERE %1$s.subject = %2$s) IS NULL"
          .formatted(alias(), link.subject(row));
    }
    return current(link.subject(row), generation(link, row));
  }

  private String current(String subject, String generation) {
    return "(coalesce((SELECT %1$s.live FROM cenotaph_private.fence %1$s WHERE %1$s.subject = %2$s), '1') = %3$s%4$s)"
        .formatted(alias(), subject, generation, spared.apply(subject));
  }

  /** That a claim which stands is live. */
  String isLive(String claim) {
    return current(claim + ".subject", claim + ".generation") + counts.apply(claim + ".subject");
  }

  /** That the link gives the row a live claim. It is never null. */
  String live(Link link, String row) {
    if (link instanceof Link.Direct direct) {
      return "(%s%s AND %s)"
          .formatted(link.present(row), counts.apply(direct.subject(row)), current(direct, row));
    }
    Link.Via via = (Link.Via) link;
    return "(" + joinsLive(via, row) + newerThanKey(via, row) + ")";
  }

  String anyLive(List<Link> links, String row) {
    return Quote.any(links, link -> live(link, row));
  }

  /** That a live subject has the row's join key. It reads no other column of the row. */
  String joinsLive(Link.Via link, String row) {
    if (forPolicy) {
      return joinsLiveRow(link, row);
    }
    String former = alias();
    return "(%s OR (SELECT true FROM cenotaph.former_holder %s WHERE %s AND %s LIMIT 1) IS TRUE)"
        .formatted(joinsLiveRow(link, row), former, stands(link, former, row), isLive(former));
  }

  /** The same, for a subject who has it in a row of the target. */
  String joinsLiveRow(Link.Via link, String row) {
    String joined = alias();
    return "(SELECT true %s AND %s LIMIT 1) IS TRUE"
        .formatted(joined(link, row, joined), anyLive(link.target().links, joined));
  }

  /** The same for a join by id, whose parent must be of its subject's first generation. */
  String joinsNeverErased(Link.Via link, String row) {
    String joined = alias();
    Link owner = link.target().listedLinks().get(0);
    return "(SELECT true %s AND %s AND %s LIMIT 1) IS TRUE"
        .formatted(
            joined(link, row, joined),
            anyLive(link.target().links, joined),
            owner instanceof Link.Via via
                ? joinsNeverErased(via, joined)
                : generation((Link.Direct) owner, joined) + " OPERATOR(pg_catalog.=) 1");
  }

  /**
   * A query for the link's claims, as (subject, generation, standing). Recorded ones do not stand.
   */
  String of(Link link, String row) {
    if (link instanceof Link.Direct direct) {
      return "SELECT %s AS subject, %s AS generation, true AS standing WHERE %s"
          .formatted(direct.subject(row), generation(direct, row), link.present(row));
    }
    Link.Via via = (Link.Via) link;
    PersonalTable table = link.table();
    String key = alias();
    String all =
        """
        %1$s%2$s UNION ALL SELECT %3$s.subject, %3$s.generation, false FROM cenotaph.key %3$s
        WHERE %4$s AND %5$s"""
            .formatted(
                byJoin(via, row),
                newerThanKey(via, row),
                key,
                via.files(key, row),
                holds(via, row, key));
    if (!outlivesAnonymizing(via)) {
      return all;
    }
    String claim = alias();
    return "SELECT * FROM (%s) %s WHERE NOT %s"
        .formatted(all, claim, anonymizedFor(table, row, claim));
  }

  /** That the row has been anonymized on account of this claim. */
  String anonymizedFor(PersonalTable table, String row, String claim) {
    return """
        EXISTS (SELECT FROM cenotaph.key %1$s
          WHERE %1$s.hash = %2$s AND %1$s.subject = %3$s.subject AND %1$s.generation = %3$s.generation)"""
        .formatted(alias(), KeyedHash.of(table.anonymizedKey(row)), claim);
  }

  /** A query for the row's claims by every link. */
  String all(PersonalTable table, String row) {
    return Quote.join(table.links, " UNION ALL ", link -> "(" + of(link, row) + ")");
  }

  /**
   * A query for the claims of the rows that this one joins, or last joined. It reads no other
   * column of the row, and ends with a condition.
   */
  String byJoin(Link.Via link, String row) {
    String joined = alias();
    String claim = alias();
    return """
        SELECT * FROM (SELECT %1$s.* FROM %2$s %3$s, LATERAL (%4$s) %1$s WHERE %5$s
          UNION ALL SELECT %1$s.subject, %1$s.generation, true FROM cenotaph.former_holder %1$s WHERE %6$s) %1$s WHERE true"""
        .formatted(
            claim,
            link.targetRows(),
            joined,
            all(link.target(), joined),
            on(link, row, joined),
            stands(link, claim, row));
  }

  /**
   * That an entry of {@code cenotaph.former} is for the row's key, which nobody has taken since.
   */
  private static String stands(Link.Via link, String former, String row) {
    return link.files(former, row)
        + (link.listed() ? " AND NOT " + KeyHolders.taken(link, row, former) : "");
  }

  /** Whether rows with the same join key can have different claims. */
  static boolean variesByRow(Link.Via link) {
    return link.table().rule.stamped() || outlivesAnonymizing(link);
  }

  String dead(Link link, String row) {
    return link instanceof Link.Direct
        ? "(%s AND NOT %s)".formatted(link.present(row), live(link, row))
        : "(NOT %s AND EXISTS (%s))".formatted(live(link, row), of(link, row));
  }

  /** That the link leads nowhere: to no subject, to no row and to no recorded key. */
  String leadsNowhere(Link link, String row) {
    if (!(link instanceof Link.Via via)) {
      return "NOT " + link.present(row);
    }
    String key = alias();
    return """
        NOT EXISTS (SELECT %1$s) AND NOT EXISTS (SELECT FROM cenotaph.former_holder %2$s WHERE %3$s)
          AND NOT EXISTS (SELECT FROM cenotaph.key %2$s WHERE %3$s AND %4$s)"""
        .formatted(joined(via, row, alias()), key, via.files(key, row), holds(via, row, key));
  }

  /** That an erasure has yet to deal with the row, on account of this link. */
  String pending(Link link, String row) {
    return "(" + dead(link, row) + " AND " + actionable(link, row) + ")";
  }

  String anyPending(PersonalTable table, String row) {
    return Quote.any(table.links, link -> pending(link, row));
  }

  /** A dead link that changes no column is left as it is, while the row has another owner. */
  String actionable(Link link, String row) {
    return link.table().nulledWith(link).isEmpty()
        ? "NOT " + anyLive(link.table().linksOtherThan(link), row)
        : "true";
  }

  /** An anonymized row keeps such a link, so the record of its anonymizing ends the claim. */
  private static boolean outlivesAnonymizing(Link.Via link) {
    return link.table().anonymizes() && link.cutBy().isEmpty();
  }

  /**
   * That a recorded key claims the row. A stamped row is of those who were erased next after it.
   */
  private static String holds(Link.Via link, String row, String key) {
    String unreleased = "NOT " + key + ".released";
    if (!link.table().rule.stamped()) {
      return unreleased;
    }
    return """
        coalesce(%1$s.position = (SELECT min(later.position) FROM cenotaph.key later
          WHERE %4$s AND later.position > %2$s), %3$s)"""
        .formatted(
            key,
            Rule.STAMP.in(row),
            unreleased,
            link.forms().size() == 1 ? "later.hash = " + key + ".hash" : link.files("later", row));
  }

  /** Whoever takes a key later does not get the rows that are kept under it. */
  static String newerThanKey(Link.Via link, String row) {
    return link.table().rule.stamped()
        ? Quote.join(
            link.forms(),
            "",
            form ->
                " AND NOT cenotaph_private.predates(%s, %s)"
                    .formatted(form.key(row), Rule.STAMP.in(row)))
        : "";
  }

  private static String joined(Link.Via link, String row, String joined) {
    return "FROM %s %s WHERE %s".formatted(link.targetRows(), joined, on(link, row, joined));
  }

  static String on(Link.Via link, String row, String joined) {
    return Quote.all(
        link.pairs(), pair -> pair.type().equal(pair.other(), joined, pair.own().in(row)));
  }
}
