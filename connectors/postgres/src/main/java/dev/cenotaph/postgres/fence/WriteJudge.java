package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Anonymized;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Reuse;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Fills in table/judge.sql, and the steps that it has for each link. */
final class WriteJudge {
  private final Schema schema;
  private final PersonalTable table;

  WriteJudge(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
  }

  String functions() {
    return Quote.join(caseBlindLinks(table), "", WriteJudge::askSpelling)
        + Scripts.template("judge", table)
            .with("judge", table.object("judge"))
            .with("may_be_plain", mayBePlain())
            .with("stamp_plainly", Quote.join(table.links, "\n      ", WriteJudge::stampPlainly))
            .with("stamped_plainly", Quote.join(table.links, " || ", WriteJudge::stampedPlainly))
            .with("unstamp", Quote.join(table.links, " ", link -> filledIn(link) + " := NULL;"))
            .with("stamp_unjudged", Quote.join(table.links, "\n", UnjudgedRows::stamp))
            .with("unchanged", Scripts.same(table.judgedColumns()))
            .with("unmarked", "NOT " + Scripts.marked(table, "OLD"))
            .with("old_owners", Owners.of(table, "OLD"))
            .with("new_owners", Owners.of(table, "NEW"))
            .with("offered", offered())
            .with(
                "is_linked",
                table.links.stream().allMatch(Link::owns) || table.owningLinks().isEmpty()
                    ? "true"
                    : Quote.any(table.owningLinks(), link -> link.present("NEW")))
            .with(
                "states_something", Quote.any(table.links, link -> filledIn(link) + " IS NOT NULL"))
            .with(
                "is_unlinked",
                table.changesHands() ? UnlinkedRows.isUnlinked(table.owningLinks()) : "false")
            .with("owners_of_t", Quote.text(Owners.of(table, "t")))
            .with("adopt", UnlinkedRows.adopt(table))
            .with("insert_steps", Quote.join(table.links, "    ", this::insertStep))
            .with("update_steps", Quote.join(table.links, "  ", this::updateStep))
            .with("may_be_a_copy", mayBeACopy())
            .with("mark_new_row", markNewRow())
            .with("leave_nothing_behind", Quote.join(table.links, "", this::leaveNothingBehind))
            .with("keep_mark", keepMark())
            .with("drop_spent_mark", dropSpentMark())
            .with("flag_move", flagMove())
            .with(
                "keep_cleared", keepCleared() + Quote.join(table.links, "", CopyGuard::undoRefill))
            .with("insert_copies_nothing", CopyGuard.ofInsert(table))
            .with("update_copies_nothing", CopyGuard.ofUpdate(table))
            .with("pin_no_hidden_row", HiddenParents.checks(schema, table))
            .with("links", Scripts.links(table))
            .with(
                "is_a_parent",
                schema.linksTo(table).stream().anyMatch(Link.Parent.class::isInstance))
            .sql();
  }

  /** By name. Triggers fire in the order of their names, and the judge must see the final row. */
  Map<String, String> triggers() {
    Map<String, String> triggers = new LinkedHashMap<>();
    for (Link.Subject link : table.subjectLinks()) {
      if (link.owns()) {
        triggers.put(
            "aaa_cenotaph_" + link.number(),
            step(
                    Template.of(
                        """
                        BEFORE UPDATE OF ${generation} ON ${member} FOR EACH ROW WHEN (NEW.${generation} <> 1)
                        EXECUTE FUNCTION cenotaph_private.note_stated('${link}', ${names})"""),
                    link)
                .with(
                    "names",
                    Quote.list(
                        List.of(link.column(), link.generation()), c -> Quote.text(c.name())))
                .sql());
      }
    }
    triggers.put(
        "zzz_cenotaph",
        "BEFORE INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION %s()"
            .formatted(Scripts.MEMBER, table.object("judge")));
    // It never runs. The server works out its condition as soon as each row is stored.
    triggers.put(
        "zzz_cen_moved",
        Scripts.withTable(
                Template.of(
                    """
        AFTER INSERT OR UPDATE ON ${member} FOR EACH ROW
        WHEN (current_setting('cenotaph.moving_${id}', true) <> '' AND set_config('cenotaph.moving_${id}', '', true) <> '')
        EXECUTE FUNCTION cenotaph_private.nothing()"""),
                table)
            .sql());
    return triggers;
  }

