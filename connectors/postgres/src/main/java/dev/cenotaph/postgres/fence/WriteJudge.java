package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.ReservedIds;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The body of the trigger that judges a table's inserts and updates. For a simple table it runs
 * with the caller's search path, so that code names the schema of every operator and function.
 */
final class WriteJudge {
  private static final String IS = " OPERATOR(pg_catalog.=) ";
  private static final String UPDATE = "TG_OP" + IS + "'UPDATE'";

  private static final String INSERT = "TG_OP" + IS + "'INSERT'";

  private final Schema schema;
  private final PersonalTable table;
  private final Claims claims = new Claims();

  WriteJudge(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
  }

  String body() {
    // A sweep changes rows that are about to go, and so may the triggers that it sets off.
    return """
        DECLARE
          " observed" pg_catalog.int8;
          " shared" boolean := false;
          " waited" boolean := false;
          " handed" boolean := false;
          " context" pg_catalog.text;
          " claim" pg_catalog.jsonb;
        BEGIN
        """
        + ReservedIds.refuse(table)
        + announce()
        + """
        %s%s%s%s  IF cenotaph.leased() AND cenotaph.sees_all() THEN
            IF %s THEN
              RETURN NEW;
            END IF;
          END IF;
          IF %s AND cenotaph.sweeping() AND (pg_catalog.pg_trigger_depth()%s1 OR %s) THEN
            RETURN NEW;
          END IF;
        %s%s%s%s  RETURN NEW;
        END"""
            .formatted(
                passMoved(),
                LooseRows.rejoin(table)
                    + Subscriptions.waitingUpdate(schema, table, anonymize())
                    + Quote.join(table.links, "", this::keepDeadClaim),
                new StampJudge(schema, table, anonymize()).steps(),
                dropOwnerlessCopy(),
                Quote.all(table.links, this::plainlyLive),
                UPDATE,
                IS,
                Quote.all(table.links, WriteJudge::unchanged),
                keyAction(),
                shared(),
                Quote.join(table.links, "", this::judge),
                noteMove());
  }

  /** A simple table's rows are announced by the trigger's condition, since most get no further. */
  private String announce() {
    return table.simple()
        ? ""
        : "  PERFORM " + Announcements.call(schema, table, "OLD", "NEW") + ";\n";
  }

  private String passMoved() {
    return table.links.size() == 1
        ? ""
        : """
          IF TG_OP = 'INSERT' AND cenotaph_private.moved(to_jsonb(NEW)) THEN
            RETURN NEW;
          END IF;
        """;
  }

  private String noteMove() {
    return table.links.size() == 1
        ? ""
        : """
          IF TG_OP = 'UPDATE' AND " shared" THEN
            PERFORM cenotaph_private.note_move(to_jsonb(NEW));
          END IF;
        """;
  }

  /**
   * What a sweep's triggers insert for nobody is about the erased row, and no sweep would find it.
   */
  private String dropOwnerlessCopy() {
    return """
          IF %s AND cenotaph.sweeping() THEN
            IF %s IS NULL AND NOT cenotaph_private.moved(pg_catalog.to_jsonb(NEW)) THEN
              RETURN NULL;
            END IF;
          END IF;
        """
        .formatted(INSERT, TableFunctions.bestClaim(table, "NEW"));
  }

