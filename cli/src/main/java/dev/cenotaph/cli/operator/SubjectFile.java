package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A file of subject ids, one a line. */
final class SubjectFile {
  private static final int FLAWS_SHOWN = 10;
  private static final Splitter CELLS = Splitter.onPattern("[,;\t\"\uFEFF]").trimResults();

  private SubjectFile() {}

  /** The ids, in order. If any line is wrong, throws an exception that names the lines. */
  static List<String> read(Path file) throws IOException {
    checkArgument(Files.exists(file), "%s: no such file", file);
    List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
    List<String> subjects = new ArrayList<>();
    List<String> flaws = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty()) {
        continue;
      }
      // A CSV file's heading and rows are valid ids too, and erasing them could not be undone.
      checkArgument(
          CELLS.splitToStream(line).noneMatch("subject"::equalsIgnoreCase),
          "%s: line %s looks like the heading of a CSV file; give one id a line and nothing else",
          file,
          i + 1);
      String flaw = Ids.flaw(line);
      if (flaw == null) {
        subjects.add(line);
      } else {
        flaws.add("line " + (i + 1) + ": a subject id " + flaw);
      }
    }
    checkArgument(
        flaws.isEmpty(),
        "%s has %s bad line(s), so nothing was erased:\n  %s",
        file,
        flaws.size(),
        flaws.stream().limit(FLAWS_SHOWN).collect(Collectors.joining("\n  ")));
    return subjects;
  }
}
