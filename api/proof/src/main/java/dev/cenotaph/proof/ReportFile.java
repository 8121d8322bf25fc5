package dev.cenotaph.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A month's report as CSV. Its last row has the signed totals in base64, and they have the digest
 * of every byte before that row.
 */
public final class ReportFile {
  public static final List<String> COLUMNS =
      List.of(
          "erasure_id",
          "subject",
          "ticket",
          "received_at",
          "due_at",
          "first_answered_at",
          "outcome",
          "state",
          "rows_kept",
          "lapses");

  private static final byte[] BEGINNING =
      "\"erasure_id\",\"subject\",\"ticket\",\"received_at\"".getBytes(UTF_8);

  /** The console puts a byte-order mark before the file, for spreadsheets. It is not signed. */
  private static final byte[] MARK = "\uFEFF".getBytes(UTF_8);

  private static final Pattern LAST_ROW = Pattern.compile("\"signed\",\"([A-Za-z0-9+/=]+)\"\r\n");
  private static final int LONGEST_ROW = 1 << 16;

  private ReportFile() {}

  public static byte[] lastRow(JsonNode signed) {
    String encoded = Base64.getEncoder().encodeToString(signed.toString().getBytes(UTF_8));
    return ("\"signed\",\"" + encoded + "\"\r\n").getBytes(UTF_8);
  }

  /** It leaves the stream, which must support marks, where it was. */
  public static boolean isReport(InputStream in) throws IOException {
    in.mark(MARK.length + BEGINNING.length);
    if (!Arrays.equals(in.readNBytes(MARK.length), MARK)) {
      in.reset();
    }
    byte[] first = in.readNBytes(BEGINNING.length);
    in.reset();
    return Arrays.equals(first, BEGINNING);
  }

  /** Gives the signed totals. */
  public static JsonNode verify(InputStream file, KeyRing keys) throws IOException {
    PushbackInputStream in = new PushbackInputStream(file, MARK.length);
    byte[] first = in.readNBytes(MARK.length);
    if (!Arrays.equals(first, MARK)) {
      in.unread(first);
    }
    Hasher before = Hashing.sha256().newHasher();
    ByteArrayOutputStream row = new ByteArrayOutputStream();
    boolean ended = false;
    for (int next = in.read(); next >= 0; next = in.read()) {
      if (ended || row.size() > LONGEST_ROW) {
        before.putBytes(row.toByteArray());
        row.reset();
      }
      row.write(next);
      ended = next == '\n';
    }
    Matcher last = LAST_ROW.matcher(row.toString(UTF_8));
    if (!last.matches() || !BaseEncoding.base64().canDecode(last.group(1))) {
      throw new NotProvenException("it does not end with its signed totals");
    }
    JsonNode signed = keys.verify(BaseEncoding.base64().decode(last.group(1)), DocumentType.REPORT);
    if (!signed.path("rows_sha256").asText().equals(before.hash().toString())) {
      throw new NotProvenException("its rows are not those that were signed");
    }
    return signed;
  }

  /** The signed totals in words. It follows "a" or "the". */
  public static String summary(JsonNode report) {
    return ("report for %s, issued at %s.\n%s received: %s answered in time, %s late, %s open,"
            + " %s held, %s waiting, %s cancelled and %s undated.\nRows are kept for %s, and had come back for %s.%s")
        .formatted(
            report.path("month").asText(),
            report.path("issued_at").asText(),
            report.path("received"),
            report.path("answered_in_time"),
            report.path("late"),
            report.path("open"),
            report.path("held"),
            report.path("waiting"),
            report.path("cancelled"),
            report.path("undated"),
            report.path("retained"),
            report.path("lapsed"),
            report.path("authority_recovered").asBoolean()
                ? "\nThe authority has been recovered, which may have lost requests or moved their dates."
                : "");
  }
}
