package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A person's identifier, such as an e-mail address. It comes from standard input, so that it is in
 * no shell's history or list of processes, and no message quotes it.
 */
final class DirectoryLookup {
  private static final int MAX_BYTES = 1024;

  private final String kind;
  private final String value;

  private DirectoryLookup(String kind, String value) {
    this.kind = kind;
    this.value = value;
  }

  /** It reads no further than the line's end, since the answer to a question may follow. */
  static DirectoryLookup read(String kind, InputStream in, PrintWriter prompts) throws IOException {
    return read(kind, in, prompts, "");
  }

  /**
   * With no question to answer, a second line would be a second person who was not erased. A pipe
   * may bring it at any time, so that is read to its end. A terminal has pasted lines at once.
   */
  static DirectoryLookup readAlone(
      String kind, InputStream in, boolean terminal, PrintWriter prompts) throws IOException {
    DirectoryLookup person = read(kind, in, prompts, terminal ? "" : ", and end the input");
    int most = terminal ? Math.min(MAX_BYTES, in.available()) : MAX_BYTES;
    checkArgument(new String(in.readNBytes(most), UTF_8).isBlank(), "Give one %s at a time", kind);
    return person;
  }

  private static DirectoryLookup read(String kind, InputStream in, PrintWriter prompts, String hint)
      throws IOException {
    checkArgument(
        StoreSpec.isName(kind),
        "--by takes a kind, such as email. The value goes on standard input");
    if (in.available() == 0) {
      prompts.println("Enter the " + kind + hint + ":");
      prompts.flush();
    }
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
      checkArgument(line.size() < MAX_BYTES, "The %s has over %s bytes", kind, MAX_BYTES);
      line.write(next);
    }
    String value = line.toString(UTF_8).strip();
    checkArgument(!value.isEmpty(), "Give the %s on standard input", kind);
    return new DirectoryLookup(kind, value);
  }

  List<String> subjects(HttpApi api, String ticket, boolean literalIds) throws IOException {
    checkArgument(!isIn(ticket), "The ticket is kept for good, so it must not hold the %s", kind);
    List<String> subjects =
        ErasureText.names(
            api.post("/v1/resolve", Map.of("kind", kind, "value", value)).path("subjects"));
    if (subjects.isEmpty()) {
      throw new Failure(
          Failure.Kind.REFUSED,
          "The directory knows no subject with this " + kind + ", so nothing was erased.");
    }
    if (!literalIds && subjects.stream().anyMatch(this::isIn)) {
      throw new Failure(
          Failure.Kind.REFUSED,
          "A subject's id holds the "
              + kind
              + " itself, and an erased id is kept for good. Nothing was erased. To go on, add --literal-ids.");
    }
    return subjects;
  }

  private boolean isIn(String text) {
    return text.toLowerCase(Locale.ROOT).contains(value.toLowerCase(Locale.ROOT));
  }
}
