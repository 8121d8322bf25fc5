package dev.cenotaph.intake;

import static dev.cenotaph.intake.Findings.quote;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cenotaph.intake.Rows.Row;
import dev.cenotaph.protocol.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out a file's layout, and hands the cells that should hold ids to {@link Findings}. */
final class LayoutReader {
  private static final String UNPAIRED = "the quotes that start here do not pair up";

  private static final int NAMES_QUOTED = 10;
  private static final int END_CHARS = 60;
  private static final Pattern ERASURE_ID = Pattern.compile("h?\\d+");

  /** All that is kept of a row above the header, of which there may be a whole file. */
  private record Above(int line, String id, int cells) {}

  /** What each row is judged by. It is worked out once, since a header may be very wide. */
  private record Table(
      Header header,
      int idColumn,
      int stateColumn,
      int markColumn,
      boolean mayHaveTitles,
      Set<String> names) {
    Table(Header header) {
      this(
          header,
          header.idColumn(),
          header.column("state"),
          header.column(SafeCsv.MARK_COLUMN),
          header.mayNameTitles(),
          header.names().stream().map(Ascii::toLowerCase).collect(Collectors.toSet()));
    }
  }

  private final List<String> lines;
  private final String text;
  private final @Nullable String column;
  private final boolean multilineCells;
  private final List<String> where;
  private final @Nullable String confirmation;
  private final boolean lastLineEnded;
  private final Findings found = new Findings();

  LayoutReader(List<String> lines, SubjectFile.Hints hints, boolean lastLineEnded) {
    this.lastLineEnded = lastLineEnded;
    multilineCells = hints.multilineCells();
    where = hints.where();
    confirmation = hints.confirmation();
    this.lines = lines;
    text = String.join("\n", lines);
    column = hints.column() == null ? null : Cells.unwrap(hints.column());
  }

  SubjectFile result() {
    int[] joins =
        IntStream.rangeClosed(1, lines.size()).filter(n -> line(n).contains("\uFEFF")).toArray();
    if (joins.length > 0) {
      for (int n : joins) {
        found.flaw(
            n,
            quote(line(n))
                + " has a byte-order mark inside, so it may be the end of one file and the start of another; put a line break between them");
      }
      return found.finish(/* hasHeader= */ false, confirmation);
    }
    Optional<Header> header = Header.find(text, column);
    header.ifPresentOrElse(this::readWith, this::readWithoutHeader);
    String last = lines.isEmpty() ? "" : line(lines.size());
    if (!lastLineEnded && !Cells.trim(last).isEmpty()) {
      String end = last.substring(Math.max(0, last.length() - END_CHARS));
      found.ask(
          lines.size(),
          last,
          "the file stops after %s with no line end, as it would if it were cut off. Is that line whole?"
              .formatted(quote(end)));
    }
    return found.finish(header.isPresent(), confirmation);
  }

  private void readWithoutHeader() {
    if (!where.isEmpty() && column == null) {
      found.flaw(1, "rows can be chosen only under a header; " + SuspectIds.NAME_THE_COLUMN);
      return;
    }
    if (column == null) {
      readList(null, 1);
      return;
    }
    found.flaw(1, "no column is named " + quote(column));
    if (Cells.DELIMITERS.stream().allMatch(by -> firstRowIsBroken(new Rows(text, by)))) {
      found.flaw(1, UNPAIRED);
    }
  }

  private static boolean firstRowIsBroken(Rows rows) {
    return rows.next().isEmpty() && rows.broken();
  }

  private void readWith(Header header) {
    Rows rows = new Rows(text, header.delimiter());
    int idColumn = header.idColumn();
    List<Above> above = new ArrayList<>();
    while (rows.line() < header.line()) {
      rows.next().filter(row -> !blank(row)).ifPresent(row -> above.add(above(row, idColumn)));
    }
    rows.next();
    readBelow(header, rows);
    if (!above.isEmpty()) {
      IdFamilies below = found.families();
      above.forEach(row -> readAbove(header, row, below));
    }
  }

  /** A lone cell may be an id wherever it is, since a plain list has no columns. */
  private static Above above(Row row, int idColumn) {
    List<String> filled = row.cells().stream().filter(cell -> !cell.isEmpty()).limit(2).toList();
    String id = filled.size() == 1 ? filled.get(0) : Cells.at(row.cells(), idColumn);
    return new Above(row.line(), id, row.cells().size());
  }

  private void readBelow(Header header, Rows rows) {
    String name = quote(header.names().get(header.idColumn()));
    if (header.names().stream().filter(header::namesIds).count() > 1) {
      found.flaw(header.line(), "more than one column is named " + name + "; rename all but one");
    } else if (!header.rivals().isEmpty()) {
      found.flaw(
          header.line(),
          "beside %s, %s may hold the titles of messages; %s"
              .formatted(quoteAll(header.rivals()), name, SuspectIds.NAME_THE_COLUMN));
    } else if (header.names().size() == 1 && where.isEmpty()) {
      readList(header, rows.line());
    } else {
      List<String> others =
          header.names().stream().filter(n -> !n.isEmpty() && !header.namesIds(n)).toList();
      if (!others.isEmpty() && where.isEmpty()) {
        found.note(
            header.line(), "only the column %s is used, not %s".formatted(name, quoteAll(others)));
      }
      readTable(new Table(header), rows);
    }
  }

