package dev.cenotaph.intake;

import static dev.cenotaph.intake.Findings.quote;

import com.google.common.base.CharMatcher;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Works out a file's layout, and hands the cells that should hold ids to {@link Findings}. */
final class LayoutReader {
  private static final String UNPAIRED = "the quotes that start here do not pair up";

  private final List<String> lines;
  private final @Nullable String column;
  private final Findings found = new Findings();

  LayoutReader(List<String> lines, @Nullable String column) {
    this.lines = lines;
    this.column = column;
  }

  SubjectFile result() {
    Optional<Header> header = Header.find(lines, column);
    header.ifPresentOrElse(this::readWith, this::readWithoutHeader);
    return found.finish(header.isPresent());
  }

  private void readWithoutHeader() {
    if (column == null) {
      readList(null);
    } else {
      found.flaw(1, "no column is named " + quote(column));
    }
  }

  private void readWith(Header header) {
    readTitles(header);
    String name = quote(header.names().get(header.idColumn()));
    if (header.names().stream().filter(header::namesIds).count() > 1) {
      found.flaw(header.line(), "more than one column is named " + name + "; rename all but one");
    } else if (!header.rivals().isEmpty()) {
      found.flaw(
          header.line(),
          "beside %s, %s may hold the titles of messages; %s"
              .formatted(quoteAll(header.rivals()), name, SuspectIds.NAME_THE_COLUMN));
    } else if (header.names().size() == 1) {
      readList(header);
    } else {
      List<String> others =
          header.names().stream().filter(n -> !n.isEmpty() && !header.namesIds(n)).toList();
      if (!others.isEmpty()) {
        found.note(
            header.line(), "only the column %s is used, not %s".formatted(name, quoteAll(others)));
      }
      readTable(header);
    }
  }

  private static String quoteAll(List<String> names) {
    return names.stream().map(Findings::quote).collect(Collectors.joining(", "));
  }

  /** Sorting a sheet or joining two files leaves ids above the header, and those are no title. */
  private void readTitles(Header header) {
    List<Integer> above =
        IntStream.range(1, header.line()).filter(n -> !Cells.blank(line(n))).boxed().toList();
    long idLike = above.stream().filter(n -> !idIn(header, line(n)).isEmpty()).count();
    for (int n : above) {
      String id = idIn(header, line(n));
      if (!id.isEmpty() && (idLike > 1 || SuspectIds.hasDigit(id))) {
        found.flaw(
            n,
            "%s is above the header on line %d, but could be an id; move it below or delete it"
                .formatted(quote(id), header.line()));
      } else {
        found.note(n, "skipped as a title: " + quote(line(n)));
      }
    }
  }

  /** What the line has in the subject column if that could be an id, or the empty string. */
  private static String idIn(Header header, String line) {
    String cell = cell(Cells.of(line, header.delimiter()), header.idColumn());
    return Ids.flaw(cell) != null || cell.endsWith(":") || cell.startsWith("sep=") ? "" : cell;
  }

  /**
   * With one column nothing shows the delimiter, so any that is not quoted is ambiguous. Some login
   * services put a bar in every id, so an operator who names the only column vouches for bars.
   */
  private void readList(@Nullable Header header) {
    CharMatcher ambiguous =
        column == null ? Cells.DELIMITER : Cells.DELIMITER.and(CharMatcher.isNot('|'));
    for (int n = header == null ? 1 : header.line() + 1; n <= lines.size(); n++) {
      String text = Cells.trim(line(n));
      if (Cells.blank(text)) {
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
                + "; if it is one id, put it in double quotes");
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

  private void readTable(Header header) {
    String body = String.join("\n", lines.subList(header.line(), lines.size()));
    int n = header.line() + 1;
    try (CSVParser parser = Cells.parser(body, header.delimiter())) {
      for (Iterator<CSVRecord> rows = parser.iterator(); rows.hasNext(); ) {
        readRow(header, n, Cells.of(rows.next()));
        n = header.line() + 1 + Math.toIntExact(parser.getCurrentLineNumber());
      }
    } catch (IOException | UncheckedIOException unpaired) {
      found.flaw(n, UNPAIRED);
    }
  }

  private void readRow(Header header, int n, List<String> cells) {
    int width = header.names().size();
    String id = cell(cells, header.idColumn());
    if (cells.stream().allMatch(Cells::blank)) {
      return;
    }
    if (header.isRepeatedBy(cells)) {
      found.note(n, "skipped as a repeat of the header");
    } else if (cells.stream().skip(width).anyMatch(cell -> !cell.isEmpty())) {
      found.flaw(
          n,
          "%d cells under a header of %d; put text that holds the delimiter in double quotes"
              .formatted(cells.size(), width));
    } else if (id.isEmpty()) {
      found.flaw(n, "the subject cell is empty; enter the id or delete the line");
    } else if (header.ours()) {
      readOurRow(n, id, cell(cells, header.column("state")));
    } else if (cells.stream().anyMatch(header::namesIds)) {
      found.flaw(n, "this looks like a second, different header; give each table its own file");
    } else if (cells.size() < width && Cells.DELIMITER.matchesAnyOf(id)) {
      found.flaw(n, quote(id) + " seems to use another delimiter than the header");
    } else if (header.mayNameTitles() && SuspectIds.isTitle(id) && SuspectIds.about(id).isEmpty()) {
      found.flaw(
          n, quote(id) + " looks like the title of a message; " + SuspectIds.NAME_THE_COLUMN);
    } else {
      found.cell(n, id);
    }
  }

  private void readOurRow(int n, String cell, String state) {
    String id = SafeCsv.unguard(cell);
    if (state.equalsIgnoreCase("cancelled")) {
      found.flaw(
          n, "the request for " + quote(id) + " was cancelled; delete the line or clear its state");
    } else if (cell.startsWith("'")) {
      found.exactly(n, id);
    } else {
      found.cell(n, id);
    }
  }

  private String line(int n) {
    return lines.get(n - 1);
  }

  private static String cell(List<String> cells, int column) {
    return column >= 0 && column < cells.size() ? cells.get(column) : "";
  }
}
