package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Verify.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** An operator's questions about one subject, through each interface that answers them. */
record OperatorCases(Timing timing, CenotaphClient client, Http http, Cli cli) {
  private static final int RUNS = 3;

  void status() throws Exception {
    timing.repeat(
        "status cli",
        5,
        () -> cli.run("status", Rows.subject(1)),
        json -> verify(lines(json).size() == 1, "No status"));
  }

  void exports() throws Exception {
    for (int lines : Rows.EXPORT_LINES) {
      String subject = Rows.exported(lines);
      String path = "/v1/subjects/" + subject + "/export";
      String name = "export " + lines;
      Timing.Check<byte[]> whole = json -> checkExport(subject, lines, json);
      timing.repeat(name + " http", RUNS, () -> http.get(Http.AUTHORITY, path), whole);
      timing.repeat(name + " cli", RUNS, () -> cli.run("export", subject), whole);
    }
  }

  void audits() throws Exception {
    for (int refusals : Rows.REFUSALS) {
      String subject = Rows.audited(refusals);
      String name = "audit " + refusals;
      Timing.Check<Long> all = found -> verify(found == refusals, "%s refusals", found);
      timing.repeat(name + " java", RUNS, () -> streamedRefusals(subject), all);
      timing.repeat(name + " http", RUNS, () -> pages(subject), got -> all.accept(refused(got)));
      timing.repeat(
          name + " cli",
          RUNS,
          () -> cli.run("audit", subject),
          json -> all.accept(refused(lines(json))));
    }
  }

  private static void checkExport(String subject, int expected, byte[] json) throws IOException {
    List<JsonNode> lines = lines(json);
    Set<String> distinct = new HashSet<>();
    for (JsonNode line : lines) {
      String key = line.path("key").asText();
      Rows.check(subject, key, ByteString.copyFrom(line.path("value").binaryValue()));
      verify(distinct.add(line.path("store").asText() + " " + key), "%s came twice", key);
    }
    verify(lines.size() == expected, "The export has %s lines", lines.size());
  }

  private long streamedRefusals(String subject) throws InterruptedException {
    LongAdder found = new LongAdder();
    client.authority().refusals(subject, batch -> found.add(batch.getRefusalsCount()));
    return found.sum();
  }

  private List<JsonNode> pages(String subject) throws IOException, InterruptedException {
    List<JsonNode> events = new ArrayList<>();
    String first = "/v1/audit?subject=" + subject;
    for (String path = first; ; ) {
      JsonNode page = Json.MAPPER.readTree(http.get(Http.AUTHORITY, path));
      page.path("items").forEach(events::add);
      if (page.path("next").isNull()) {
        return events;
      }
      path = first + "&cursor=" + page.path("next").asText();
    }
  }

  private static long refused(List<JsonNode> events) {
    return events.stream().filter(e -> e.path("type").asText().equals("write_refused")).count();
  }

  private static List<JsonNode> lines(byte[] json) throws IOException {
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(json).readAll();
  }
}
