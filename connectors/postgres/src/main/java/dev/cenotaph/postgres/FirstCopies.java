package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a subscription's first copy leaves in doubt. It brings a joined table's rows, but not the
 * publisher's record of who had their keys before. So a row with no owner may be someone's, and a
 * kept row may be an erased subject's though a live one has its key now. Such rows are hidden, and
 * their table is a fault, until the team has vouched for it. See subscriptions.sql.
 */
final class FirstCopies {
  private static final String QUERY_CANCELED = "57014";

  private static final String OWNERLESS =
      "has been copied by a subscription, and has rows whose key leads to no owner, or too many"
          + " rows to check. The publisher may know whose they are. Rows with no owner are hidden;"
          + " give them their owners or delete them, or if they are no subject's, name the table in"
          + " \"accept\", and attach again";

  private static final String HEIRS =
      "has been copied by a subscription after an erasure, so its kept rows may seem to be those of"
          + " their keys' new holders. All its rows are hidden; delete those that the publisher's"
          + " apps cannot read, name the table in \"accept\", and attach again";

  /** A copy that is under way counts too, since its subscription may be dropped. */
  private static final String NOTE =
      """
      WITH ended AS (INSERT INTO cenotaph.copied SELECT srrelid, srsublsn FROM cenotaph_private.unnoted_copy
        WHERE srsubstate = 'r' ON CONFLICT DO NOTHING)
      SELECT cenotaph_private.doubt(id) FROM cenotaph_private.unnoted_copy JOIN cenotaph.member ON relation = srrelid""";

  private static final String DOUBTED =
      """
      SELECT relation::text, after_erasure FROM cenotaph.unvouched JOIN cenotaph.attached ON id = attached
      WHERE searched""";

  private static final String UNDER_WAY =
      """
      SELECT EXISTS (SELECT FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid WHERE srsubstate <> 'r')""";

  private FirstCopies() {}

  static List<StoreFault> faults(Sql sql) throws SQLException {
    return sql.list(
        DOUBTED,
        row ->
            Faults.of(
                StoreFault.Kind.COPY,
                row.getString(1),
                row.getBoolean(2) ? HEIRS : OWNERLESS,
                true));
  }

  /**
   * For the agent, before it lists the faults. It ends each doubt that the rows do not bear out.
   */
  static void follow(Sql sql) throws SQLException {
    sql.run(NOTE);
    List<String> doubted = sql.texts("SELECT attached FROM cenotaph.unvouched");
    if (doubted.isEmpty() || sql.holds(UNDER_WAY) || !Faults.ofTheFence(sql).isEmpty()) {
      return;
    }
    Schema schema = Schema.read(sql);
    sql.run(
        Surveyor.NOTE_REPAIR + " AND EXISTS (SELECT FROM cenotaph.unvouched WHERE NOT searched)");
    sql.run(
        "DELETE FROM cenotaph.unvouched WHERE attached NOT IN (SELECT id FROM cenotaph.attached)");
    for (PersonalTable table : schema.tables) {
      if (doubted.contains(Integer.toString(table.id))) {
        search(sql, schema, table);
      }
    }
  }

  private static void search(Sql sql, Schema schema, PersonalTable table) throws SQLException {
    boolean accepted = sql.holds("SELECT ? IN (TABLE cenotaph.accepted)", table.name);
    boolean heirs =
        !accepted
            && mayHaveHeirs(schema, table)
            && sql.holds(
                "SELECT after_erasure FROM cenotaph.unvouched WHERE attached = ?", table.id)
            && mayHaveRow(sql, table, "true");
    if (heirs || (!accepted && mayHaveOwnerless(sql, schema, table))) {
      sql.run(
          "UPDATE cenotaph.unvouched SET searched = true, after_erasure = ? WHERE attached = ?",
          heirs,
          table.id);
    } else {
      sql.run("DELETE FROM cenotaph.unvouched WHERE attached = ?", table.id);
    }
  }

