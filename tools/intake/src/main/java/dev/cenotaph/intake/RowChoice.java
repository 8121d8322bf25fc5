package dev.cenotaph.intake;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.cenotaph.intake.Findings.quote;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/**
 * Decides which of a table's rows ask for an erasure. A privacy tool's download also lists requests
 * that were denied, or that are for something else, and only the operator knows its words. Any
 * column may tell such rows apart, so the operator either chooses from it or is asked about it.
 */
final class RowChoice {
  private static final String ANY = "*";
  private static final int VALUES_KEPT = 8;

  /** The first of the values in one column. */
  private static final class Column {
    final Map<String, String> values = new LinkedHashMap<>();

    void add(String cell) {
      if (values.size() <= VALUES_KEPT) {
        values.putIfAbsent(fold(cell), cell);
      }
    }

    boolean isEmpty() {
      return values.keySet().stream().allMatch(String::isEmpty);
    }
  }

  private final Header header;
  private final int idColumn;
  private final boolean ours;
  private final Findings found;
  private final SetMultimap<Integer, String> wanted = LinkedHashMultimap.create();
  private final List<Column> columns = new ArrayList<>();
  private final Column leftOut = new Column();
  private int rowsLeftOut;
  private int shortest = Integer.MAX_VALUE;

  /** Each condition is {@code COLUMN=VALUE}. */
  RowChoice(Header header, List<String> where, Findings found) {
    this.header = header;
    this.found = found;
    idColumn = header.idColumn();
    ours = header.ours();
    header.names().forEach(name -> columns.add(new Column()));
    for (String condition : where) {
      int sign = condition.indexOf('=');
      checkArgument(sign >= 0, "Rows are chosen as COLUMN=VALUE, not as %s.", quote(condition));
      String name = Cells.unwrap(condition.substring(0, sign));
      long named = header.names().stream().filter(name::equalsIgnoreCase).count();
      if (named == 1) {
        wanted.put(header.column(name), fold(condition.substring(sign + 1)));
      } else {
        found.flaw(
            header.line(),
            (named == 0 ? "no column is named " : "more than one column is named ") + quote(name));
      }
    }
  }

  /** Whether the operator chose this row. Call it once for each. */
  boolean takes(int line, List<String> cells) {
    for (int column : wanted.keySet()) {
      String cell = Cells.at(cells, column);
      if (!wanted.containsEntry(column, ANY) && !wanted.containsEntry(column, fold(cell))) {
        rowsLeftOut++;
        String why = header.names().get(column) + "=" + cell;
        leftOut.add(why);
        found.leaveOut(line, Cells.at(cells, idColumn), why);
        return false;
      }
    }
    for (int column = 0; column < cells.size(); column++) {
      if (column != idColumn) {
        columns.get(column).add(cells.get(column));
      }
    }
    // A short row has empty cells at its end. A header may be far wider than any row.
    shortest = Math.min(shortest, cells.size());
    return true;
  }

  /** Asks about the columns that the operator has not named, and reports what was left out. */
  void finish() {
    for (int at = 0; at < columns.size(); at++) {
      Column column = columns.get(at);
      String name = header.names().get(at);
      if (column.isEmpty()
          || wanted.containsKey(at)
          || (ours && SafeCsv.OWN_COLUMNS.contains(name))) {
        continue;
      }
      if (at >= shortest) {
        column.add("");
      }
      found.ask(
          header.line(),
          name + new TreeSet<>(column.values.keySet()),
          "the column %s has %s. Does every one of those rows ask for an erasure?"
              .formatted(quote(name), describe(column)));
    }
    if (rowsLeftOut > 0) {
      found.note(
          header.line(),
          String.format(
              Locale.ROOT, "%,d row(s) are NOT erased, with %s", rowsLeftOut, describe(leftOut)));
    }
  }

  private static String describe(Column column) {
    List<String> shown = new ArrayList<>(column.values.values());
    return String.join(", ", shown.stream().limit(VALUES_KEPT).map(Findings::quote).toList())
        + (shown.size() > VALUES_KEPT ? " and more" : "");
  }

  private static String fold(String cell) {
    return Cells.unwrap(cell).toLowerCase(Locale.ROOT);
  }
}
