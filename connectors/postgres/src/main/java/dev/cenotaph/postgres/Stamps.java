package dev.cenotaph.postgres;

/** The SQL that gives a table's rows their stamps, and changes whose none of them is. */
final class Stamps {
  private Stamps() {}

  /**
   * Every row is taken to be newer than every erasure. A column that an earlier rule left has not
   * been kept up. A constant default rewrites no row.
   */
  static String add(PersonalTable table) {
    return """
        ALTER TABLE %1$s DROP IF EXISTS %2$s;
        SELECT cenotaph_private.change(%3$s || coalesce(max(position), 0)) FROM cenotaph.fence;
        ALTER TABLE %1$s ALTER %2$s SET DEFAULT cenotaph.stamp();
        """
        .formatted(
            table.name,
            Rule.STAMP.sql(),
            Quote.text(
                "ALTER TABLE %s ADD %s bigint NOT NULL DEFAULT "
                    .formatted(table.name, Rule.STAMP.sql())));
  }

  /** Then those that have an erased owner are put before its erasure, and after any earlier one. */
  static String backdate(PersonalTable table) {
    Claims claims = Claims.sparingUndated();
    String erased =
        Quote.any(
            table.viaLinks(),
            link ->
                "%s OR EXISTS (SELECT FROM (%s) c WHERE c.standing AND NOT (%s))"
                    .formatted(
                        claims.dead(link, "t"), claims.byJoin(link, "t"), claims.isLive("c")));
    String update =
        "UPDATE %s t SET %s = greatest(0, %s) WHERE %s"
            .formatted(
                table.name,
                Rule.STAMP.sql(),
                Quote.list(
                    table.viaLinks(),
                    link ->
                        "(SELECT max(k.position) FROM cenotaph.key k WHERE %s) - (NOT %s)::integer"
                            .formatted(link.files("k", "t"), claims.joinsLive(link, "t"))),
                erased);
    // Even an update of no row fails on a published table that has no replica identity.
    String body =
        """
        BEGIN
          IF EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1) THEN
            IF EXISTS (SELECT FROM %s t WHERE %s) THEN
              PERFORM cenotaph_private.quietly(%d, %s);
            END IF;
          END IF;
        END"""
            .formatted(table.name, erased, table.id, Quote.text(update));
    return "DO " + Quote.body(body) + ";\n";
  }
}