  /** Under a foreign key, the publisher's own sweep reaches all but kept and shared rows. */
  private static boolean mayHaveOwnerless(Sql sql, Schema schema, PersonalTable table)
      throws SQLException {
    Claims claims = new Claims();
    boolean mayStay = mayKeep(schema, table) || table.links.size() > 1;
    for (Link.Via link : table.viaLinks()) {
      String ownerless =
          "%s AND NOT EXISTS (%s)".formatted(link.present("t"), claims.of(link, "t"));
      if ((mayStay || !schema.enforced(link)) && mayHaveRow(sql, table, ownerless)) {
        return true;
      }
    }
    return false;
  }

  /** Every sweep waits for the survey, so this gives up on a large table. */
  private static boolean mayHaveRow(Sql sql, PersonalTable table, String condition)
      throws SQLException {
    sql.script("SAVEPOINT search; SET LOCAL statement_timeout = '10s'");
    boolean found = true;
    try {
      found =
          sql.holdsPlain(
              "SELECT EXISTS (SELECT FROM %s t WHERE %s)".formatted(table.name, condition));
    } catch (SQLException e) {
      if (!QUERY_CANCELED.equals(e.getSQLState())) {
        throw e;
      }
    }
    sql.script("ROLLBACK TO search");
    return found;
  }

  /** A copy notes its own doubt too, since its subscription may be gone before an agent looks. */
  static String trigger(PersonalTable table) {
    return table.viaLinks().isEmpty()
        ? ""
        : FenceScript.statementTrigger(
            "zzz_cen_copied",
            "AFTER INSERT",
            "WHEN (current_setting('session_replication_role') = 'replica')",
            "cenotaph_private.note_copy(%d)".formatted(table.id));
  }

  /** That a row of the table which has no owner may have one that is yet to come, or unknown. */
  static String hidesOwnerless(PersonalTable table) {
    return inDoubt(withTargets(table).toList(), false);
  }

  /**
   * The judge's step for an erased owner's row that a join may yet give a live owner too. It fails
   * the table's copy, which the server begins again, until the joined tables have come.
   */
  static String awaitOwners(PersonalTable table, String row) {
    String mayGainOwner =
        Quote.any(
            table.viaLinks().stream().filter(Link::listed).toList(),
            link ->
                "(%s AND cenotaph_private.copying('{%s}'))"
                    .formatted(link.present(row), ids(withTargets(link.target()).toList())));
    return """
        IF TG_OP = 'INSERT' AND cenotaph_private.replicating() THEN
          IF cenotaph_private.copying('{%d}') AND %s AND %s -> 'live' = 'false' THEN
            RAISE 'cenotaph: %% is copied again once the tables that it joins have come', TG_RELID::regclass
              USING ERRCODE = 'serialization_failure', HINT = 'Meanwhile it keeps a slot on the publisher. '
                'If those tables get none, raise max_replication_slots there, or subscribe to them first.';
          END IF;
        END IF;"""
        .formatted(table.id, mayGainOwner, TableFunctions.bestClaim(table, row));
  }

  /** What to add to a policy so that it hides all rows but these, while any may be an heir's. */
  static String hideHeirs(Schema schema, PersonalTable table, String spared) {
    List<PersonalTable> tables =
        withTargets(table).filter(each -> mayHaveHeirs(schema, each)).toList();
    return tables.isEmpty()
        ? ""
        : " AND ((SELECT NOT %s) OR %s)".formatted(inDoubt(tables, true), spared);
  }

  private static String inDoubt(List<PersonalTable> tables, boolean afterErasure) {
    return "cenotaph_private.in_doubt('{%s}', %b)".formatted(ids(tables), afterErasure);
  }

  private static String ids(List<PersonalTable> tables) {
    return Quote.list(tables.stream().distinct().toList(), each -> Integer.toString(each.id));
  }

  private static Stream<PersonalTable> withTargets(PersonalTable table) {
    return Stream.concat(
        Stream.of(table),
        table.viaLinks().stream().filter(Link::listed).flatMap(link -> withTargets(link.target())));
  }

  private static boolean mayHaveHeirs(Schema schema, PersonalTable table) {
    return table.rule.stamped() && mayKeep(schema, table);
  }

  private static boolean mayKeep(Schema schema, PersonalTable table) {
    return new Retention(schema, new Claims(), false).mayKeep(table);
  }
}
