package dev.cenotaph.postgres;

import java.util.List;

/**
 * The SQL for joined rows that an erased subject shared with a live one under the same key, such as
 * the statements of a joint account. The key stays, so the sweep records that it was shared before
 * it takes the subject out of the joined rows. The rows written before then are anonymized by that.
 */
final class Shares {
  private Shares() {}

  /** Whether losing one of the owners that the link gives changes a row. */
  static boolean anonymizes(Link.Via link) {
    return !link.table().anonymized().isEmpty();
  }

  static List<Link.Via> links(PersonalTable table) {
    return table.viaLinks().stream().filter(Shares::anonymizes).toList();
  }

  static List<KeyForm> forms(Link.Via link) {
    return link.forms().stream().map(KeyForm::shared).toList();
  }

  /**
   * A query for the claims on whose account the row is yet to be anonymized, as {@link Claims#of}.
   */
  static String of(Claims claims, Link.Via link, String row) {
    PersonalTable table = link.table();
    String share = claims.alias();
    return "SELECT %1$s.subject, %1$s.generation, false AS standing FROM cenotaph.key %1$s WHERE %2$s AND %3$s AND NOT %4$s"
        .formatted(
            share,
            KeyForm.matches(forms(link), share + ".hash", row),
            table.rule.stamped()
                ? "(%s.position > %s OR %s)"
                    .formatted(share, Rule.STAMP.in(row), KeptShares.noted(table, row, share))
                : "NOT " + share + ".released",
            claims.anonymizedFor(table, row, share));
  }

  /** That the row {@code t} is yet to be anonymized for the subject {@code w}. */
  static String owed(Claims claims, Link.Via link) {
    return "EXISTS (SELECT FROM (%s) c WHERE c.subject = w.subject AND c.generation <= w.through)"
        .formatted(of(claims, link, "t"));
  }

  /** That a sweep has recorded the row's key for the claim, whether as shared or not. */
  static String recorded(Link.Via link, String row, String claim) {
    return """
        EXISTS (SELECT FROM cenotaph.key r WHERE (%s OR %s)
          AND r.subject = %3$s.subject AND r.generation = %3$s.generation AND r.position > 0)"""
        .formatted(link.files("r", row), KeyForm.matches(forms(link), "r.hash", row), claim);
  }

  /**
   * That every key which the claim's subject shared has been recorded. A target with no subject
   * column can lead a kept row to more, but those have joined it since the erasure.
   */
  static String allRecorded(Link.Via link, String claim) {
    return link.target().directLinks().isEmpty()
        ? "EXISTS (SELECT FROM cenotaph.fence f, cenotaph.state s WHERE f.subject = %s.subject AND f.position <@ s.cleared)"
            .formatted(claim)
        : "false";
  }

  /** FROM and WHERE clauses for those rows. */
  static String from(Claims claims, Link.Via link) {
    return """
        FROM (SELECT DISTINCT %s FROM cenotaph.hint h WHERE h.subject = w.subject AND h.kind = %s) k, %s t
        WHERE %s AND %s"""
        .formatted(
            link.form().columns("h.key"),
            Quote.text(link.form().shared().kind()),
            link.table().name,
            link.sameKey("t", "k"),
            owed(claims, link));
  }

  /**
   * A statement for the subjects {@code w} of whom nothing is left. Without it, a table that has no
   * stamps would have the other owners' later rows anonymized too.
   */
  static String settle(Link.Via link) {
    return "UPDATE cenotaph.key k SET released = true FROM w WHERE %s AND k.generation <= w.through AND NOT k.released"
        .formatted(Quote.any(forms(link), form -> JoinKeys.ofSubject("k", form)));
  }
}
