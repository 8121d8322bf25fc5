package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Verify.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Row;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Calls to the stores, through the Java client and over HTTP. */
record StoreCases(Timing timing, CenotaphClient client, Http http) {
  private static final int MATCHES = 20;
  private static final String BLOBS = "documents";
  private static final int BLOB_RUNS = 2;

  void rows() throws Exception {
    for (String store : List.of("ledger", "warehouse")) {
      gets(store, "any", StoreCases::anyRank);
      gets(store, "largest", () -> 1);
      // Those ranks have exactly 10 rows, and over 1,000.
      lists(store, 10, () -> Rows.subject(between(8001, 8888)));
      lists(store, 1000, () -> Rows.subject(between(1, 80)));
    }
    pipelinedGets();
    searches("rare", 1, () -> Rows.rareWord(Rows.subject(anyRank()), Rows.key(0)));
    searches("common", MATCHES, () -> Rows.COMMON_WORD);
    timing.loop(
        "put http",
        () -> {
          String subject = "put" + anyRank();
          http.put("ledger", path(subject, "k"), Rows.value(subject, "k").toByteArray());
        });
  }

  void ledgerGets() throws Exception {
    pipelinedGets();
    gets("ledger", "any", StoreCases::anyRank);
  }

  private void pipelinedGets() throws Exception {
    timing.pipelined(
        "get pipelined ledger java",
        () -> {
          int rank = anyRank();
          String subject = Rows.subject(rank);
          String key = Rows.key(between(0, Rows.count(rank) - 1));
          return client
              .store("ledger")
              .get(subject, key)
              .thenAccept(row -> checkRow(subject, key, row.orElseThrow()));
        });
  }

  void blobs() throws Exception {
    byte[] blob = new byte[Limits.BLOB_BYTES];
    new Random(1).nextBytes(blob);
    Timing.Check<byte[]> same = got -> verify(Arrays.equals(got, blob), "Wrong blob");
    timing.repeat(
        "blob up java",
        BLOB_RUNS,
        () -> client.store(BLOBS).upload("blob", 1, "java", new ByteArrayInputStream(blob)),
        outcome -> verify(outcome instanceof Outcome.Accepted, "%s", outcome));
    timing.repeat(
        "blob down java",
        BLOB_RUNS,
        () -> {
          ByteArrayOutputStream out = new ByteArrayOutputStream(blob.length);
          client.store(BLOBS).download("blob", "java", out);
          return out.toByteArray();
        },
        same);
    String path = path("blob", "http");
    timing.repeat(
        "blob up http",
        BLOB_RUNS,
        () -> http.put(BLOBS, path, blob),
        answer -> same.accept(http.get(BLOBS, path)));
    timing.repeat("blob down http", BLOB_RUNS, () -> http.get(BLOBS, path), same);
  }

  /** Checks that a store that has just started holds the largest and the smallest subject. */
  void checkHolds(String store) {
    for (int rank : List.of(1, Rows.SUBJECTS)) {
      long rows = client.store(store).count(Rows.subject(rank)).join();
      verify(rows == Rows.count(rank), "%s holds %s rows of rank %s", store, rows, rank);
    }
  }

  private interface Get {
    ByteString value(String subject, String key) throws Exception;
  }

  private void gets(String store, String which, IntSupplier ranks) throws Exception {
    get(
        "get " + which + " " + store + " java",
        ranks,
        (subject, key) -> client.store(store).get(subject, key).join().orElseThrow().getValue());
    get(
        "get " + which + " " + store + " http",
        ranks,
        (subject, key) -> ByteString.copyFrom(http.get(store, path(subject, key))));
  }

  private void get(String name, IntSupplier ranks, Get get) throws Exception {
    timing.loop(
        name,
        () -> {
          int rank = ranks.getAsInt();
          String key = Rows.key(between(0, Rows.count(rank) - 1));
          Rows.check(Rows.subject(rank), key, get.value(Rows.subject(rank), key));
        });
  }

  private void lists(String store, int rows, Supplier<String> subjects) throws Exception {
    pages(
        "list " + rows + " " + store,
        rows,
        subjects,
        subject -> client.store(store).list(subject, "", 1000).join().getRowsList(),
        subject -> items(http.get(store, "/v1/subjects/" + subject + "/rows")));
  }

  private void searches(String name, int rows, Supplier<String> words) throws Exception {
    pages(
        "search " + name,
        rows,
        words,
        word -> client.store("search").search(word, MATCHES).join(),
        word -> items(http.get("search", "/v1/search?q=" + word)));
  }

  private interface Page {
    List<Row> of(String subjectOrWord) throws Exception;
  }

  private void pages(String name, int rows, Supplier<String> asks, Page java, Page overHttp)
      throws Exception {
    timing.loop(name + " java", () -> checkPage(java, asks.get(), rows));
    timing.loop(name + " http", () -> checkPage(overHttp, asks.get(), rows));
  }

  /** Working out a value costs more than serving it, so one row a page has its value checked. */
  private static void checkPage(Page page, String ask, int expected) throws Exception {
    List<Row> rows = page.of(ask);
    verify(rows.size() == expected, "%s gave %s rows", ask, rows.size());
    Row row = rows.get(between(0, expected - 1));
    Rows.check(row.getSubject(), row.getKey(), row.getValue());
    verify(row.getValue().toStringUtf8().contains(ask), "%s gave a stranger's row", ask);
  }

  /** Checks that each value is the row's own, and one in a hundred byte for byte. */
  private static void checkRow(String subject, String key, Row row) {
    verify(row.getValue().toStringUtf8().contains(Rows.rareWord(subject, key)), "Wrong row");
    if (between(1, 100) == 1) {
      Rows.check(subject, key, row.getValue());
    }
  }

  private static List<Row> items(byte[] json) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (JsonNode item : Json.MAPPER.readTree(json).path("items")) {
      rows.add(
          Row.newBuilder()
              .setSubject(item.path("subject").asText())
              .setKey(item.path("key").asText())
              .setValue(ByteString.copyFrom(item.path("value").binaryValue()))
              .build());
    }
    return rows;
  }

  private static String path(String subject, String key) {
    return "/v1/subjects/" + subject + "/rows/" + key;
  }

  private static int anyRank() {
    return between(1, Rows.SUBJECTS);
  }

  private static int between(int first, int last) {
    return ThreadLocalRandom.current().nextInt(first, last + 1);
  }
}
