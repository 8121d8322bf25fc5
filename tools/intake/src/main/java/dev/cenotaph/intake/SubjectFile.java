package dev.cenotaph.intake;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a file of subjects says: one id a line, or CSV with a column of ids. A file with a flaw
 * gives no entries, so that no caller can erase a part of it.
 *
 * @param entries one for each line that names a subject, in order
 * @param notes what was left unread, such as a title
 * @param flaws the first of the lines that are wrong or ambiguous
 * @param flawCount how many of those there are in all
 * @param confirmation if the only flaws are questions that the file cannot answer, the word with
 *     which the operator says yes to them. It fits no file that raises other questions.
 */
public record SubjectFile(
    List<Entry> entries,
    List<Remark> notes,
    List<Remark> flaws,
    int flawCount,
    @Nullable String confirmation) {

  /** Where a byte-order mark joins nothing: at either end of a line, or inside its first quote. */
  private static final Pattern OUTER_MARK =
      Pattern.compile("(?m)^\uFEFF+|(?<=^\uFEFF?\")\uFEFF|\uFEFF$");

  /** Lines count from 1. {@code repeatOf} is the earlier line with the same subject. */
  public record Entry(int line, String subject, @Nullable Integer repeatOf) {}

  /**
   * What the operator says about a file.
   *
   * @param column the heading of the ids, or null to look for {@code subject}
   * @param multilineCells whether lines inside a cell's quotes are that cell's, even if they could
   *     be rows
   * @param where the rows to take, each as {@code COLUMN=VALUE}. A row needs one of the values of
   *     every column that is named, and {@code *} is any value.
   * @param confirmation the one that an earlier reading gave
   */
  public record Hints(
      @Nullable String column,
      boolean multilineCells,
      List<String> where,
      @Nullable String confirmation) {
    public static final Hints NONE = new Hints(null, false, List.of(), null);

    public Hints confirming(@Nullable String word) {
      return new Hints(column, multilineCells, where, word);
    }
  }

  public record Remark(int line, String text) {
    public String describe() {
      return "line " + line + ": " + text;
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if this is not text, or has too many lines or too long
   * a one.
   */
  public static SubjectFile parse(byte[] content, int maxLines, Hints hints) {
    String column = hints.column();
    checkArgument(column == null || !column.isBlank(), "A column's name cannot be empty.");
    String text = new String(content, UTF_8);
    checkArgument(
        text.indexOf('\0') < 0,
        "This is not UTF-8 text; it may be a workbook or UTF-16. Save it as \"CSV UTF-8\".");
    List<String> lines =
        (text.contains("\uFEFF") ? OUTER_MARK.matcher(text).replaceAll("") : text)
            .lines()
            .limit(maxLines + 1L)
            .toList();
    checkArgument(lines.size() <= maxLines, "A file may have %s lines; split it.", maxLines);
    for (int i = 0; i < lines.size(); i++) {
      checkArgument(
          lines.get(i).length() <= Rows.MAX_CHARS,
          "Line %s has more than %s characters. Put each id on a line of its own.",
          i + 1,
          Rows.MAX_CHARS);
    }
    return new LayoutReader(lines, hints, text.endsWith("\n") || text.endsWith("\r")).result();
  }
}
