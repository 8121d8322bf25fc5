package dev.cenotaph.postgres;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The steps of {@link WriteJudge} that date a joined row, and that keep a write from freeing it of
 * what it owes an erased subject who shared its key. See {@link Shares}.
 */
final class StampJudge {
  private static final String STAMP = Rule.STAMP.in("NEW");

  /** Only such a role can load a dump. An app may fill in any number for a column it is shown. */
  private static final String RESTORING =
      """
      NOT cenotaph_private.replicating() AND NOT cenotaph.sweeping() AND EXISTS (SELECT FROM pg_roles
        WHERE rolname = coalesce(nullif(current_setting('role'), 'none')::name, session_user) AND (rolsuper OR rolbypassrls))""";

  private static final String NOTE = "'cenotaph.restamped_' || pg_trigger_depth()";

  private final PersonalTable table;
  private final Claims claims = new Claims();
  private final Retention retention;
  private final String anonymize;

  /** {@code anonymize} does that to the new row, on account of the variable {@code " claim"}. */
  StampJudge(Schema schema, PersonalTable table, String anonymize) {
    this.table = table;
    this.anonymize = anonymize;
    retention = new Retention(schema, claims, false);
  }

  String steps() {
    return Quote.join(Shares.links(table), "", link -> dropCopy(link) + keepShares(link))
        + KeptShares.follow(table)
        + (table.rule.stamped() ? stamp() : "");
  }

  /** What a sweep's trigger inserts under a shared key may be a copy of what is being cleared. */
  private static String dropCopy(Link.Via link) {
    return """
          IF TG_OP = 'INSERT' AND cenotaph.sweeping() THEN
            IF EXISTS (SELECT FROM cenotaph.key k WHERE %s AND current_setting('cenotaph.swept')::jsonb ? k.subject)
                AND NOT cenotaph_private.moved(to_jsonb(NEW)) THEN
              RETURN NULL;
            END IF;
          END IF;
        """
        .formatted(KeyForm.matches(Shares.forms(link), "k.hash", "NEW"));
  }

  /**
   * A row cannot leave such a key while it is kept, and otherwise is anonymized as it leaves. If a
   * foreign key has it follow its parent to a new key, the share goes along. The context's second
   * line is the statement that fired the trigger.
   */
  private String keepShares(Link.Via link) {
    return """
          IF TG_OP = 'UPDATE' AND NOT %s AND NOT cenotaph.sweeping() THEN
            FOR " claim" IN SELECT to_jsonb(c) FROM (%s) c LOOP
              IF %s THEN
                -- A subscriber's update may be from before the erasure.
                EXIT WHEN cenotaph_private.replicating();
                GET DIAGNOSTICS " context" = PG_CONTEXT;
                IF NOT (%5$s AND split_part(" context", chr(10), 2) LIKE '%%UPDATE %% WHERE $_%%OPERATOR(%%')
                    OR EXISTS (SELECT FROM %6$s p WHERE %7$s) THEN
                  PERFORM cenotaph_private.admit_claim(" claim");
                END IF;
                INSERT INTO cenotaph.key SELECT %8$s, subject, generation, %9$s, position, released
                FROM cenotaph.key k WHERE %10$s ON CONFLICT DO NOTHING;
                " context" := 'renumbered';
                EXIT;
              END IF;
              %s
            END LOOP;
          END IF;
        """
        .formatted(
            WriteJudge.same(link.columns()),
            Shares.of(claims, link, "OLD"),
            retention.kept(table, "OLD"),
            anonymize + CoOwners.creditClaim("\" claim\""),
            link.present("NEW"),
            link.targetRows(),
            Claims.on(link, "OLD", "p"),
            link.form().shared().hash("NEW"),
            Quote.text(link.form().shared().kind()),
            KeyForm.matches(Shares.forms(link), "k.hash", "OLD"));
  }

  /**
   * A row is dated when it is inserted or changes its key. It keeps its date if it moves to another
   * partition, which is an update and then an insert, or if it is restored.
   */
  private String stamp() {
    Set<Column> telling = new LinkedHashSet<>(table.identity());
    if (telling.contains(Rule.ROW_ID)) {
      telling.addAll(table.anonymized());
    }
    table.viaLinks().forEach(link -> telling.addAll(link.columns()));
    String moving =
        "ROW(statement_timestamp(), %d, %s, %s)::text"
            .formatted(table.id, STAMP, Quote.list(telling, column -> column.in("NEW")));
    return """
          IF TG_OP = 'UPDATE' THEN
            %1$s := CASE WHEN (%3$s AND NOT %4$s) OR " context" = 'renumbered' THEN %2$s ELSE cenotaph.stamp() END;
            IF %1$s <> %2$s AND %3$s THEN
              IF %5$s OR NOT cenotaph.sees_all() THEN
                %1$s := %2$s;
              END IF;
            END IF;
            " context" := set_config(%6$s, %7$s, true);
          ELSIF current_setting(%6$s, true) IS DISTINCT FROM %7$s THEN
            " observed" := cenotaph.stamp();
            IF (%1$s < " observed") IS NOT TRUE THEN
              %1$s := " observed";
            ELSIF NOT (%8$s) THEN
              %1$s := " observed";
            ELSE
              %9$s
            END IF;
          END IF;
        """
        .formatted(
            STAMP,
            Rule.STAMP.in("OLD"),
            Quote.any(table.viaLinks(), StampJudge::stays),
            Quote.any(table.viaLinks(), link -> link.listed() ? joinsAnew(link) : "false"),
            Quote.any(table.viaLinks(), this::staysErased),
            NOTE,
            moving,
            RESTORING,
            Quote.join(Shares.links(table), "", this::judgeRestored));
  }

  private static String stays(Link.Via link) {
    return "(%s AND %s)".formatted(link.present("NEW"), WriteJudge.same(link.columns()));
  }

  private static String joinsAnew(Link.Via link) {
    return "(%s AND NOT %s)".formatted(link.present("NEW"), WriteJudge.same(link.columns()));
  }

  /** That a new date would end an erased subject's claim by a link which the row keeps. */
  private String staysErased(Link.Via link) {
    return "(%s AND EXISTS (SELECT FROM ((%s)%s) c WHERE NOT (c.standing AND %s)))"
        .formatted(
            stays(link),
            claims.of(link, "OLD"),
            Shares.anonymizes(link) ? " UNION ALL " + Shares.of(claims, link, "OLD") : "",
            claims.isLive("c"));
  }

  /** A row from before an erasure comes back only if it is kept, or is as the sweep left it. */
  private String judgeRestored(Link.Via link) {
    return """
        FOR " claim" IN SELECT to_jsonb(c) FROM (%s) c WHERE NOT %s LOOP
          IF num_nonnulls(%s) > 0 THEN
            PERFORM cenotaph_private.admit_claim(" claim");
          END IF;
          %s
        END LOOP;
        """
        .formatted(
            Shares.of(claims, link, "NEW"),
            retention.kept(table, "NEW"),
            Quote.list(table.anonymized(), column -> column.in("NEW")),
            anonymize);
  }
}