  /**
   * Only a sweep ends a dead claim. A live owner who changes that link does the sweep's work in the
   * same update, and any other such update is refused, unless a subscriber hands the row on.
   */
  private String keepDeadClaim(Link link) {
    String steps = "IF NOT cenotaph_private.admit_claim(\" claim\") THEN RETURN NULL; END IF;";
    if (table.links.size() > 1) {
      String refuse = steps;
      steps =
          "IF cenotaph_private.dead(%s) THEN %s\n"
              .formatted(TableFunctions.bestClaim(table, "OLD"), refuse);
      if (link instanceof Link.Direct direct && direct.generation() != null) {
        // The row is from before its owner's reopening, whatever generation the update states.
        steps +=
            "ELSIF %s THEN %s := %s;\n"
                .formatted(
                    same(link.columns()),
                    direct.generation().in("NEW"),
                    direct.generation().in("OLD"));
      }
      if (!table.nulledWith(link).isEmpty()) {
        steps +=
            "ELSIF %s OR %s THEN %s\nELSE %s"
                .formatted(
                    new Retention(schema, claims, false).kept(table, "OLD"),
                    refills(link),
                    refuse,
                    anonymize() + CoOwners.creditClaim("\" claim\""));
      }
      steps += "END IF;";
    }
    return """
          IF %s AND %s AND NOT %s AND NOT " handed"
              AND NOT (cenotaph.sweeping() AND pg_catalog.pg_trigger_depth()%s1) THEN
            " claim" := %s;
            IF cenotaph_private.dead(" claim") THEN
              %s
            %sEND IF;
          END IF;
        """
        .formatted(
            UPDATE,
            link.present("OLD"),
            unchanged(link),
            IS,
            TableFunctions.bestClaim(link, "OLD"),
            steps,
            LooseRows.cut(link));
  }

  /** That the update writes a value which would be refused once the row has been anonymized. */
  private String refills(Link link) {
    return !table.anonymizes()
        ? "false"
        : Quote.any(
            table.nulledWith(link),
            column ->
                "(num_nulls(%s) = 0 AND NOT %s)"
                    .formatted(column.in("NEW"), same(List.of(column))));
  }

  /** Statements that anonymize the new row on account of the claim, if the table has that rule. */
  private String anonymize() {
    if (!table.anonymizes()) {
      return "";
    }
    return Quote.join(table.anonymized(), "", column -> column.in("NEW") + " := NULL;\n")
        + (table.identity().contains(Rule.ROW_ID)
            ? "%1$s := coalesce(%1$s, gen_random_uuid());\n".formatted(Rule.ROW_ID.in("NEW"))
            : "")
        + """
        INSERT INTO cenotaph.key VALUES (%s, " claim" ->> 'subject', (" claim" -> 'generation')::bigint, %s, 0)
        ON CONFLICT DO NOTHING;
        """
            .formatted(
                KeyedHash.of(table.anonymizedKey("NEW")), Quote.text(table.anonymizedKind()));
  }

  /**
   * For a stale row that a sweep's trigger inserts or a subscriber applies. A subscriber is left
   * with what the sweep would have left, had the row come in time.
   */
  private String drop(Link link) {
    String drop =
        "IF cenotaph_private.replicating() THEN %s END IF; RETURN NULL;"
            .formatted(new KeyHolders(schema, table).noteDropped());
    if (table.links.size() == 1 || link.cutBy().isEmpty()) {
      return drop;
    }
    return """
        IF " shared" AND cenotaph_private.replicating() THEN
          " claim" := %s;
          %s%s
        ELSE
          %s
        END IF;"""
        .formatted(
            TableFunctions.bestClaim(link, "NEW"),
            Quote.join(link.cutBy(), "", column -> column.in("NEW") + " := NULL;\n"),
            "IF \" claim\" IS NOT NULL THEN " + anonymize() + " END IF;",
            drop);
  }

  /** That the link needs no closer look, which is so for nearly every write. */
  private String plainlyLive(Link link) {
    if (link instanceof Link.Direct direct) {
      String fenced =
          direct.type().caseBlind()
              ? TableFunctions.folded(direct, "f.subject")
                  + IS
                  + TableFunctions.folded(direct, direct.column().in("NEW") + "::text")
              : "f.subject" + IS + direct.subject("NEW");
      Column generation = direct.generation();
      return (generation == null ? "" : generation.in("NEW") + IS + "1 AND ")
          + "NOT EXISTS (SELECT FROM cenotaph_private.fence f WHERE %s)".formatted(fenced);
    }
    Link.Via via = (Link.Via) link;
    String joinsPlainly =
        via.isById() ? claims.joinsNeverErased(via, "NEW") : claims.joinsLiveRow(via, "NEW");
    return "(NOT %s OR (%s AND NOT EXISTS (SELECT FROM cenotaph.key k WHERE %s)))"
        .formatted(link.present("NEW"), joinsPlainly, via.files("k", "NEW"));
  }

