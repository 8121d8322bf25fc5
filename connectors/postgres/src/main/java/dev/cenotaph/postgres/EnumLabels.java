package dev.cenotaph.postgres;

import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.List;

/** Enums' values that were renamed with no event trigger to refuse it. See enum-labels.sql. */
final class EnumLabels {
  static final String NOTE = "SELECT cenotaph_private.note_labels()";

  private static final String PROBLEM =
      "has had its value %s renamed, so erased keys and rows that are recorded under it are"
          + " forgotten; rename it back, or if no subject has ever had it, name the type in"
          + " \"accept\" and attach again";

  private EnumLabels() {}

  static List<StoreFault> faults(Sql sql) throws SQLException {
    return sql.list(
        "SELECT type::text, quote_literal(label) FROM cenotaph_private.lost_label",
        row ->
            Faults.of(
                StoreFault.Kind.BROKEN_FENCE,
                row.getString(1),
                PROBLEM.formatted(row.getString(2)),
                true));
  }
}
