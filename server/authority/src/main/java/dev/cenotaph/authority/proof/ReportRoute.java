package dev.cenotaph.authority.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.proof.MonthlyRequests.Outcome;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.core.Io;
import dev.cenotaph.http.Download;
import dev.cenotaph.http.RouteLimit;
import dev.cenotaph.intake.SafeCsv;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ReportFile;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.sql.Statement;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A signed account of one month's requests. As CSV it has a row for each, and ends with the signed
 * totals, which hold the digest of all that comes before.
 */
final class ReportRoute implements Handler {
  private static final int AT_ONCE_PER_TOKEN = 2;
  private static final int HELD_BYTES = 4 << 20;

  /**
   * The outcomes add up to {@code received}.
   *
   * @param retained those of which rows are kept now, whatever their outcome
   * @param lapsed those of which rows have been found after a confirmation
   */
  private record Statement(
      String cluster,
      String month,
      @Nullable String issuedAt,
      long received,
      long answeredInTime,
      long late,
      long open,
      long held,
      long waiting,
      long cancelled,
      long undated,
      long retained,
      long lapsed,
      boolean authorityRecovered,
      String rowsSha256) {}

  private final String clusterId;
  private final Controls controls;
  private final Keys keys;
  private final RouteLimit running = new RouteLimit("place for a report", AT_ONCE_PER_TOKEN);

  ReportRoute(String clusterId, Controls controls, Keys keys) {
    this.clusterId = clusterId;
    this.controls = controls;
    this.keys = keys;
  }

  @Override
  public void handle(Context context) throws Exception {
    running.costing(HELD_BYTES, this::report).handle(context);
  }

  private void report(Context context) throws IOException {
    Calls.allowParameters(context, "format");
    String format = Objects.requireNonNullElse(context.queryParam("format"), "json");
    checkArgument(format.equals("json") || format.equals("csv"), "The format must be json or csv");
    String text = context.pathParam("month");
    checkArgument(text.matches("[0-9]{4}-(0[1-9]|1[0-2])"), "A month is written like 2027-01");
    YearMonth month = YearMonth.parse(text);
    checkArgument(!month.isAfter(YearMonth.now(ZoneOffset.UTC)), "That month has not begun");
    context.header(Header.CACHE_CONTROL, "no-store");
    if (format.equals("json")) {
      JsonNode signed = write(month, OutputStream.nullOutputStream());
      context.contentType(ContentType.JSON).result(signed.toPrettyString() + "\n");
    } else {
      Download.requireChunks(context);
      OutputStream out = Download.to(context.contentType("text/csv; charset=utf-8"));
      out.write(ReportFile.lastRow(write(month, out)));
    }
  }

  private JsonNode write(YearMonth month, OutputStream out) throws IOException {
    long nowMs = System.currentTimeMillis();
    var hashed = new HashingOutputStream(Hashing.sha256(), out);
    Writer text = new OutputStreamWriter(hashed, UTF_8);
    SafeCsv csv = new SafeCsv(text, ReportFile.COLUMNS);
    Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);
    AtomicLong retained = new AtomicLong();
    AtomicLong lapsed = new AtomicLong();
    new MonthlyRequests(controls, month, nowMs)
        .forEach(
            line -> {
              outcomes.add(line.outcome());
              retained.addAndGet(line.rowsKept() > 0 ? 1 : 0);
              lapsed.addAndGet(line.lapses() > 0 ? 1 : 0);
              Io.run(() -> csv.row(cells(line)));
            });
    text.flush();
    return keys.issue(
        DocumentType.REPORT,
        new Statement(
            clusterId,
            month.toString(),
            Calls.time(nowMs),
            outcomes.size(),
            outcomes.count(Outcome.ANSWERED_IN_TIME),
            outcomes.count(Outcome.LATE),
            outcomes.count(Outcome.OPEN),
            outcomes.count(Outcome.HELD),
            outcomes.count(Outcome.WAITING),
            outcomes.count(Outcome.CANCELLED),
            outcomes.count(Outcome.UNDATED),
            retained.get(),
            lapsed.get(),
            Calls.await(controls.read(view -> view.controls().saved().getRecoveredIn() != 0)),
            hashed.hash().toString()));
  }

  private static List<String> cells(MonthlyRequests.Line line) {
    return List.of(
        line.id(),
        line.subject(),
        line.ticket(),
        time(line.receivedAtMs()),
        time(line.dueAtMs()),
        time(line.answeredAtMs()),
        line.outcome().name().toLowerCase(Locale.ROOT),
        line.state(),
        Long.toString(line.rowsKept()),
        Integer.toString(line.lapses()));
  }

  private static String time(long atMs) {
    return Objects.requireNonNullElse(Calls.time(atMs), "");
  }
}