  /** That an insert states nothing, and that no link of the table needs more than a look-up. */
  private String mayBePlain() {
    return Quote.all(table.links, WriteJudge::statesNothing)
        + " AND NOT "
        + Scripts.marked(table, "NEW")
        + " AND NOT cenotaph.sweeping()";
  }

  private static String statesNothing(Link link) {
    if (link instanceof Link.Subject subject && !subject.type().caseBlind()) {
      return "%s IS NULL AND %s IS NULL".formatted(filledIn(link), link.stamp().in("NEW"));
    }
    return link instanceof Link.Parent parent && parent.reuse() != Reuse.CARRY
        ? filledIn(link) + " IS NULL"
        : "false";
  }

  /** The column that an insert usually leaves to the judge. */
  private static String filledIn(Link link) {
    return (link instanceof Link.Subject subject ? subject.generation() : link.stamp()).in("NEW");
  }

  private static String stampPlainly(Link link) {
    if (!(link instanceof Link.Join join)) {
      return filledIn(link) + " := 1;";
    }
    return Template.of("IF ${has_key} THEN ${stamp} := ${owners}; ELSE ${stamp} := '{}'; END IF;")
        .with("has_key", link.present("NEW"))
        .with("stamp", filledIn(link))
        .with(
            "owners",
            (link.many() ? "cenotaph_private.tidy(%s)" : "%s")
                .formatted(Owners.lookUp(join, "NEW")))
        .sql();
  }

  /** A key that leads nowhere is not plain. */
  private static String stampedPlainly(Link link) {
    return link instanceof Link.Join
        ? "coalesce(%s, %s)".formatted(filledIn(link), Owners.PENDING)
        : Owners.of(link, "NEW");
  }

  /** Whose row an insert seems to be, for the event of one that cannot be judged. */
  private String offered() {
    return Owners.NOBODY
        + Quote.join(
            table.owningLinks(),
            "",
            link ->
                link instanceof Link.Subject subject
                    ? " || array_remove(ARRAY[coalesce(%s, 1) || ':' || %s], NULL)"
                        .formatted(filledIn(link), subject.subject("NEW"))
                    : " || " + Owners.peek((Link.Join) link, "NEW"));
  }

  private String insertStep(Link link) {
    return step(
            Scripts.template(link instanceof Link.Join ? "join-insert" : "subject-insert", table),
            link)
        .sql();
  }

  private String updateStep(Link link) {
    return step(
            switch (link.choice().kind()) {
              case SUBJECT ->
                  Scripts.template(link.owns() ? "subject-update" : "reference-update", table);
              case PARENT -> Scripts.template("parent-update", table);
              case REFERRER ->
                  Template.of("NEW.${stamp} := coalesce(OLD.${stamp}, ${back_fill});\n");
            },
            link)
        .sql();
  }

  private Template step(Template template, Link link) {
    Scripts.withTable(template, table)
        .with("link", link.id())
        .with("stamp", link.stamp().sql())
        .with("old_owners", Owners.of(link, "OLD"))
        .with("new_owners", Owners.of(link, "NEW"))
        .with("moves", table.moves());
    if (link instanceof Link.Subject subject) {
      return template
          .with("column", subject.column().sql())
          .with("generation", subject.generation().sql())
          .with("admit", link.owns() ? "admit" : "admit_mention")
          .with("unstated", unstated(link))
          .with("admit_spelling", admitSpelling(subject));
    }
    Link.Join join = (Link.Join) link;
    String reuse = link.owns() ? join.choice().reuse().name().toLowerCase(Locale.ROOT) : "never";
    List<Column> key =
        Stream.concat(join.columns().stream(), join.conditionColumns().stream()).toList();
    return template
        .with("has_key", link instanceof Link.Referrer ? "true" : link.present("NEW"))
        .with("same_key", Scripts.same(key))
        .with(
            "leads_elsewhere",
            "(%s AND NOT %s)"
                .formatted(Quote.all(key, c -> c.in("NEW") + " IS NOT NULL"), join.applies("NEW")))
        .with("look_up", Owners.lookUp(join, "NEW"))
        .with("deleted_parent", Followers.deletedParent(join))
        .with("back_fill", Owners.backFill(join, "OLD"))
        .with("stated", link.owns() ? link.stamp().in("NEW") : "NULL")
        .with("held", link.owns() ? "coalesce(was, '{}')" : "'{}'")
        .with("reuse", reuse)
        .with("reuse_in_updates", reuse.equals("never") ? reuse : "trust");
  }

