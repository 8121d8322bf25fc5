package dev.cenotaph.intake;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/**
 * Writes lists of erasures as CSV in which a spreadsheet runs nothing and changes no id, and which
 * {@link SubjectFile} reads back exactly. An apostrophe marks a cell as text.
 */
public final class SafeCsv {
  /** A file with this column is assumed to have been written by this class. */
  static final String MARK_COLUMN = "erasure_id";

  /** The columns of Cenotaph's own lists, none of which holds somebody's decision on a request. */
  static final Set<String> OWN_COLUMNS =
      Set.of(
          "line",
          "subject",
          "result",
          MARK_COLUMN,
          "state",
          "outcome",
          "ticket",
          "requested_by",
          "requested_at",
          "received_at",
          "due_at",
          "first_answered_at",
          "reopened_at",
          "pending_stores",
          "unconfirmed_stores",
          "weaker_stores",
          "written_off_nodes",
          "nothing_found",
          "rows_kept",
          "lapses");

  /** A cell starts after any delimiter, for a spreadsheet that expects another than the comma. */
  private static final String CELL_START = "(?<![^,;\\t\\r\\n])";

  /** A long run of spaces is guarded whatever follows it, which keeps the search linear. */
  private static final Pattern ACTIVE =
      Pattern.compile(CELL_START + "(?=[\\s\"]{0,15}[=+@'-]|[\\s\"]{16})");

  private static final Pattern GUARD = Pattern.compile(CELL_START + "'");

  /**
   * Matches text that a spreadsheet could turn into a number or a date, except small whole numbers.
   */
  private static final Pattern FRAGILE =
      Pattern.compile("(?![1-9]\\d{0,10}$)[\\d.($].*|(?i)true|false");

  private final CSVPrinter printer;
  private final List<String> columns;

  /** Writes the header, which must name {@code subject} and {@code erasure_id}. */
  public SafeCsv(Appendable out, List<String> columns) throws IOException {
    checkArgument(
        columns.containsAll(List.of("subject", MARK_COLUMN)),
        "The columns must include subject and %s",
        MARK_COLUMN);
    this.columns = columns;
    printer = CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get().print(out);
    printer.printRecord(columns.stream().map(SafeCsv::guard));
  }

  public void row(List<String> cells) throws IOException {
    checkArgument(cells.size() == columns.size(), "A row must have a cell for each column");
    List<String> guarded = new ArrayList<>(cells.stream().map(SafeCsv::guard).toList());
    int column = columns.indexOf("subject");
    String id = guarded.get(column);
    if (!id.startsWith("'")
        && (FRAGILE.matcher(id).matches()
            || SuspectIds.about(id).isPresent()
            || Cells.blank(id)
            || columns.stream().anyMatch(id::equalsIgnoreCase))) {
      guarded.set(column, "'" + id);
    }
    printer.printRecord(guarded);
  }

  static String unguard(String cell) {
    return GUARD.matcher(cell).replaceAll("");
  }

  private static String guard(String text) {
    return ACTIVE.matcher(text).replaceAll("'");
  }
}
