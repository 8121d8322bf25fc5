package dev.cenotaph.intake;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The line that names the columns. It also decides the delimiter: the one that makes {@code
 * subject} a cell of its own.
 *
 * @param line counted from 1
 */
record Header(int line, char delimiter, List<String> names) {
  private static final String NAME = "subject([ _-]?id)?";
  private static final Pattern SUBJECT = Pattern.compile("(?i)" + NAME);

  /** Spares a list of ids from being parsed once for each delimiter. */
  private static final Pattern LIKELY = Pattern.compile("(?i)\\b" + NAME + "(?![\\w-])");

  static Optional<Header> find(List<String> lines) {
    return IntStream.range(0, lines.size())
        .filter(i -> LIKELY.matcher(lines.get(i)).find())
        .boxed()
        .flatMap(
            i ->
                List.of(',', ';', '\t').stream()
                    .map(by -> new Header(i + 1, by, Cells.of(lines.get(i), by))))
        .filter(header -> header.names.stream().anyMatch(Header::namesSubject))
        .findFirst();
  }

  static boolean namesSubject(String cell) {
    return SUBJECT.matcher(cell).matches();
  }

  int subjectColumn() {
    return names.indexOf(names.stream().filter(Header::namesSubject).findFirst().orElseThrow());
  }

  /** Whether {@link SafeCsv} wrote the file, which says what a leading apostrophe means. */
  boolean ours() {
    return column(SafeCsv.MARK_COLUMN) >= 0;
  }

  /** -1 if there is none. */
  int column(String name) {
    return names.stream().filter(name::equalsIgnoreCase).findFirst().map(names::indexOf).orElse(-1);
  }

  boolean isRepeatedBy(List<String> cells) {
    return String.join("\n", cells).equalsIgnoreCase(String.join("\n", names));
  }
}
