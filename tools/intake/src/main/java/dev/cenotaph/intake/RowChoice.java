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
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides which of a table's rows ask for an erasure. A privacy tool's download also lists requests
 * that were denied, or that are for something else, and only the operator knows its words. So a
 * column that may tell such rows apart must either say "erase" in every row, or be chosen from.
 */
final class RowChoice {
  private static final String ANY = "*";
  private static final int VALUES_KEPT = 8;

  /** A verdict begins its cell, and a long cell would be slow to match. */
  private static final int VERDICT_CHARS = 60;

  private static final String REFUSED =
      "denied|rejected|declined|refused|cancell?ed|withdrawn|revoked|retracted|unverified|on hold"
          + "|legal hold|do not (erase|delete)|abgelehnt|storniert|zurückgezogen|refusée?|rejetée?"
          + "|annulée?|rechazad[ao]|denegad[ao]|cancelad[ao]|afgewezen|geannuleerd";

  /** A heading under which any value is a reason not to erase, such as a date of withdrawal. */
  private static final Pattern AGAINST_HEADING = words(REFUSED + "|keep|retain|exempt|hold");

  private static final Pattern VERDICT_HEADING =
      words(
          "\\p{L}*(status|type|typ)|state|stage|kind|category|decision|outcome|result|resolution"
              + "|disposition|action|rights?|approval|approved$|verified$|verification$|erase$|delete$"
              + "|^request$|(anfrage|antrags)?art|entscheidung|statut|état|décision|estado|stato|tipo|soort");

  /** These give a column away under any heading. */
  private static final Pattern AGAINST =
      Pattern.compile(
          "(request )?(%s)\\b.*|not (approved|verified)|(data |subject |right (of|to) )?(access|portability"
                  .formatted(REFUSED)
              + "|rectification|correction|objection|restriction|opt out|do not sell|auskunft)( request)?");

  private static final Pattern FOR =
      Pattern.compile(
          "approved|accepted|verified|confirmed|granted|open|new|yes|true|(gdpr |data |account |right to )?"
              + "(eras(e|ure)|delet(e|ion)|be forgotten)( request| my data)?|rtbf");
  private static final Set<String> NOTHING = Set.of("", "no", "false", "0");
  private static final Pattern CAMEL = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{N}]+");

  /** What the chosen rows hold in one column. */
  private static final class Column {
    final Map<String, String> values = new LinkedHashMap<>();
    String against = "";

    void add(String cell, boolean readWords) {
      String key = fold(cell);
      if (!values.containsKey(key)) {
        if (values.size() <= VALUES_KEPT) {
          values.put(key, cell);
        }
        String start = cell.substring(0, Math.min(cell.length(), VERDICT_CHARS));
        if (readWords && against.isEmpty() && AGAINST.matcher(plain(start)).matches()) {
          against = cell;
        }
      }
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
        leftOut.add(why, false);
        found.leaveOut(line, Cells.at(cells, idColumn), why);
        return false;
      }
    }
    for (int column = 0; column < cells.size(); column++) {
      if (column != idColumn) {
        columns.get(column).add(cells.get(column), !ours);
      }
    }
    // A short row has empty cells at its end. A header may be far wider than any row.
    shortest = Math.min(shortest, cells.size());
    return true;
  }

  /** Reports the columns that the operator has yet to choose from, and what was left out. */
  void finish() {
    for (int at = 0; at < columns.size(); at++) {
      Column column = columns.get(at);
      String name = header.names().get(at);
      if (column.values.isEmpty() || wanted.containsKey(at)) {
        continue;
      }
      if (at >= shortest) {
        column.add("", false);
      }
      if (!column.against.isEmpty() || inDoubt(plain(name), column)) {
        found.flaw(
            header.line(),
            ("the column %s has %s, so some rows may not ask for an erasure. Choose the rows with"
                    + " --where '%s=VALUE' (\"Only rows with\" in the console), or give * as the value"
                    + " if every row is to be erased")
                .formatted(quote(name), describe(column), quote(name).replace("\"", "")));
      }
    }
    if (rowsLeftOut > 0) {
      found.note(
          header.line(),
          String.format(
              Locale.ROOT, "%,d row(s) are NOT erased, with %s", rowsLeftOut, describe(leftOut)));
    }
  }

  private boolean inDoubt(String heading, Column column) {
    Set<String> values = column.values.keySet();
    if (ours && (heading.equals("state") || heading.equals("result"))) {
      return false;
    }
    if (AGAINST_HEADING.matcher(heading).find()) {
      return !NOTHING.containsAll(values);
    }
    String first = values.iterator().next();
    return VERDICT_HEADING.matcher(heading).find()
        && (values.size() > 1 || !(first.isEmpty() || FOR.matcher(plain(first)).matches()));
  }

  private static String describe(Column column) {
    List<String> shown = new ArrayList<>(column.values.values());
    if (!column.against.isEmpty() && !shown.contains(column.against)) {
      shown.add(0, column.against);
    }
    return String.join(", ", shown.stream().limit(VALUES_KEPT).map(Findings::quote).toList())
        + (shown.size() > VALUES_KEPT ? " and more" : "");
  }

  private static Pattern words(String any) {
    return Pattern.compile("(^| )(" + any + ")( |$)");
  }

  private static String fold(String cell) {
    return Cells.unwrap(cell).toLowerCase(Locale.ROOT);
  }

  /** {@code requestType} and {@code REQUEST_TYPE} both give "request type". */
  private static String plain(String text) {
    return fold(BETWEEN_WORDS.matcher(CAMEL.matcher(text).replaceAll(" ")).replaceAll(" "));
  }
}