  /** The generation of a write that states none. A bare mention has nothing that could be stale. */
  private static String unstated(Link link) {
    return link.owns()
        ? "1"
        : "CASE WHEN %s THEN (cenotaph.generation(subject) - 1) / 2 * 2 + 1 ELSE 1 END"
            .formatted(
                Quote.all(link.owned(), column -> "num_nulls(" + column.in("NEW") + ") = 1"));
  }

  private String mayBeACopy() {
    return table.owningLinks().isEmpty()
        ? "false"
        : "(%s <@ %s OR %s)"
            .formatted(
                Owners.of(table, "NEW"),
                Owners.PENDING,
                Quote.any(
                    table.parentLinks().stream()
                        .filter(
                            link ->
                                link.reuse() != Reuse.NEVER
                                    || (link.many() && !link.cleared().isEmpty()))
                        .toList(),
                    link -> link.present("NEW")));
  }

  /** A copy of an anonymized row that has been filled in is a new row. */
  private String markNewRow() {
    return !table.marksRows()
        ? ""
        : "IF %1$s THEN %1$s := %2$s; ELSE %1$s := false; END IF;"
            .formatted(
                Rule.ANONYMIZED.in("NEW"),
                Quote.all(table.anonymized(), column -> "num_nulls(" + column.in("NEW") + ") = 1"));
  }

  /** What a sweep has cleared stays empty, and a row that it has left to nobody gains no owner. */
  private String keepMark() {
    if (!table.marksRows()) {
      return "";
    }
    List<String> refills = new ArrayList<>();
    refills.add(
        "(%s AND %s)"
            .formatted(Anonymized.mayHaveLostAnOwner(table, "OLD"), refilled(table.anonymized())));
    for (Link link : table.links) {
      refills.add("(%s = '{}' AND %s)".formatted(Owners.of(link, "NEW"), refilled(link.cleared())));
    }
    if (table.anonymizes()) {
      refills.add(
          "(%s = '{}' AND %s <> '{}')".formatted(Owners.of(table, "OLD"), Owners.of(table, "NEW")));
    }
    return Scripts.withTable(
            Template.of(
                """
                NEW.cenotaph_anonymized := OLD.cenotaph_anonymized;
                  IF OLD.cenotaph_anonymized THEN
                    digest := cenotaph_private.row_digest(${id}, 'cleared', TG_RELID, OLD);
                    IF ${refills} THEN
                      PERFORM cenotaph_private.refuse_anonymized(${id}, cenotaph_private.swept_owner(${id}, 'cleared', digest));
                      RETURN NULL;
                    END IF;
                    PERFORM cenotaph_private.follow_cleared(${id}, digest, cenotaph_private.row_digest(${id}, 'cleared', TG_RELID, NEW));
                  END IF;"""),
            table)
        .with("refills", String.join(" OR ", refills))
        .sql();
  }

  /** The same for a sweep's triggers, whose other changes stand, as a running total's must. */
  private String keepCleared() {
    return Quote.join(
        table.nulled(),
        "\n    ",
        column ->
            "IF %s AND num_nulls(%s) = 1 THEN %s := NULL; END IF;"
                .formatted(Scripts.marked(table, "OLD"), column.in("OLD"), column.in("NEW")));
  }

