package dev.cenotaph.cli.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.cenotaph.proof.ExportCheck.MAX_DOCUMENT_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.proof.CertificateWords;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.NotProvenException;
import dev.cenotaph.proof.ReportFile;
import dev.cenotaph.proof.UnconfirmedException;
import dev.cenotaph.protocol.Json;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = {
      "Check a certificate, a report, a checkpoint or an audit export, with no cluster.",
      "Exits with 1 if anything in it was changed, or its key is not in the key file.",
      "Exits with 8 if a replaced key signed it off the record, so that it may be true or forged."
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cenotaph verify certificate.json --key public-key.pem",
      "  cenotaph verify audit.jsonl --key public-key.pem --extends checkpoint.json"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class VerifyCommand implements Callable<Integer> {

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "What to check.")
  Path file;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's public key, as PEM, from a source that you trust.")
  Path keyFile;

  @Option(
      names = "--extends",
      paramLabel = "FILE",
      description = "An earlier checkpoint or export, whose history this export must continue.")
  @Nullable Path earlier;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean json;

  private record Verdict(boolean valid, boolean unconfirmed, @Nullable String type, String detail) {
    /** For a document that has passed. The text begins with what kind it is. */
    static Verdict of(JsonNode document, String text) {
      return new Verdict(true, false, document.path("type").asText(), "Valid " + text);
    }
  }

  @Override
  public Integer call() throws IOException {
    try (InputStream key = open(keyFile);
        InputStream in = open(file)) {
      report(check(in, KeyRing.fromPem(new String(whole(key), ISO_8859_1))));
      return 0;
    } catch (NotProvenException e) {
      boolean unconfirmed = e instanceof UnconfirmedException;
      if (json) {
        report(new Verdict(false, unconfirmed, null, String.valueOf(e.getMessage())));
      }
      throw unconfirmed
          ? new Failure(Failure.Kind.UNCONFIRMED, file + " is UNCONFIRMED: " + e.getMessage())
          : new Failure(Failure.Kind.FAILED, file + " is REJECTED: " + e.getMessage());
    }
  }

  private Verdict check(InputStream in, KeyRing keys) throws IOException {
    if (ExportCheck.isExport(in)) {
      return checkExport(in, keys);
    }
    checkArgument(earlier == null, "--extends is for an audit export, and %s is not one", file);
    JsonNode document =
        ReportFile.isReport(in)
            ? ReportFile.verify(in, keys)
            : keys.verify(
                whole(in), DocumentType.CERTIFICATE, DocumentType.CHECKPOINT, DocumentType.REPORT);
    String type = document.path("type").asText();
    if (type.equals(DocumentType.REPORT.type)) {
      return Verdict.of(document, ReportFile.summary(document));
    }
    if (type.equals(DocumentType.CHECKPOINT.type)) {
      String text = "checkpoint %s, made at %s. It is not a certificate.";
      return Verdict.of(
          document, text.formatted(document.path("checkpoint"), document.path("at").asText()));
    }
    CertificateWords words = new CertificateWords(document);
    List<String> lines = new ArrayList<>();
    lines.add("certificate, issued at " + document.path("issued_at").asText() + ".");
    lines.add(words.summary());
    lines.addAll(words.cautions());
    lines.addAll(words.copies());
    lines.addAll(words.coverage());
    lines.addAll(words.since());
    lines.addAll(words.backups());
    return Verdict.of(document, String.join("\n", lines));
  }

  private Verdict checkExport(InputStream in, KeyRing keys) throws IOException {
    ExportCheck.Point witness = null;
    if (earlier != null) {
      try (InputStream held = open(earlier)) {
        witness = ExportCheck.endOf(held, keys);
      } catch (NotProvenException e) {
        throw new NotProvenException("the earlier file, " + earlier + ": " + e.getMessage());
      }
    }
    ExportCheck.Result result = ExportCheck.verify(in, keys, witness);
    JsonNode header = result.header();
    long after = header.path("after").path("checkpoint").asLong();
    return Verdict.of(
        header,
        String.format(
            Locale.ROOT,
            "audit export, made at %s: %d entries from %s to checkpoint %s, with no gap or change.",
            header.path("at").asText(),
            result.entries(),
            after == 0 ? "the beginning" : "after checkpoint " + after,
            header.path("checkpoint")));
  }

  private void report(Verdict verdict) throws IOException {
    spec.commandLine()
        .getOut()
        .println(json ? Json.MAPPER.writeValueAsString(verdict) : verdict.detail);
  }

  private static byte[] whole(InputStream in) throws IOException {
    byte[] bytes = in.readNBytes(MAX_DOCUMENT_BYTES + 1);
    checkArgument(bytes.length <= MAX_DOCUMENT_BYTES, "A key or certificate has at most 32 MiB");
    return bytes;
  }

  /** A FileInputStream, because Files.newInputStream cannot be buffered on a pipe. */
  static InputStream open(Path path) throws IOException {
    checkArgument(Files.isReadable(path) && !Files.isDirectory(path), "Cannot read %s", path);
    return new BufferedInputStream(new FileInputStream(path.toFile()));
  }
}
