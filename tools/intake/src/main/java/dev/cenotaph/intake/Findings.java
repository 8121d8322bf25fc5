package dev.cenotaph.intake;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cenotaph.intake.SubjectFile.Entry;
import dev.cenotaph.intake.SubjectFile.Remark;
import dev.cenotaph.protocol.Ids;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Judges the cells that should hold ids, and collects what is found on each line. */
final class Findings {
  private static final int REMARKS_KEPT = 1000;
  private static final int CHARS_QUOTED = 60;
  private static final int CONFIRMATION_CHARS = 8;

  /**
   * The form ="text", which tells a spreadsheet that a cell is text. An id in this form is taken
   * without question.
   */
  private static final Pattern LITERAL = Pattern.compile("=\"([^\"]+)\"");

  private final List<Entry> entries = new ArrayList<>();
  private final List<Remark> notes = new ArrayList<>();
  private final List<Remark> flaws = new ArrayList<>();
  private final List<Remark> questions = new ArrayList<>();
  private final Hasher asked = Hashing.sha256().newHasher();
  private final Map<String, Integer> firstLines = new HashMap<>();

  /** The ids that were not marked as text, and so are also checked as a whole list. */
  private final List<String> plain = new ArrayList<>();

  /** The lines that are rows of a file that {@link SafeCsv} wrote, whose ids may be of any kind. */
  private final BitSet ownRows = new BitSet();

  /** For each id, its first row that the operator did not choose, and the cell that decided. */
  private final Map<String, Remark> leftOut = new HashMap<>();

  private int lastPlainLine;
  private boolean titleLikeId;
  private int flawCount;

  /** The start of some text, with nothing in it that a terminal would act on. */
  static String quote(String text) {
    return '"' + Ascii.truncate(text, CHARS_QUOTED, "...").replaceAll("\\p{C}", "?") + '"';
  }

  void cell(int line, String cell) {
    if (!takeLiteral(line, cell)) {
      SuspectIds.about(cell)
          .ifPresentOrElse(doubt -> doubt(line, cell, doubt), () -> takePlain(line, cell));
    }
  }

  /** A cell that only a spreadsheet can have spoilt. */
  void ownCell(int line, String cell) {
    ownRows.set(line);
    cell(line, cell);
  }

  IdFamilies families() {
    return new IdFamilies(Lists.transform(entries, Entry::subject));
  }

  /** A cell that its row casts doubt on, which is taken only if it is marked as text. */
  void doubtful(int line, String cell, String doubt) {
    if (!takeLiteral(line, cell)) {
      doubt(line, cell, doubt);
    }
  }

  /** Whether some id so far is a capitalised word, as a title would be. */
  boolean hasTitleLikeId() {
    return titleLikeId;
  }

  /** Takes a cell that is marked as text, and says whether it was. */
  boolean takeLiteral(int line, String cell) {
    Matcher literal = LITERAL.matcher(cell);
    if (literal.matches()) {
      exactly(line, literal.group(1));
    }
    return literal.matches();
  }

  private void takePlain(int line, String id) {
    if (exactly(line, id)) {
      plain.add(id);
      lastPlainLine = line;
      titleLikeId |= SuspectIds.isTitle(id);
    }
  }

  /** Takes an id as it stands, and says whether it is valid. */
  boolean exactly(int line, String id) {
    String flaw = Ids.flaw(id);
    if (flaw == null) {
      entries.add(new Entry(line, id, firstLines.putIfAbsent(id, line)));
    } else {
      flaw(line, quote(id) + " is no subject id: an id " + flaw);
    }
    return flaw == null;
  }

  /** A row that was not chosen. Its cell is not judged, so it stands for each id that it may be. */
  void leaveOut(int line, String cell, String why) {
    Matcher literal = LITERAL.matcher(cell);
    Remark row = new Remark(line, why);
    leftOut.putIfAbsent(literal.matches() ? literal.group(1) : cell, row);
    leftOut.putIfAbsent(SafeCsv.unguard(cell), row);
  }

  void note(int line, String text) {
    if (notes.size() < REMARKS_KEPT) {
      notes.add(new Remark(line, text));
    }
  }

  void flaw(int line, String text) {
    if (++flawCount <= REMARKS_KEPT) {
      flaws.add(new Remark(line, text));
    }
  }

  /**
   * Asks what only the operator knows.
   *
   * @param about what a yes covers, which is all that the operator is shown
   */
  void ask(int line, String about, String question) {
    asked.putInt(about.length()).putUnencodedChars(about);
    questions.add(new Remark(line, question));
  }

  SubjectFile finish(boolean hasHeader, @Nullable String confirmed) {
    for (String id : SuspectIds.rounded(plain)) {
      doubt(lineOf(id), id, "may have lost every digit after the 15th in a spreadsheet");
    }
    if (flawCount == 0) {
      doubtCounts();
    }
    if (flawCount == 0
        && !plain.isEmpty()
        && lastPlainLine == entries.get(entries.size() - 1).line()
        && SuspectIds.endsInTotal(Lists.transform(entries, Entry::subject))) {
      doubt(
          lastPlainLine, plain.get(plain.size() - 1), "is the count or total of the ids above it");
    }
    if (!hasHeader && !plain.isEmpty() && lineOf(plain.get(0)) == entries.get(0).line()) {
      String first = plain.get(0);
      if (SuspectIds.standsOut(first, plain.subList(1, plain.size()))) {
        flaw(
            lineOf(first),
            quote(first)
                + " is unlike the ids below it. If it is a heading, "
                + SuspectIds.NAME_THE_COLUMN
                + "; if it is an id, add the line \"subject\" above it");
      }
    }
    if (flawCount == 0) {
      new IdFamilies(plain)
          .strays().stream()
              .filter(id -> !ownRows.get(lineOf(id)))
              .forEach(
                  id ->
                      doubt(
                          lineOf(id),
                          id,
                          "is unlike the other ids, and may be a second heading or a remark"));
    }
    leftOut.forEach(this::refuseIfAlsoChosen);
    String confirmation = null;
    if (flawCount == 0 && !entries.isEmpty() && !questions.isEmpty()) {
      String word = asked.hash().toString().substring(0, CONFIRMATION_CHARS);
      if (!word.equals(confirmed)) {
        confirmation = word;
        questions.forEach(question -> flaw(question.line(), question.text()));
      }
    }
    notes.sort(Comparator.comparingInt(Remark::line));
    flaws.sort(Comparator.comparingInt(Remark::line));
    return new SubjectFile(
        flawCount == 0 ? entries : List.of(), notes, flaws, flawCount, confirmation);
  }

  /**
   * Only the operator knows which of a subject's rows counts, such as a request or its withdrawal.
   */
  private void refuseIfAlsoChosen(String id, Remark row) {
    Integer chosen = firstLines.get(id);
    if (chosen != null) {
      flaw(
          row.line(),
          ("%s is left out here, with %s, but is chosen on line %s. Delete their chosen rows to"
                  + " spare them, or their other rows to erase them")
              .formatted(quote(id), quote(row.text()), chosen));
    }
  }

  /** It compares each id with the rest, so it means something only if all of them were read. */
  private void doubtCounts() {
    for (String id : SuspectIds.counts(plain)) {
      doubt(lineOf(id), id, "is unlike the other ids, and may count them");
    }
  }

  private void doubt(int line, String id, String doubt) {
    flaw(line, "%s %s. If it is the id, write =%s".formatted(quote(id), doubt, quote(id)));
  }

  private int lineOf(String id) {
    return Objects.requireNonNull(firstLines.get(id));
  }
}