  /** Once a row has all its owners again, its values are theirs, even after one of them leaves. */
  private String dropSpentMark() {
    return !Anonymized.isMarked(table.rule)
        ? ""
        : "IF %s AND NOT (%s OR cenotaph.sweeping()) THEN %s := false; END IF;"
            .formatted(
                Rule.ANONYMIZED.in("OLD"),
                Anonymized.mayHaveLostAnOwner(table, "OLD"),
                Rule.ANONYMIZED.in("NEW"));
  }

  private String flagMove() {
    return !table.flagsMoves()
        ? ""
        : "%s := %s = %s;"
            .formatted(
                Rule.MOVED.in("NEW"),
                Rule.MOVED.in("OLD"),
                Scripts.same(
                    table.owningLinks().stream().filter(Link::many).map(Link::stamp).toList()));
  }

  /** A subject may leave a link only if the columns that are theirs go, or change, as well. */
  private String leaveNothingBehind(Link link) {
    if (link.owned().isEmpty()) {
      return "";
    }
    return step(
            Template.of(
                """
                IF NOT ${old_owners} <@ ${new_owners} THEN
                    PERFORM cenotaph_private.require_owners_stay(${old_owners}, ${new_owners}, ${id}, ${columns}) WHERE ${left};
                  END IF;
                """),
            link)
        .with(
            "left",
            Quote.any(
                link.owned(),
                c -> "(num_nulls(%s) = 0 AND %s)".formatted(c.in("NEW"), Scripts.same(List.of(c)))))
        .with("columns", Quote.text(Quote.list(link.owned(), Column::name) + " of " + table.name))
        .sql();
  }

  private static String refilled(List<Column> columns) {
    return Quote.any(
        columns, column -> "num_nulls(OLD.%1$s) > num_nulls(NEW.%1$s)".formatted(column.sql()));
  }

  /**
   * A query for an erased id would find a row with another spelling of it. So a new spelling is
   * that subject's, while one that already has rows is a subject of its own.
   */
  private String admitSpelling(Link.Subject link) {
    if (!caseBlindLinks(table).contains(link)) {
      return "true";
    }
    String known =
        Quote.any(
            schema.tables.stream().flatMap(each -> caseBlindLinks(each).stream()).toList(),
            each ->
                "EXISTS (SELECT FROM %s t WHERE %s AND %s = subject)"
                    .formatted(
                        each.table().tracked(),
                        each.type().equal(each.column(), "t", "subject"),
                        each.subject("t")));
    return "(%s OR cenotaph_private.admit(cenotaph_private.newest('spelling_%s', jsonb_build_array(subject)), 1))"
        .formatted(known, link.id());
  }

  private static List<Link.Subject> caseBlindLinks(PersonalTable table) {
    return table.subjectLinks().stream()
        .filter(link -> link.owns() && link.type().caseBlind())
        .toList();
  }

  /** A fenced subject whose id the column takes for the given one, unless that has a fence too. */
  private static String askSpelling(Link.Subject link) {
    return Scripts.withTable(
            Template.of(
                """
                CREATE INDEX IF NOT EXISTS spelling_${link} ON cenotaph_private.fence ((${folded}));
                CREATE OR REPLACE FUNCTION cenotaph_rules.ask_spelling_${link}(jsonb) RETURNS text LANGUAGE plpgsql AS ${quote}
                BEGIN
                  RETURN (SELECT CASE WHEN NOT bool_or(subject = $1 ->> 0) THEN min(subject) END
                    FROM cenotaph.fence WHERE ${folded} = ${given});
                END ${quote};
                """),
            link.table())
        .with("link", link.id())
        .with("folded", folded(link, "subject"))
        .with("given", folded(link, "($1 ->> 0)"))
        .sql();
  }

  /** An id in a form that a plain index can compare as the column does. */
  private static String folded(Link.Subject link, String id) {
    return link.type().isCitext()
        ? "lower(" + id + " COLLATE \"C\")"
        : id + " COLLATE " + link.type().blindCollation();
  }
}