  private static String quoteAll(List<String> names) {
    String first =
        names.stream().limit(NAMES_QUOTED).map(Findings::quote).collect(Collectors.joining(", "));
    return names.size() > NAMES_QUOTED
        ? String.format(Locale.ROOT, "%s and %d more", first, names.size() - NAMES_QUOTED)
        : first;
  }

  /**
   * Sorting a sheet or joining two files leaves ids above the header. So a valid id there is a
   * title only if it is a capitalised word, and the rows below look different. Another sheet may
   * have its ids in another column, or another delimiter.
   */
  private void readAbove(Header header, Above row, IdFamilies below) {
    boolean unlikeRows = row.cells() < header.names().size() || !found.hasTitleLikeId();
    Stream<String> elsewhere =
        Splitter.on(Cells.DELIMITER)
            .splitToStream(line(row.line()).replace("=\"", "").replace("\"", ""))
            .map(Cells::trim)
            .filter(below::hasOneLike);
    String id =
        Stream.concat(Stream.of(row.id()), elsewhere)
            .filter(
                cell ->
                    Ids.flaw(cell) == null
                        && !cell.endsWith(":")
                        && !cell.startsWith("sep=")
                        && !cell.startsWith("```"))
            .filter(cell -> !(SuspectIds.isTitle(cell) && unlikeRows))
            .findFirst()
            .orElse(null);
    if (id == null) {
      found.note(row.line(), "skipped as a title: " + quote(line(row.line())));
    } else {
      found.flaw(
          row.line(),
          String.format(
              Locale.ROOT,
              "%s is above the header on line %d, but could be an id; move it below or delete it",
              quote(id),
              header.line()));
    }
  }

  /**
   * With one column nothing shows the delimiter, so any that is not quoted is ambiguous. Some login
   * services put a bar in every id, so an operator who names the only column vouches for bars.
   */
  private void readList(@Nullable Header header, int from) {
    CharMatcher ambiguous =
        column == null ? Cells.DELIMITER : Cells.DELIMITER.and(CharMatcher.isNot('|'));
    for (int n = from; n <= lines.size(); n++) {
      String text = Cells.trim(line(n));
      if (Cells.blank(text)) {
        continue;
      }
      if (found.takeLiteral(n, text)) {
        continue;
      }
      boolean quoted = text.startsWith("\"");
      List<String> cells = quoted ? Cells.of(text, ',') : List.of(text);
      if (cells.isEmpty() && Cells.DELIMITER.matchesNoneOf(text)) {
        found.flaw(n, UNPAIRED);
      } else if (cells.size() != 1 || (!quoted && ambiguous.matchesAnyOf(text))) {
        found.flaw(
            n,
            quote(text)
                + " may be several columns. If so, give the file a header and "
                + SuspectIds.NAME_THE_COLUMN
                + "; if it is one id, write ="
                + quote(text));
        if (header == null && n == 1) {
          // The file is a table, and every later line would only say the same.
          return;
        }
      } else if (header != null && header.namesIds(cells.get(0))) {
        found.note(n, "skipped as a repeat of the header");
      } else if (!cells.get(0).isEmpty()) {
        found.cell(n, cells.get(0));
      }
    }
  }

  private void readTable(Table table, Rows rows) {
    BitSet remarks = new BitSet();
    int rowsRead = 0;
    RowChoice choice = new RowChoice(table.header(), where, found);
    for (Optional<Row> row = rows.next(); row.isPresent(); row = rows.next()) {
      if (!blank(row.get())) {
        readRow(table, choice, row.get().line(), row.get().cells());
        rowsRead++;
        remarks.set(row.get().line(), mayBeRemark(table, row.get().cells()));
        if (row.get().lastLine() > row.get().line()) {
          findSwallowedRows(table, row.get());
        }
      }
    }
    choice.finish();
    // Tickets are often written as #311, but then in every row.
    if (remarks.cardinality() < rowsRead) {
      remarks.stream()
          .forEach(
              n ->
                  found.flaw(
                      n,
                      quote(line(n))
                          + " may be commented out. Delete the line, or write its id as =\"ID\""));
    }
    if (rows.broken()) {
      found.flaw(
          rows.line(),
          UNPAIRED + String.format(Locale.ROOT, " within %,d characters", Rows.MAX_CHARS));
    }
  }

  private static boolean mayBeRemark(Table table, List<String> cells) {
    String first = cells.get(0);
    return table.idColumn() > 0
        && (first.startsWith("#") || first.startsWith("//"))
        && !Cells.at(cells, table.idColumn()).startsWith("=\"");
  }