  /**
   * A foreign key's action is part of someone else's write, and brings no data of its own. So it
   * may change a hidden row, unless that changes who owns any row. The second line of the context
   * is the statement that fired this trigger.
   */
  private String keyAction() {
    Set<Column> deciding = schema.joinedColumns(table);
    deciding.addAll(table.judgedColumns());
    return """
          IF %s AND pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.>) 1 AND cenotaph.leased() THEN
            GET DIAGNOSTICS " context" = PG_CONTEXT;
            IF pg_catalog.split_part(" context", pg_catalog.chr(10), 2)
                OPERATOR(pg_catalog.~~) '%%UPDATE %% WHERE $_%%OPERATOR(%%' AND %s THEN
              RETURN NEW;
            END IF;
          END IF;
        """
        .formatted(UPDATE, same(deciding));
  }

  /** A live owner may go on changing a row that still names an erased one, and may leave it. */
  private String shared() {
    if (table.links.size() == 1) {
      return "";
    }
    return """
          IF cenotaph.leased() THEN
            %s
            " shared" := coalesce(%s -> 'live' = 'true', false);
            IF NOT " shared" AND TG_OP = 'UPDATE' AND %b THEN
              " shared" := coalesce(%s -> 'live' = 'true', false);
            END IF;
          END IF;
        """
        .formatted(
            FirstCopies.awaitOwners(table, "NEW"),
            TableFunctions.bestClaim(table, "NEW"),
            // Otherwise an erasure may have been completed that would have to take the row now.
            table.links.stream().noneMatch(link -> link.cutBy().isEmpty()),
            TableFunctions.bestClaim(table, "OLD"));
  }

  private String judge(Link link) {
    List<String> when = new ArrayList<>();
    String steps;
    if (link instanceof Link.Direct direct) {
      steps = judge(direct);
      if (table.links.size() > 1) {
        when.add(
            "NOT (\" shared\" AND NOT \" waited\" AND %s AND %s AND NOT cenotaph_private.current(%s, %s))"
                .formatted(
                    UPDATE,
                    unchanged(link),
                    direct.subject("OLD"),
                    claims.generation(direct, "OLD")));
      }
    } else {
      steps = VacantKeys.beforeWrite(schema, (Link.Via) link) + judge((Link.Via) link);
    }
    when.add(0, link.present("NEW"));
    return "  IF " + String.join(" AND ", when) + " THEN\n" + steps + "  END IF;\n";
  }

  private String judge(Link.Direct link) {
    Column generation = link.generation();
    String subject = link.column().in("NEW") + "::pg_catalog.text";
    String observed =
        generation == null
            ? "%s, NULL, NULL".formatted(claims.generation(link, "OLD"))
            : "%s, '%d_%d', pg_catalog.textcat(TG_RELID::pg_catalog.text, %s)"
                .formatted(
                    generation.in("NEW"),
                    table.id,
                    link.number(),
                    "CASE WHEN " + UPDATE + " THEN OLD.ctid::pg_catalog.text END");
    return """
            " observed" := cenotaph_private.observed(%1$s, %2$s, %6$s);
            IF NOT cenotaph_private.admit(%1$s, " observed")%3$s THEN
              %5$s
            ELSE
              %4$s;
            END IF;
        """
        .formatted(
            subject,
            observed,
            link.type().caseBlind() ? " OR NOT " + admitSpelling(link, subject) : "",
            generation == null
                ? Subscriptions.unlessUndated(schema, link, fileGeneration(link))
                : generation.in("NEW") + " := \" observed\"",
            drop(link),
            UPDATE + " AND " + same(link.columns()));
  }

