package dev.cenotaph.postgres;

/**
 * Notes each kept row that is owed to an erased subject under its primary key, since a copy by the
 * app's own columns loses the stamp. A note goes when its row is anonymized, or nothing of the
 * subject is left.
 */
final class KeptShares {
  private KeptShares() {}

  static boolean areNoted(PersonalTable table) {
    return table.rule.stamped()
        && !Shares.links(table).isEmpty()
        && !table.identity().contains(Rule.ROW_ID);
  }

  private static String hash(PersonalTable table, String row) {
    return "sha256(" + KeyedHash.of(table.anonymizedKey(row)) + ")";
  }

  static String noted(PersonalTable table, String row, String claim) {
    return !areNoted(table)
        ? "false"
        : """
        EXISTS (SELECT FROM cenotaph.key " o"
          WHERE " o".hash = %s AND " o".subject = %2$s.subject AND " o".generation = %2$s.generation OFFSET 0)"""
            .formatted(hash(table, row), claim);
  }

  /** A statement for the subjects {@code w}, and their rows {@code t} that are so kept. */
  static String note(Claims claims, Link.Via link, String kept) {
    return """
        INSERT INTO cenotaph.key SELECT %s, c.subject, c.generation, 'owed', 0
        FROM w, LATERAL (SELECT t.* %s AND %s OFFSET 0) t, LATERAL (%s) c
        WHERE c.subject = w.subject ON CONFLICT DO NOTHING"""
        .formatted(
            hash(link.table(), "t"), Shares.from(claims, link), kept, Shares.of(claims, link, "t"));
  }

  /** A trigger's step that follows a change of the primary key. */
  static String follow(PersonalTable table) {
    return !areNoted(table)
        ? ""
        : """
          IF TG_OP = 'UPDATE' AND NOT %s THEN
            WITH was AS (DELETE FROM cenotaph.key WHERE hash = %s AND hash <> %s RETURNING *)
            INSERT INTO cenotaph.key SELECT %3$s, subject, generation, kind, 0 FROM was ON CONFLICT DO NOTHING;
          END IF;
        """
            .formatted(WriteJudge.same(table.identity()), hash(table, "OLD"), hash(table, "NEW"));
  }

  /** A statement for the rows at some places in one of the table's partitions. */
  static String settle(PersonalTable table, String partition) {
    return "DELETE FROM cenotaph.key WHERE kind = 'owed' AND hash = ANY (ARRAY(SELECT %s FROM ONLY %s t WHERE %s))"
        .formatted(hash(table, "t"), partition, LockedRow.AT_PLACES);
  }

  /** A statement for the subjects {@code w} of whom nothing is left. */
  static String settle() {
    return """
        DELETE FROM cenotaph.key k USING w
        WHERE k.subject || ' ' || k.kind = w.subject || ' owed' AND k.kind = 'owed' AND k.generation <= w.through""";
  }
}