  /** Two stray quotes, such as ditto marks, make one cell of the rows between them. */
  private void findSwallowedRows(Table table, Row row) {
    String own = Cells.at(row.cells(), table.idColumn());
    Splitter unquoted = Splitter.on(table.header().delimiter());
    for (int n = row.line(); n <= row.lastLine(); n++) {
      List<String> cells = unquoted.splitToList(line(n).replace("\"", ""));
      String id = Cells.trim(Cells.at(cells, table.idColumn()));
      boolean fullWidth = cells.size() == table.header().names().size();
      if (id.equals(own) || Ids.flaw(id) != null || !(fullWidth || SuspectIds.isIdLike(id))) {
        continue;
      }
      // What follows the closing quote is the row's own, such as a date after a name.
      if (n == row.lastLine()
          && !fullWidth
          && row.cells().contains(id)
          && !SuspectIds.alike(id, own)) {
        continue;
      }
      String inside =
          String.format(
              Locale.ROOT,
              "%s is inside the quotes that span lines %d to %d",
              quote(id),
              row.line(),
              row.lastLine());
      if (fullWidth && SuspectIds.alike(id, own)) {
        found.flaw(
            n, inside + ", but looks like a row's id; remove those quotes, or their line breaks");
      } else if (multilineCells) {
        found.note(n, inside + ", and is not taken for an id");
      } else {
        found.flaw(
            n,
            inside
                + ", and could be a row's id. If it is, remove those quotes. If it is not, add"
                + " --multiline-cells, or allow cells of several lines in the console");
      }
    }
  }

  private static boolean blank(Row row) {
    return row.cells().stream().allMatch(Cells::blank);
  }

  private void readRow(Table table, RowChoice choice, int n, List<String> cells) {
    Header header = table.header();
    int width = header.names().size();
    String id = Cells.at(cells, table.idColumn());
    String label = cells.stream().filter(cell -> !cell.isEmpty()).findFirst().orElse("");
    // Such a row's other cells, and its id, may hold any word.
    boolean ours =
        cells.size() == width && ERASURE_ID.matcher(Cells.at(cells, table.markColumn())).matches();
    boolean secondHeader =
        !ours
            && (cells.stream().anyMatch(header::namesIds)
                || table.names().contains(Ascii.toLowerCase(id)));
    if (header.isRepeatedBy(cells)) {
      found.note(n, "skipped as a repeat of the header");
    } else if (cells.size() > width) {
      // Even an empty extra cell: it may be the last column, pushed out by a stray delimiter.
      found.flaw(
          n,
          String.format(
              Locale.ROOT,
              ("%d cells under a header of %d; put text that holds the delimiter in double quotes,"
                  + " or give the header as many cells"),
              cells.size(),
              width));
    } else if (!secondHeader && !choice.takes(n, cells)) {
      // The choice reports these rows together.
    } else if (id.isEmpty() && label.startsWith("```")) {
      found.cell(n, label);
    } else if (id.isEmpty()) {
      found.flaw(n, "the subject cell is empty; enter the id or delete the line");
    } else if (cells.size() < width && SuspectIds.isIdLike(Cells.at(cells, table.idColumn() - 1))) {
      // Programs leave out empty cells at the end, but here the missing one may be to the left.
      found.flaw(
          n,
          String.format(
              Locale.ROOT,
              "%d cells under a header of %d, so the id may have moved; add the missing cells",
              cells.size(),
              width));
    } else if (!label.equals(id) && SuspectIds.labelsTotal(label, id)) {
      found.doubtful(n, id, "may be a total, since its row starts with " + quote(label));
    } else if (secondHeader) {
      found.flaw(n, "this looks like a second, different header; give each table its own file");
    } else if (cells.size() < width && Cells.DELIMITER.matchesAnyOf(id)) {
      found.flaw(n, quote(id) + " seems to use another delimiter than the header");
    } else if (table.mayHaveTitles() && SuspectIds.isTitle(id) && SuspectIds.about(id).isEmpty()) {
      found.flaw(
          n, quote(id) + " looks like the title of a message; " + SuspectIds.NAME_THE_COLUMN);
    } else if (table.markColumn() >= 0) {
      readOurRow(table, n, cells);
    } else {
      found.cell(n, id);
    }
  }

  private void readOurRow(Table table, int n, List<String> cells) {
    String cell = Cells.at(cells, table.idColumn());
    String state = Cells.at(cells, table.stateColumn());
    String erasureId = Cells.at(cells, table.markColumn());
    String id = SafeCsv.unguard(cell);
    if (state.equalsIgnoreCase("cancelled")) {
      found.flaw(
          n, "the request for " + quote(id) + " was cancelled; delete the line or clear its state");
    } else if (cell.startsWith("'")
        || (SuspectIds.mayBeSeveral(id) && SuspectIds.isIdLike(erasureId))
        || (SuspectIds.isSmallNumber(id) && SuspectIds.isIdLike(erasureId))) {
      found.exactly(n, id);
    } else if (cells.stream()
        .anyMatch(other -> !other.equals(cell) && ERASURE_ID.matcher(other).matches())) {
      found.ownCell(n, id);
    } else {
      found.cell(n, id);
    }
  }

  private String line(int n) {
    return lines.get(n - 1);
  }
}