  /**
   * A query for an erased id would find a row with another spelling of it. So a new spelling is
   * that subject's, while one that already has rows is a subject of its own.
   */
  private String admitSpelling(Link.Direct link, String subject) {
    List<Link.Direct> blind =
        schema.tables.stream()
            .flatMap(each -> each.directLinks().stream())
            .filter(each -> each.type().caseBlind())
            .toList();
    String known =
        Quote.any(
            blind,
            each ->
                "EXISTS (SELECT FROM %s t WHERE %s AND %s = %s)"
                    .formatted(
                        each.table().name,
                        each.type().equal(each.column(), "t", subject),
                        each.subject("t"),
                        subject));
    return "(%s OR cenotaph_private.admit(cenotaph_private.newest('%s', jsonb_build_array(%s)), 1))"
        .formatted(known, TableFunctions.questionName("spelling", link), subject);
  }

  /**
   * A kept row with the same key must not become a live one, though the insert will fail. The lock
   * waits for anyone who is deleting that row, and sees to it that the insert does fail.
   */
  private String fileGeneration(Link.Direct link) {
    // With no identity, one entry dates all of the subject's rows, and a restore may have left
    // some.
    String inUse =
        !table.identity().isEmpty()
            ? ""
            : """
            IF " observed" > 1 AND (%s) < " observed" AND EXISTS (SELECT FROM %s t WHERE %s AND %s = %s) THEN
                  %s
                  PERFORM cenotaph_private.key_in_use(TG_RELID,
                    pg_catalog.jsonb_build_object('subject', %5$s, 'generation', " observed"), %s);
                END IF;
            """
                .formatted(
                    claims.generation(link, "NEW"),
                    table.name,
                    link.type().equal(link.column(), "t", link.column().in("NEW")),
                    link.subject("t"),
                    link.subject("NEW"),
                    Subscriptions.stall("SELECT " + link.subject("NEW")),
                    Quote.text(table.name));
    String taken =
        table.identity().isEmpty()
            ? "false"
            : "TG_OP = 'INSERT' AND EXISTS (SELECT FROM %s t WHERE %s = %s AND %s FOR KEY SHARE)"
                .formatted(
                    table.name,
                    link.subject("t"),
                    link.subject("NEW"),
                    Quote.all(table.identity(), c -> ValueType.of(c).equal(c, "t", c.in("NEW"))));
    return inUse
        + """
        INSERT INTO cenotaph.key SELECT %s, %s, " observed", %s, 0
            WHERE " observed" > 1 AND NOT (%s) ON CONFLICT DO NOTHING"""
            .formatted(
                KeyedHash.of(link.generationKey("NEW")),
                link.subject("NEW"),
                Quote.text(link.generationKind()),
                taken);
  }

  private String judge(Link.Via link) {
    String excused =
        link.cutBy().isEmpty()
            ? "\" shared\""
            : "\" shared\" AND NOT \" waited\" AND %s AND %s".formatted(UPDATE, unchanged(link));
    // A subscriber may have yet to get the row's live owner, or the owner to record its keys for.
    String newlyKeyed =
        "NOT (%s AND %s)".formatted(UPDATE, unchanged(link))
            + (table.links.size() > 1 || !schema.linksTo(table).isEmpty()
                ? " AND NOT cenotaph_private.replicating()"
                : "");
    return """
            IF NOT cenotaph_private.admit_joined('%s', jsonb_build_array(%s), ARRAY[%s], %s, %s, %s) THEN
              %s
            END IF;
        """
        .formatted(
            TableFunctions.questionName("owner", link),
            Quote.list(table.judgedColumns(), column -> column.in("NEW")),
            Quote.list(link.forms(), form -> form.hash("NEW")),
            excused,
            link.id().map(id -> id.type().text(id.own().in("NEW"))).orElse("NULL"),
            newlyKeyed,
            drop(link));
  }

  private static String unchanged(Link link) {
    List<Column> columns = new ArrayList<>(link.columns());
    if (link instanceof Link.Direct direct && direct.generation() != null) {
      columns.add(direct.generation());
    }
    return same(columns);
  }

  /** This compares the stored bytes, and takes two nulls for the same. */
  static String same(Collection<Column> columns) {
    return "pg_catalog.record_image_eq(ROW(%s), ROW(%s))"
        .formatted(Quote.list(columns, c -> c.in("OLD")), Quote.list(columns, c -> c.in("NEW")));
  }
}
