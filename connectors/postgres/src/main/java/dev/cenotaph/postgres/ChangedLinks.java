package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses an attach whose new links would show a row that the old ones hide. An app's backfill
 * cannot reach such a row, so it may lack the new link, or join its key's next holder by it.
 */
final class ChangedLinks {
  private static final String WAYS_ON =
      "Mend those rows with attach --after, which reaches them. If they are no erased subject's,"
          + " name the table in \"accept\"";

  private static final String LOSES_OWNERS =
      "%s has rows that would become nobody's without its earlier %s. They may be erased subjects'"
          + " hidden rows, which apps cannot update. "
          + WAYS_ON;

  private static final String GAINS_OWNERS =
      " keeps hidden rows that its new links would give to a live subject, or to nobody. "
          + WAYS_ON;

  private ChangedLinks() {}

  /**
   * If a link's column has gone, nothing tells which rows it had, so any row with no link counts.
   *
   * @param replaced the names that other columns have taken
   */
  static void requireOwners(
      Sql sql, LeftBehind rows, PersonalTable table, Rule was, Set<String> replaced)
      throws SQLException {
    Map<String, Column> stored = Schema.storedColumns(sql, table.oid);
    List<Link> links = table.links.stream().filter(l -> LeftBehind.isStored(l, stored)).toList();
    List<Set<String>> earlier = new ArrayList<>();
    was.listed().subject().forEach(column -> earlier.add(Set.of(column)));
    was.listed().via().forEach(via -> earlier.add(via.on().keySet()));
    for (Set<String> old : earlier) {
      boolean gone = !stored.keySet().containsAll(old) || !Collections.disjoint(old, replaced);
      boolean stays =
          links.stream()
              .anyMatch(link -> link.columns().stream().map(Column::name).allMatch(old::contains));
      if (gone ? rows.anyErased : !stays) {
        String had =
            gone ? "true" : Quote.all(old, name -> "t." + Quote.name(name) + " IS NOT NULL");
        checkArgument(
            !rows.hasOwnerless(
                table,
                was,
                List.of(),
                had + " AND NOT " + Quote.any(links, link -> link.present("t"))),
            LOSES_OWNERS,
            table.name,
            String.join(", ", old));
      }
    }
  }

  /**
   * For the end of the script. Only a whole fence of this format can count what it hides, so
   * without one a table that may keep rows gains no join.
   */
  static String requireAsManyHidden(
      Sql sql, int format, Schema schema, PersonalTable table, Schema.Entry was)
      throws SQLException {
    PostgresConfig.Listed now = table.rule.listed();
    PostgresConfig.Listed then = was.rule().listed();
    boolean mayKeep =
        then.keep() != null || new Retention(schema, new Claims(), false).mayKeep(table);
    if (!mayKeep || (now.subject().equals(then.subject()) && now.via().equals(then.via()))) {
      return "";
    }
    if (format < Attachment.FORMAT
        || Faults.ofTheFence(sql).stream().anyMatch(StoreFault::getMayHoldErasedRows)) {
      checkArgument(
          now.via().stream()
              .allMatch(via -> then.via().stream().anyMatch(old -> isAlike(old, via))),
          "%s may keep erased subjects' rows, which a new join could give to a live subject. Only a"
              + " plain attach over a whole fence can check that. Attach with the table's earlier links"
              + " first, and then change them. If it has no such row, name the table in \"accept\"",
          table.name);
      return "";
    }
    PersonalTable before =
        Schema.read(sql).tables.stream().filter(t -> t.id == table.id).findAny().orElseThrow();
    String check =
        "BEGIN IF (%s) < %d THEN RAISE '%%', %s; END IF; END"
            .formatted(
                countHidden(table),
                sql.number(countHidden(before)),
                Quote.text(table.name + GAINS_OWNERS));
    return "DO " + Quote.body(check) + ";\n";
  }

  /** The target's columns may differ, since a damaged fence cannot tell that they were renamed. */
  private static boolean isAlike(PostgresConfig.Via one, PostgresConfig.Via other) {
    return one.table().equals(other.table()) && one.on().keySet().equals(other.on().keySet());
  }

  private static String countHidden(PersonalTable table) {
    Claims claims = new Claims();
    return "SELECT count(*) FROM %s t WHERE EXISTS (%s) AND (%s) IS NOT TRUE"
        .formatted(table.name, claims.all(table, "t"), claims.anyLive(table.links, "t"));
  }
}
