package dev.cenotaph.proof;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.Json;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Checks an audit export in one pass. Its first line is a signed header that names the checkpoints
 * at both ends, and each stretch of entries is followed by the signed checkpoint that covers it.
 * The header vouches for those checkpoints, whichever keys signed them.
 */
public final class ExportCheck {
  /** A place in the chain. */
  public record Point(long checkpoint, String hash) {
    /** The place that a checkpoint, or the header of an export, ends at. */
    public static Point of(JsonNode signed) {
      return new Point(signed.path("checkpoint").asLong(), signed.path("hash").asText());
    }
  }

  /** A whole export. {@code positions} has the last position of each log that it reaches. */
  public record Result(JsonNode header, long entries, JsonNode positions) {}

  public static final int MAX_DOCUMENT_BYTES = 32 << 20;

  private static final byte[] CHECKPOINT = opening(DocumentType.CHECKPOINT);
  private static final byte[] HEADER = opening(DocumentType.AUDIT_EXPORT);

  private final Lines lines;
  private final KeyRing keys;
  private final @Nullable Point witness;
  private final Hasher checkpoints = Hashing.sha256().newHasher();
  private boolean witnessed;
  private long entries;

  private ExportCheck(InputStream export, KeyRing keys, @Nullable Point witness) {
    lines = new Lines(export);
    this.keys = keys;
    this.witness = witness;
  }

  /** Whether a stream, which must support marks, claims to be an export. It is left unread. */
  public static boolean isExport(InputStream in) throws IOException {
    in.mark(HEADER.length);
    byte[] start = in.readNBytes(HEADER.length);
    in.reset();
    return opens(start, HEADER);
  }

  /** What a key file lists for an export, a certificate or a checkpoint. It checks nothing. */
  public static String digestOf(InputStream in) throws IOException {
    return KeyRing.digest(Json.parse(firstDocument(in), ObjectNode.class));
  }

  /**
   * The place where an export, or a file with one checkpoint, ends. Its key may have been replaced,
   * since a forged place is one that no true chain passes through.
   */
  public static Point endOf(InputStream earlier, KeyRing keys) throws IOException {
    byte[] first = firstDocument(new BufferedInputStream(earlier));
    return Point.of(keys.signed(first, DocumentType.CHECKPOINT, DocumentType.AUDIT_EXPORT));
  }

  /** An export's header, or all of any other file, which may have been indented. */
  private static byte[] firstDocument(InputStream in) throws IOException {
    byte[] document = isExport(in) ? new Lines(in).next() : in.readNBytes(MAX_DOCUMENT_BYTES);
    return document == null ? new byte[0] : document;
  }

  /**
   * Throws {@link NotProvenException} at any gap, edit, reordering, addition or truncation.
   *
   * @param witness a place seen earlier, which the chain must pass through
   */
  public static Result verify(InputStream export, KeyRing keys, @Nullable Point witness)
      throws IOException {
    ExportCheck check = new ExportCheck(export, keys, witness);
    Result result;
    try {
      result = check.whole();
    } catch (NotProvenException e) {
      throw new NotProvenException("line " + check.lines.number() + ": " + e.getMessage());
    }
    // Last, so that an export which was changed is never merely unconfirmed.
    keys.confirm(result.header);
    return result;
  }

  private Result whole() throws IOException {
    JsonNode header = keys.signed(line(), DocumentType.AUDIT_EXPORT);
    Point end = Point.of(header);
    Point at = pass(Point.of(header.path("after")));
    JsonNode last = header;
    while (at.checkpoint < end.checkpoint) {
      last = stretchAfter(at);
      at = pass(Point.of(last));
    }
    require(at.equals(end), "the chain does not end where the header says");
    String digest = checkpoints.hash().toString();
    // A header from 0.2.0 or earlier has none.
    require(
        header.path("checkpoints_sha256").asText(digest).equals(digest),
        "a checkpoint was changed and signed again");
    require(lines.next() == null, "something was added after the last checkpoint");
    require(witness == null || witnessed, "the export does not reach the earlier checkpoint");
    return new Result(header, entries, last.path("positions"));
  }

  /** Reads up to the next checkpoint, and gives it. */
  private JsonNode stretchAfter(Point previous) throws IOException {
    long firstLine = lines.number() + 1;
    Link link = new Link(previous.hash);
    byte[] line = line();
    for (; !opens(line, CHECKPOINT); line = line()) {
      link.add(line);
      entries++;
    }
    JsonNode checkpoint = keys.signed(line, DocumentType.CHECKPOINT);
    checkpoints.putBytes(line);
    Point claimed = Point.of(checkpoint);
    require(
        claimed.checkpoint == previous.checkpoint + 1,
        String.format(
            Locale.ROOT,
            "checkpoint %d follows checkpoint %d",
            claimed.checkpoint,
            previous.checkpoint));
    require(
        claimed.hash.equals(link.hash()),
        String.format(
            Locale.ROOT,
            "an entry from line %d on was changed, moved, added or removed",
            firstLine));
    return checkpoint;
  }

  private Point pass(Point point) {
    if (witness != null && witness.checkpoint == point.checkpoint) {
      require(witness.equals(point), "the log was rewritten since the earlier checkpoint");
      witnessed = true;
    }
    return point;
  }

  private byte[] line() throws IOException {
    byte[] line = lines.next();
    if (line == null) {
      throw new NotProvenException("the file is cut short before its last checkpoint");
    }
    return line;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new NotProvenException(otherwise);
    }
  }

  /**
   * The bytes with which a document of this type starts. No audit entry starts with them, because
   * an entry's type has no dot.
   */
  private static byte[] opening(DocumentType documentType) {
    return ("{\"type\":\"" + documentType.type + "\"").getBytes(US_ASCII);
  }

  private static boolean opens(byte[] line, byte[] opening) {
    return Arrays.equals(
        line, 0, Math.min(line.length, opening.length), opening, 0, opening.length);
  }
}
