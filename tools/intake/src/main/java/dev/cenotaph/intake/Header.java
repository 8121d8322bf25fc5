package dev.cenotaph.intake;

import dev.cenotaph.intake.Rows.Row;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The row that names the columns. It also decides the delimiter: the one that makes the name of the
 * ids' column a cell of its own.
 *
 * @param line counted from 1
 * @param chosen the column that the operator named, or null to look for {@code subject}
 */
record Header(int line, char delimiter, List<String> names, @Nullable String chosen) {
  private static final String SUBJECT = "subject([ _-]?id)?";
  private static final Pattern SUBJECT_CELL = Pattern.compile("(?i)" + SUBJECT);

  /** A column that could hold the ids instead, or that shows the file to be a list of messages. */
  private static final Pattern RIVAL =
      Pattern.compile(
          "(?i)id|from|to|sender|assignee|priority|.*(customer|client|user|account|member|person"
              + "|contact|request[eo]r|reporter|subscriber|e-?mail|[ug]uid)(?![ _-]name).*");

  static Optional<Header> find(String text, @Nullable String chosen) {
    // This spares a long list of ids from being parsed once for each delimiter.
    Pattern likely =
        Pattern.compile(
            chosen == null
                ? "(?i)\\b" + SUBJECT + "(?![\\w-])"
                : "(?iu)" + Pattern.quote(chosen.split("[ \"]", 2)[0]));
    if (!likely.matcher(text).find()) {
      return Optional.empty();
    }
    Header first = null;
    for (char delimiter : Cells.DELIMITERS) {
      Rows rows = new Rows(text, delimiter);
      for (Optional<Row> row = rows.next(); row.isPresent(); row = rows.next()) {
        if (first != null && row.get().line() >= first.line) {
          break;
        }
        List<String> names = row.get().cells().stream().map(Cells::unwrap).toList();
        Header header = new Header(row.get().line(), delimiter, names, chosen);
        if (names.stream().anyMatch(header::namesIds)) {
          first = header;
        }
      }
    }
    return Optional.ofNullable(first);
  }

  /** Whether a cell is the name of the ids' column. */
  boolean namesIds(String cell) {
    return chosen == null ? SUBJECT_CELL.matcher(cell).matches() : chosen.equalsIgnoreCase(cell);
  }

  int idColumn() {
    return names.indexOf(names.stream().filter(this::namesIds).findFirst().orElseThrow());
  }

  /** Help desks and mail programs use a bare "Subject" for the title of a message. */
  boolean mayNameTitles() {
    return chosen == null && names.size() > 1 && !ours() && column("subject") >= 0;
  }

  /** The other columns that cast doubt on a bare "Subject". */
  List<String> rivals() {
    return mayNameTitles() ? names.stream().filter(RIVAL.asMatchPredicate()).toList() : List.of();
  }

  /**
   * Whether {@link SafeCsv} wrote the file. If it did, a leading apostrophe is an escape and not
   * part of the id.
   */
  boolean ours() {
    return column(SafeCsv.MARK_COLUMN) >= 0;
  }

  /** The index of the column with this name, or -1 if there is none. */
  int column(String name) {
    return names.stream().filter(name::equalsIgnoreCase).findFirst().map(names::indexOf).orElse(-1);
  }

  boolean isRepeatedBy(List<String> cells) {
    return cells.size() == names.size()
        && Cells.unwrap(String.join("\0", cells)).equalsIgnoreCase(String.join("\0", names));
  }
}
