package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.RowCounts;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.intake.SafeCsv;
import dev.cenotaph.intake.SubjectFile;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Limits;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = {
      "Erase subjects from every store. This cannot be undone.",
      "It shows the rows that would go and asks first. Erasing a subject again is safe, and gives the same erasure."
    },
    footer = {
      "  cenotaph erase cus-1042 --ticket DSR-311 --due 2027-03-01 --dir run",
      "  cenotaph erase --by email --dir run",
      "  cenotaph erase --file requests.csv --dry-run --dir run",
      "  cenotaph erase --file requests.csv --yes --wait --report results.csv --dir run",
      "  cenotaph erase --file export.csv --where Status=approved --where Type=erasure --dir run",
      "  cenotaph erase --dir run -- -id-that-starts-with-a-hyphen"
    })
public final class EraseCommand extends ClusterCommand {
  private static final int PREVIEWS_SHOWN = 50;
  static final int PREVIEWS_PER_CALL = 500;

  /** Counting is far slower than erasing, and the question should not take minutes to come. */
  private static final int PREVIEWS_BEFORE_ASKING = 5000;

  @Parameters(paramLabel = "SUBJECT", description = "The ids of the subjects.")
  List<String> named = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "F",
      description = "A file with one id a line, or CSV with a column of ids.")
  @Nullable Path file;

  @Option(
      names = "--column",
      paramLabel = "NAME",
      description = "The heading of the file's ids. Default: \"subject\".")
  @Nullable String column;

  @Option(
      names = "--where",
      paramLabel = "COLUMN=VALUE",
      description =
          "Take only the file's rows with this value. Repeat it for other columns, or for other values of one column. * is any value.")
  List<String> where = new ArrayList<>();

  @Option(
      names = "--confirm",
      paramLabel = "CODE",
      description =
          "Say yes to the questions about the file's other columns and its last line. They end with the code, which stays the same while they do.")
  @Nullable String confirmation;

  @Option(
      names = "--multiline-cells",
      description = "Take lines inside a cell's quotes as that cell's, even if they could be rows.")
  boolean multilineCells;

  @Option(
      names = "--include-reopened",
      description =
          "Also erase subjects that were erased once and then reopened. With --file or --yes they are left alone by default, because the request may be older than their return. Run again with --yes and the same ticket, it spares those who have returned since.")
  boolean includeReopened;

  @Option(
      names = "--by",
      paramLabel = "KIND",
      description =
          "Read an identifier of this kind, such as email, from standard input, and erase the subjects that the directory has for it.")
  @Nullable String by;

  @Option(
      names = "--literal-ids",
      description =
          "Erase ids that look like e-mail addresses, even if no store has a row of them.")
  boolean literalIds;

  @Option(names = "--ticket", paramLabel = "TEXT", description = "A reference to keep with them.")
  String ticket = "";

  @Option(
      names = "--due",
      paramLabel = "DATE",
      description = "A date (its end, in UTC) or an RFC 3339 time. Default: in 30 days.")
  @Nullable String due;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not preview or ask.")
  boolean yes;

  @Option(names = "--dry-run", description = "Show every subject's rows, and erase nothing.")
  boolean dryRun;

  @Option(
      names = "--wait",
      description =
          "Return once any grace period is over and every store has confirmed. Exits with 7 if one keeps rows by rule, and with 9 if one is not fenced.")
  boolean waitUntilComplete;

  @Option(names = "--timeout-s", paramLabel = "N", description = "Wait, but for N seconds at most.")
  @Nullable Integer timeoutS;

  @Option(names = "--report", paramLabel = "F", description = "Write each line's result as CSV.")
  @Nullable Path report;

  private boolean ticketIsMadeUp;

  @Override
  protected void run() throws IOException, InterruptedException, ExecutionException {
    checkArgument(timeoutS == null || timeoutS >= 0, "--timeout-s cannot be negative");
    checkArgument(report == null || !dryRun, "--dry-run has no results to --report");
    checkArgument(column == null || file != null, "--column needs a --file");
    checkArgument(where.isEmpty() || file != null, "--where needs a --file");
    checkArgument(confirmation == null || file != null, "--confirm needs a --file");
    Instant dueAt = due == null ? null : DueCommand.parse(due);
    Batch batch = batch();
    if (dueAt != null && dueAt.isBefore(Instant.now())) {
      progress()
          .println(
              "Warning: the due date "
                  + due
                  + " has passed, so these requests will count as late.");
    }
    if (dryRun) {
      preview(batch.subjects()).forEach(counts -> print(counts, counts.describe()));
      batch.questions().ifPresent(progress()::println);
      return;
    }
    ListCheck check = new ListCheck(httpApi(), batch, progress());
    boolean screened =
        !literalIds
            && (file != null || batch.subjects().size() > Limits.SUBJECTS_PER_CALL)
            && check.requireNoAddress();
    Map<String, Long> generations = generations(batch, check);
    // The report is opened first, so that a bad path stops the command while nothing is erased.
    try (Writer out =
            report == null
                ? Writer.nullWriter()
                : new BufferedWriter(
                    new OutputStreamWriter(
                        PrivateFiles.newOutputStream(report), StandardCharsets.UTF_8));
        CenotaphClient client = client()) {
      BatchErasure erasure =
          new BatchErasure(
              client.authority(),
              client
                  .authority()
                  .batch(batch.subjects().size(), ticket, dueAt, literalIds || screened)
                  .respondingAsync(),
              batch,
              progress());
      SafeCsv csv = new SafeCsv(out, Verdict.COLUMNS);
      try (ExitGuard ignored = new ExitGuard(() -> finishReport(erasure, csv, out))) {
        erasure.send(subject -> generations.getOrDefault(subject, Generations.FIRST));
        if (waits()) {
          erasure.await(httpApi(), timeoutS);
        } else {
          erasure.linger(httpApi());
        }
        conclude(erasure, csv);
      }
    }
  }

  /** However the command ends, by Ctrl-C too, the report has every line. */
  private void finishReport(BatchErasure erasure, SafeCsv csv, Writer out) {
    if (report != null) {
      erasure.reportRest(verdict -> Io.run(() -> verdict.writeTo(csv)));
      Io.run(out::flush);
    }
  }

  /** A reopened subject is erased only if the operator has named and seen it, or says to. */
  private Map<String, Long> generations(Batch batch, ListCheck check) throws IOException {
    Map<String, Long> previewed = yes ? Map.of() : ask(batch);
    if (!includeReopened) {
      return file == null ? previewed : Map.of();
    }
    Map<String, Long> generations = new HashMap<>(check.reopened(ticketIsMadeUp ? "" : ticket));
    generations.putAll(previewed);
    return generations;
  }

  private Batch batch() throws IOException {
    if (by != null) {
      checkArgument(
          named.isEmpty() && file == null,
          "--by reads standard input, and takes no subject or --file");
      DirectoryLookup person =
          yes || dryRun
              ? DirectoryLookup.readAlone(by, System.in, ProgressBar.onTerminal(), progress())
              : DirectoryLookup.read(by, System.in, progress());
      List<String> subjects = person.subjects(httpApi(), ticket, literalIds);
      if (ticket.isEmpty() && !dryRun) {
        ticket = "request-" + UUID.randomUUID();
        ticketIsMadeUp = true;
        progress().println("The ticket is " + ticket + ".");
      }
      return new Batch(subjects);
    }
    Batch batch = new Batch(named);
    if (file != null) {
      SubjectFile.Hints hints = new SubjectFile.Hints(column, multilineCells, where, confirmation);
      batch.add(file, hints, dryRun || !yes, progress());
      checkArgument(
          report == null || !Files.exists(report) || !Files.isSameFile(file, report),
          "--report would overwrite the --file");
    }
    checkArgument(
        !batch.subjects().isEmpty(), "Name at least one subject, or a --file that holds one");
    return batch;
  }

  /** Gives the generations of those that were previewed. */
  private Map<String, Long> ask(Batch batch) throws IOException {
    List<String> subjects = batch.subjects();
    List<RowCounts> all =
        preview(subjects.subList(0, Math.min(subjects.size(), PREVIEWS_BEFORE_ASKING)));
    // Second erasures and warnings are listed first, so that a long list cannot hide them.
    all.stream()
        .sorted(
            Comparator.comparing(
                    (RowCounts counts) -> !counts.reopened() || (file != null && !includeReopened))
                .thenComparing(counts -> counts.warnings().isEmpty()))
        .limit(PREVIEWS_SHOWN)
        .forEach(counts -> remarks().println(counts.describe()));
    if (all.size() > PREVIEWS_SHOWN) {
      remarks()
          .printf(
              Locale.ROOT, "... and %,d more; --dry-run shows all.%n", all.size() - PREVIEWS_SHOWN);
    }
    if (all.size() > 1) {
      remarks().println(RowCounts.summarise(all));
    }
    if (all.size() < subjects.size()) {
      remarks()
          .printf(Locale.ROOT, "The other %,d were NOT counted.%n", subjects.size() - all.size());
    }
    batch.questions().ifPresent(remarks()::println);
    confirm(
        "%s %s from every store? This cannot be undone."
            .formatted(
                batch.questions().isPresent() ? "Say yes to all, and erase" : "Erase",
                subjects.size() == 1 ? subjects.get(0) : subjects.size() + " subjects"));
    return all.stream().collect(toMap(RowCounts::subject, RowCounts::generation));
  }

  private List<RowCounts> preview(List<String> subjects) throws IOException {
    HttpApi api = httpApi();
    ProgressBar bar = new ProgressBar(progress(), "counted", subjects.size());
    List<RowCounts> counts = new ArrayList<>();
    for (List<String> part : Lists.partition(subjects, PREVIEWS_PER_CALL)) {
      counts.addAll(RowCounts.of(api, part));
      bar.advance(part.size());
    }
    return counts;
  }

  private void conclude(BatchErasure erasure, SafeCsv csv) throws IOException {
    Multiset<String> states = HashMultiset.create();
    AtomicInteger foundNowhere = new AtomicInteger();
    AtomicInteger retained = new AtomicInteger();
    AtomicInteger unacknowledged = new AtomicInteger();
    erasure.report(
        httpApi(),
        verdict -> {
          if (report != null) {
            Io.run(() -> verdict.writeTo(csv));
          }
        },
        verdict -> {
          states.add(verdict.state());
          retained.addAndGet(verdict.waitsOnlyForKeptRows() ? 1 : 0);
          unacknowledged.addAndGet(verdict.awaitsGuards() ? 1 : 0);
          foundNowhere.addAndGet(verdict.nothingFound() ? 1 : 0);
          print(verdict, verdict.describe());
        });
    erasure.describeBatches(httpApi(), remarks());
    int held = states.count("held");
    int waiting = states.count("waiting");
    int cancelled = states.count("cancelled");
    int partial = states.count("partial");
    int settled = states.count("settled");
    String tally =
        String.format(
            Locale.ROOT,
            "%,d complete, %s%,d partial, %,d held%s%s.",
            states.count("complete"),
            settled == 0 ? "" : String.format(Locale.ROOT, "%,d settled, ", settled),
            partial,
            held,
            ifAny(waiting, "waiting"),
            ifAny(cancelled, "cancelled"));
    if (foundNowhere.get() > 0) {
      tally +=
          String.format(
              Locale.ROOT,
              " %,d had no row in any store that was checked; look for a typo.",
              foundNowhere.get());
    }
    int reopened = states.count("reopened");
    if (reopened > 0) {
      throw new Failure(
          Failure.Kind.REFUSED,
          String.format(
              Locale.ROOT,
              "%s %,d NOT erased, because they were reopened after an earlier erasure. If they have asked again, %s.",
              tally,
              reopened,
              includeReopened
                  ? "give a new --ticket, since they returned after this request was first made"
                  : "add --include-reopened"));
    }
    if (cancelled > 0) {
      throw new Failure(Failure.Kind.REFUSED, tally + " A cancelled request erases nothing.");
    }
    if (held > 0) {
      throw new Failure(Failure.Kind.HELD, tally + " A held subject is not erased.");
    }
    if (waiting > 0) {
      throw new Failure(Failure.Kind.HELD, tally + " A waiting subject is not erased yet.");
    }
    if (waits() && partial > 0) {
      throw new Failure(Failure.Kind.PARTIAL, tally + " The cluster keeps retrying.");
    }
    if (unacknowledged.get() > 0) {
      throw new Failure(
          Failure.Kind.UNAVAILABLE,
          String.format(
              Locale.ROOT,
              "%s %,d in force, but NOT acknowledged yet. Run the same command again to see.",
              tally,
              unacknowledged.get()));
    }
    if (waits() && retained.get() > 0) {
      throw new Failure(
          Failure.Kind.RETAINED, tally + " Each completes once its kept rows are gone.");
    }
    if (waits() && settled > 0) {
      throw new Failure(
          Failure.Kind.SETTLED,
          tally + " Every store has answered, but not every store is fenced.");
    }
    if (states.size() > 1 || (json && foundNowhere.get() > 0)) {
      progress().println(tally);
    }
  }

  private static String ifAny(int count, String state) {
    return count == 0 ? "" : String.format(Locale.ROOT, ", %,d %s", count, state);
  }

  private boolean waits() {
    return waitUntilComplete || timeoutS != null;
  }
}
