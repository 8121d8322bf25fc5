package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Subscriptions;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Rows whose stamps lack a subject whom the data itself still names, as release 0.4.0 could leave
 * them. Each gets that subject back, so that counts find it and a sweep deals with it by its rule.
 */
public final class LostOwners {
  /** The cheap test comes first, since the evidence takes a look-up. */
  private static final String LOCK =
      """
      SELECT t.ctid::text FROM ${part} t WHERE ${pages} AND CASE WHEN ${suspect} THEN ${owners} <> '{}' END
      FOR NO KEY UPDATE OF t SKIP LOCKED""";

  private static final String RESTORE =
      "UPDATE ${part} t SET ${stamp} = cenotaph_private.tidy(t.${stamp} || ${owners}) WHERE ${at_places}";

  /** One of the owners that a query gives, if its fence passes a test. */
  private static final String ONE_OWNER =
      """
      ARRAY(SELECT owner FROM (%s) named (owner) WHERE CASE WHEN owner COLLATE "C" ~ '^[0-9]{0,17}[13579]:'
        THEN (SELECT %s FROM cenotaph.fence f WHERE f.subject = cenotaph_private.subject_of(owner) COLLATE "C") END LIMIT 1)""";

  /** If the row {@code t} is suspect, its link lacks these owners. */
  private record Evidence(Link link, String suspect, String owners) {}

  private final Set<Evidence> evidence = new LinkedHashSet<>();

  public LostOwners(Sql sql, Schema schema, PersonalTable table) throws SQLException {
    table.referrerLinks().forEach(this::fromReferrers);
    table.parentLinks().forEach(link -> fromKeptRows(schema, link));
    table.links.forEach(link -> fromCopies(schema, link));
    if (!evidence.isEmpty() && !Subscriptions.ownTables(sql, schema).contains(table)) {
      evidence.clear();
    }
  }

  public boolean canExist() {
    return !evidence.isEmpty();
  }

  /** The condition selects some rows {@code t} of the part, which is a FROM item. */
  public void restore(Sql sql, String part, String pages) throws SQLException {
    for (Evidence each : evidence) {
      sql.followIndexes();
      String[] places = sql.texts(fill(LOCK, each, part, pages)).toArray(String[]::new);
      if (places.length > 0) {
        Clearing.quietly(sql, () -> sql.run(fill(RESTORE, each, part, pages), (Object) places));
      }
    }
  }

  private static String fill(String statement, Evidence evidence, String part, String pages) {
    return Template.of(statement)
        .with("part", part)
        .with("pages", pages)
        .with("suspect", evidence.suspect)
        .with("owners", evidence.owners)
        .with("stamp", evidence.link.stamp().sql())
        .with("at_places", LockedRow.AT_PLACES)
        .sql();
  }

  /** A row of nobody's that someone points at was committed while that one was being written. */
  private void fromReferrers(Link.Referrer link) {
    PersonalTable table = link.table();
    String unmarked = table.marksRows() ? " AND NOT " + Rule.ANONYMIZED.in("t") : "";
    evidence.add(
        new Evidence(link, Owners.of(table, "t") + " = '{}'" + unmarked, Owners.peek(link, "t")));
  }

  /**
   * A mention that leads nowhere is no stranger's if an erased subject's kept row has its key. One
   * of a reopened subject's may be new.
   */
  private void fromKeptRows(Schema schema, Link.Parent mention) {
    if (mention.owns() || schema.enforced(mention)) {
      return;
    }
    String suspect =
        "%s AND %s = '{}' AND %s IS NULL"
            .formatted(mention.present("t"), Owners.of(mention, "t"), Owners.peek(mention, "t"));
    for (Link.Join kept : schema.linksTo(mention.target())) {
      if (kept instanceof Link.Parent
          && kept.table().keep() != null
          && Set.copyOf(kept.targetColumns()).equals(Set.copyOf(mention.targetColumns()))) {
        String stamps =
            "SELECT unnest(%s) FROM %s k WHERE %s AND %s"
                .formatted(
                    kept.stamp().in("k"),
                    kept.table().name,
                    kept.applies("k"),
                    sameKey(kept, mention));
        evidence.add(
            new Evidence(mention, suspect, ONE_OWNER.formatted(stamps, "f.generation % 2 = 0")));
      }
    }
  }

  private static String sameKey(Link.Join kept, Link.Join mention) {
    return Quote.all(
        kept.pairs(),
        pair -> {
          Column own = mention.columns().get(mention.targetColumns().indexOf(pair.other()));
          return pair.type().equal(pair.own(), "k", own.in("t"));
        });
  }

  /**
   * A trigger's copy of a whole shared row, as JSON, has that row's stamps. It counts only in a
   * column that the file gives to a link which may have lost an owner.
   */
  private void fromCopies(Schema schema, Link link) {
    String suspect =
        (link.many()
                ? "true"
                : "NOT %s AND %s = '{}'".formatted(link.present("t"), Owners.of(link, "t")))
            + " AND cenotaph_private.erased(%s) = '{}'"
                .formatted(Owners.of(link.table().links, "t"));
    for (Column column : link.cleared()) {
      for (PersonalTable source : schema.tables) {
        if (column.type().matches("jsonb?") && source.mayShare() && isUnlike(schema, source)) {
          String copy = column.in("t");
          // The type json stores escapes that it cannot read.
          String isCopy =
              "CASE WHEN %s::text !~* (repeat(chr(92), 2) || 'u') THEN %s END"
                  .formatted(
                      column.type().equals("json") ? copy : "''",
                      Quote.all(
                          source.judgedColumns(),
                          each -> field(copy, "->", each) + " IS NOT NULL"));
          String owners =
              ONE_OWNER.formatted(
                  String.join(" UNION ALL ", copiedOwners(copy, source)),
                  "f.generation > cenotaph_private.generation_of(owner)");
          evidence.add(new Evidence(link, suspect + " AND " + isCopy, owners));
        }
      }
    }
  }

  /** Whether no other table's row could pass for one of this table's, and give wrong owners. */
  private static boolean isUnlike(Schema schema, PersonalTable source) {
    return schema.tables.stream()
        .filter(other -> !copiedOwners("", other).containsAll(copiedOwners("", source)))
        .noneMatch(other -> source.judgedColumns().stream().allMatch(column -> has(other, column)));
  }

  private static boolean has(PersonalTable table, Column column) {
    return table.has(column.name()) || table.judgedColumns().contains(column);
  }

  private static List<String> copiedOwners(String copy, PersonalTable table) {
    return table.owningLinks().stream().map(link -> copiedOwners(copy, link)).toList();
  }

  private static String copiedOwners(String copy, Link link) {
    return link instanceof Link.Subject subject
        ? "SELECT %s || ':' || %s"
            .formatted(
                field(copy, "->>", subject.generation()), field(copy, "->>", subject.column()))
        : "SELECT jsonb_path_query(to_jsonb(%s), '$[*]') #>> '{}'"
            .formatted(field(copy, "->", link.stamp()));
  }

  private static String field(String json, String operator, Column column) {
    return "(%s %s %s::text)".formatted(json, operator, Quote.text(column.name()));
  }
}
