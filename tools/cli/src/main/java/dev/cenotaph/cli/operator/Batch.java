package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import dev.cenotaph.intake.SubjectFile;
import dev.cenotaph.intake.SubjectFile.Remark;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The subjects of one command, each once and in order, with the lines that name them. */
final class Batch {
  private static final int MAX_MIB = 128;
  private static final int MAX_LINES = 2_000_000;
  private static final int REMARKS_SHOWN = 50;

  private final Map<String, List<Integer>> lines = new LinkedHashMap<>();
  private @Nullable String questions;

  Batch(List<String> named) {
    named.forEach(subject -> lines.put(Ids.subject(subject), new ArrayList<>()));
  }

  /**
   * Says what it left unread. If any line is wrong, throws an exception that names the lines.
   *
   * @param mayAsk whether the caller will put the file's {@link #questions} to the operator
   */
  void add(Path path, SubjectFile.Hints hints, boolean mayAsk, PrintWriter notes)
      throws IOException {
    byte[] content = bytes(path);
    SubjectFile file = SubjectFile.parse(content, MAX_LINES, hints);
    if (file.confirmation() != null) {
      questions =
          ("%s raises questions:\n  %s\nIf only some rows ask for an erasure, choose them with"
                  + " --where 'COLUMN=VALUE'. The value * takes any. --confirm %s says yes to all, for these values alone.")
              .formatted(
                  path,
                  file.flaws().stream().map(Remark::describe).collect(Collectors.joining("\n  ")),
                  file.confirmation());
      checkArgument(mayAsk, "Nothing was erased, because %s", questions);
      file = SubjectFile.parse(content, MAX_LINES, hints.confirming(file.confirmation()));
    }
    checkArgument(
        file.flawCount() == 0,
        "%s has %s bad line(s), so nothing was erased:\n  %s%s",
        path,
        file.flawCount(),
        describe(file.flaws(), "\n  "),
        file.flawCount() > REMARKS_SHOWN ? "\n  ..." : "");
    if (!file.notes().isEmpty()) {
      notes.println(describe(file.notes(), "\n"));
    }
    for (SubjectFile.Entry entry : file.entries()) {
      lines.computeIfAbsent(entry.subject(), unused -> new ArrayList<>(1)).add(entry.line());
    }
  }

  /** What only the operator can say about the file, and has not said yet. */
  Optional<String> questions() {
    return Optional.ofNullable(questions);
  }

  List<String> subjects() {
    return List.copyOf(lines.keySet());
  }

  List<Integer> linesOf(String subject) {
    return lines.getOrDefault(subject, List.of());
  }

  private static byte[] bytes(Path path) throws IOException {
    checkArgument(Files.exists(path) && !Files.isDirectory(path), "%s: no such file", path);
    try (InputStream in = Files.newInputStream(path)) {
      byte[] content = ByteStreams.limit(in, MAX_MIB << 20).readAllBytes();
      checkArgument(in.read() < 0, "A file may have %s MiB; split it.", MAX_MIB);
      return content;
    }
  }

  private static String describe(List<Remark> remarks, String separator) {
    return remarks.stream()
        .limit(REMARKS_SHOWN)
        .map(Remark::describe)
        .collect(Collectors.joining(separator));
  }
}
