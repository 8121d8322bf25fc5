package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * Stamps the rows that a table had before its triggers. An orphan is a row whose key leads nowhere.
 */
final class BackFill {
  private static final String HUSH = "SELECT cenotaph_private.hush();\n";

  /** The planner would read a whole table for a few of its pages, or for each row's parent. */
  private static final String BY_PLACE = "SET LOCAL enable_seqscan = off;\n";

  private final Change change;
  private final PersonalTable table;

  BackFill(Change change, PersonalTable table) {
    this.change = change;
    this.table = table;
  }

  /** Updates some of a table's rows {@code t}, with the team's triggers off. */
  static Step rewriting(String title, PersonalTable table, String assignments, String rows) {
    BinaryOperator<String> update =
        (part, batch) ->
            "UPDATE %s t SET %s\nWHERE %s AND %s;".formatted(part, assignments, batch, rows);
    return new Step(
        title,
        HUSH + update.apply(table.name, "true"),
        session ->
            Pages.each(
                session,
                table,
                (sql, part, batch) ->
                    sql.script(
                        HUSH
                            + BY_PLACE
                            + update.apply(part, batch)
                            + "SELECT cenotaph_private.speak('{origin,\"\"}'); RESET enable_seqscan")));
  }

  /** Before the columns in {@code missing} are added. */
  void requireNoOrphansAhead(Sql sql, List<String> missing) throws SQLException {
    for (Link.Join link : table.joins()) {
      if (!mayBeNobodys(link)) {
        refuseAny(
            sql,
            link,
            "%s AND %s AND NOT EXISTS (SELECT FROM %s p WHERE %s) AND NOT %s"
                .formatted(
                    missing.contains(link.stamp().name()) ? "true" : isUnstamped(link),
                    link.present("t"),
                    link.target().name,
                    link.finds("t", "p"),
                    Owners.referredOtherwise(link, "t")));
      }
    }
  }

  /** A row that an app moves during the first pass may be missed by it. */
  Step step() {
    Step pass =
        rewriting(
            "Stamping the rows of " + table.name,
            table,
            Quote.list(
                table.joins(),
                link ->
                    "%s = coalesce(%s, CASE WHEN %s THEN coalesce(%s%s) END)"
                        .formatted(
                            link.stamp().sql(),
                            link.stamp().in("t"),
                            isReady(link),
                            Owners.backFill(link, "t"),
                            mayBeNobodys(link) ? ", " + Owners.NOBODY : "")),
            Quote.any(table.joins(), BackFill::isUnstamped));
    String left = table.name + " t WHERE " + Quote.any(table.joins(), BackFill::isUnstamped);
    return new Step(
        pass.title(),
        pass.sql(),
        session -> {
          pass.action().run(session);
          while (session.transaction(sql -> Pages.anyRow(sql, left)).isPresent()) {
            session.transaction(
                sql -> {
                  requireNoOrphansAhead(sql, List.of());
                  return true;
                });
            pass.action().run(session);
          }
        });
  }

  /** A mention of a row of the same table waits for the pass after the one that stamps that row. */
  private String isReady(Link.Join link) {
    return link.target() != table
        ? "true"
        : "NOT EXISTS (SELECT FROM %s p WHERE %s AND %s)"
            .formatted(
                table.name,
                link.finds("t", "p"),
                Quote.any(
                    table.joins().stream().filter(Link::owns).toList(),
                    owning -> owning.stamp().in("p") + " IS NULL"));
  }

  /** A mention of somebody who has gone harms nobody. */
  private boolean mayBeNobodys(Link.Join link) {
    return link.via().strangers() || !link.owns() || change.accepts(table);
  }

  private static String isUnstamped(Link link) {
    return link.stamp().in("t") + " IS NULL";
  }

  private void refuseAny(Sql sql, Link.Join link, String rows) throws SQLException {
    Optional<String> row = Pages.anyRow(sql, table.name + " t WHERE " + rows);
    checkArgument(
        row.isEmpty(),
        "%s has rows whose %s leads to no row of %s, such as %s. No erasure could reach them. Delete"
            + " them, or give them a parent. If they are no subject's, %s. Then attach again",
        table.name,
        Quote.list(link.columns(), Column::name),
        link.target().name,
        row.orElse(""),
        link instanceof Link.Referrer
            ? "give that via \"strangers\": true"
            : "name the table in \"accept\"");
  }
}
