package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.OwnershipModel.Fate;
import dev.cenotaph.postgres.OwnershipModel.Row;
import dev.cenotaph.postgres.RandomSchema.Shape;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Retained;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Erases every subject of a generated schema, a few at a time, and compares the database with a
 * model at each step. Meanwhile rules change, newcomers try the erased subjects' keys, and in the
 * end one of those subjects is reopened. {@code -Dpostgres.seeds=300} runs more, from {@code
 * -Dpostgres.firstSeed}.
 */
@SuppressWarnings("NullAway.Init") // Set by the test.
class RandomSchemaTest extends AttachedBank {
  private interface Step {
    void execute() throws SQLException;
  }

  private static final int MOST_BATCHES = 500;

  /**
   * By the first two, an anonymized row stayed hidden by the claim of an owner who had been erased
   * earlier. By the third, rows under a shared parent that has stamps were not anonymized.
   */
  private static final long[] ONCE_FAILED = {39, 53, 200};

  private static final int NEWCOMER = RandomSchema.SUBJECTS + 1;

  private Random random;

  /** Apart from the other, so that the seeds which once failed still make the same tables. */
  private Random events;

  private RandomSchema schema;
  private OwnershipModel model;

  static LongStream seeds() {
    long first = Long.getLong("postgres.firstSeed", 1);
    LongStream asked = LongStream.range(first, first + Long.getLong("postgres.seeds", 4));
    return LongStream.concat(asked, LongStream.of(ONCE_FAILED)).distinct();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void exactlyTheRightRowsChange(long seed) throws Exception {
    // Random's own first draws are alike for neighbouring seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
    events = new Random(new SplittableRandom(-seed).nextLong());
    schema = new RandomSchema(random, events);
    model = new OwnershipModel(schema);
    String tables = schema.sql();
    try {
      add(tables, schema.entries());
      if (random.nextBoolean()) {
        server.sql("ANALYZE " + Quote.list(schema.tables, table -> table.name));
      }
      // Compiling takes far longer than reading so few rows.
      sql(app, "SET jit = off");
      eraseEveryone();
    } catch (AssertionError | Exception e) {
      throw new AssertionError(
          "Seed %d, with %s erased: %s%n%s%n%s"
              .formatted(seed, model.erased, e, schema.entries(), tables),
          e);
    }
  }

  private void eraseEveryone() throws Exception {
    List<Integer> live =
        new ArrayList<>(IntStream.rangeClosed(1, RandomSchema.SUBJECTS).boxed().toList());
    Collections.shuffle(live, random);
    while (!live.isEmpty()) {
      checkLiveSubjects(live);
      checkPreview(live.get(0));
      List<Integer> batch = live.subList(0, Math.min(live.size(), 1 + random.nextInt(2)));
      for (int subject : batch) {
        fence(schema.subject(subject), 2);
        model.erased.add(subject);
      }
      if (events.nextInt(3) == 0) {
        keepAnotherTable();
      }
      checkVisibility();
      checkLateWrites(model.rows(row -> !model.visible(row)));
      if (!sweepAndCheck(List.copyOf(batch))) {
        return;
      }
      batch.clear();
    }
    letKeptRowsFallDue();
    if (sweepAndCheck(List.copyOf(model.erased))) {
      assertThat(ids(row -> !model.owners(row).isEmpty())).as("rows with owners").isEmpty();
      checkReopening();
    }
  }

  private void keepAnotherTable() throws Exception {
    schema.tables.get(events.nextInt(schema.tables.size())).keep = true;
    add("", schema.entries());
  }

  /**
   * A newcomer writes an erased row's keys into a row of its own, and then rolls back. Whether or
   * not that is allowed, no row of the erased comes into view.
   */
  private void tryErasedKeys(List<Row> erased, Map<Row, Map<String, @Nullable Integer>> values)
      throws SQLException {
    List<Row> owned = erased.stream().filter(row -> row.values.containsKey("s0")).toList();
    if (owned.isEmpty()) {
      return;
    }
    Row row = owned.get(events.nextInt(owned.size()));
    Map<String, @Nullable Integer> copy = new HashMap<>(requireNonNull(values.get(row)));
    row.table.paths.stream()
        .filter(path -> !path.onOwnKey())
        .forEach(path -> copy.put(path.column(), null));
    copy.put("s0", NEWCOMER);
    copy.put("id", 0);
    sql(app, "BEGIN");
    try {
      List<String> before = sql(app, idsInEveryTable());
      sql(app, schema.insert(row.table, copy));
      assertThat(sql(app, idsInEveryTable()))
          .as("rows in view after a newcomer took the keys of row %d", row.id())
          .filteredOn(id -> !id.equals("0"))
          .containsExactlyInAnyOrderElementsOf(before);
    } catch (SQLException e) {
      // The key is still in use, or the row refers to one that has gone.
      assertThat(e.getSQLState()).as(e.toString()).isIn("CE004", "CE001", "23505", "23503");
    } finally {
      sql(app, "ROLLBACK");
    }
  }

  /** A reopened subject's rows, under its old keys, outlast a change of rules and a late sweep. */
  private void checkReopening() throws Exception {
    Shape root = schema.tables.get(0);
    int subject = 1 + events.nextInt(RandomSchema.SUBJECTS);
    String id = schema.subject(subject);
    int key = root.anonymize.isEmpty() ? subject : NEWCOMER + 1;
    fence(id, 3);
    List<String> written = new ArrayList<>(List.of("1000"));
    sql(app, "BEGIN; SELECT cenotaph.carry('%s', 3)".formatted(id));
    sql(
        app,
        "INSERT INTO t0 (id, s0, cenotaph_generation, %s) VALUES (1000, '%s', 3, %s)"
            .formatted(root.list("k"), id, schema.literal(root, "k", key)));
    for (Shape table : schema.tables) {
      for (RandomSchema.Path path : table.paths) {
        if (path.table() == root && !path.onOwnKey()) {
          int row = 1000 + written.size();
          sql(
              app,
              schema.insert(
                  table,
                  new HashMap<>(
                      Map.of(
                          "id",
                          row,
                          "k",
                          100 + written.size(),
                          path.column(),
                          key,
                          "at",
                          RandomSchema.LONG_AGO))));
          written.add(Integer.toString(row));
        }
      }
    }
    sql(app, "COMMIT");

    schema.tables.forEach(table -> table.keep = true);
    add("", schema.entries());
    store.engine().sweep(List.of(new Target(id, 2)), 1000);

    assertThat(sql(app, idsInEveryTable())).as("rows in view").containsAll(written);
    assertThat(exported(subject)).as("export after the reopening").containsAll(written);
  }

  /** Returns false if the sweep is rightly blocked. */
  private boolean sweepAndCheck(List<Integer> subjects) throws Exception {
    store.engine().grant(() -> Duration.ofMinutes(1));
    Map<Row, Fate> fates = model.fates();
    List<Row> before = List.copyOf(model.rows);
    List<Row> deleted = model.rows(row -> fates.get(row) == Fate.DELETED);
    for (int subject : subjects) {
      if (deleted.stream().anyMatch(row -> model.owners(row).equals(Set.of(subject)))) {
        assertThat(count(schema.subject(subject))).as("rows of %s to sweep", subject).isPositive();
      }
    }
    List<Row> hidden = model.rows(row -> !model.visible(row));
    Map<Row, Map<String, @Nullable Integer>> values = new HashMap<>();
    hidden.forEach(row -> values.put(row, new HashMap<>(row.values)));
    Step newcomer = () -> tryErasedKeys(hidden, values);
    if (!model.sweep()) {
      assertThatIOException()
          .isThrownBy(() -> sweepAll(subjects, newcomer))
          .withMessageContaining("_fkey");
      checkValues(before.stream().filter(row -> fates.get(row) == Fate.UNTOUCHED).toList());
      return false;
    }
    sweepAll(subjects, newcomer);

    assertThat(server.sql(idsInEveryTable()))
        .as("stored rows")
        .containsExactlyInAnyOrderElementsOf(ids(row -> true));
    checkValues(model.rows);
    checkVisibility();
    for (int subject : subjects) {
      checkWhatIsLeft(subject);
    }
    checkLateWrites(deleted);
    checkUpdates();
    return true;
  }

  private void sweepAll(List<Integer> subjects, Step between) throws Exception {
    List<Target> targets = subjects.stream().map(each -> all(schema.subject(each))).toList();
    int limit = List.of(1, 3, 1000).get(random.nextInt(3));
    int batches = 0;
    do {
      assertThat(batches++).as("batches").isLessThan(MOST_BATCHES);
      between.execute();
    } while (Arrays.stream(store.engine().sweep(targets, limit)).sum() > 0);
  }

  private void checkLiveSubjects(List<Integer> live) throws IOException {
    for (int subject : live) {
      List<String> owned = ids(row -> model.owners(row).contains(subject));
      assertThat(exported(subject))
          .as("export of %s", subject)
          .containsExactlyInAnyOrderElementsOf(owned);
      assertThat(count(schema.subject(subject))).as("count of %s", subject).isEqualTo(owned.size());
    }
  }

  private List<String> exported(int subject) throws IOException {
    List<String> ids = new ArrayList<>();
    for (var row : store.list(schema.subject(subject), "", 1000).getRowsList()) {
      ids.add(Json.MAPPER.readTree(row.getValue().toStringUtf8()).get("id").asText());
    }
    return ids;
  }

  private void checkPreview(int subject) throws IOException {
    model.erased.add(subject);
    Map<Row, Fate> fates = model.fates();
    model.erased.remove(subject);
    Map<String, Long> previewed = new HashMap<>();
    for (var table : store.verifier().preview(schema.subject(subject)).getTablesList()) {
      previewed.put(table.getTable() + " " + Fate.DELETED, table.getDeleted());
      previewed.put(table.getTable() + " " + Fate.ANONYMIZED, table.getAnonymized());
      previewed.put(table.getTable() + " " + Fate.KEPT, table.getKept());
      previewed.put(table.getTable() + " " + Fate.SHARED, table.getShared());
    }
    previewed.values().removeIf(rows -> rows == 0);
    assertThat(previewed)
        .as("preview of %s", subject)
        .isEqualTo(
            model.rows(row -> model.owners(row).contains(subject)).stream()
                .collect(
                    groupingBy(
                        row -> "public." + row.table.name + " " + fates.get(row), counting())));
  }

  private void checkVisibility() throws SQLException {
    assertThat(sql(app, idsInEveryTable()))
        .as("rows that the app sees")
        .containsExactlyInAnyOrderElementsOf(ids(model::visible));
  }

  private void checkValues(List<Row> rows) throws SQLException {
    List<String> tests = new ArrayList<>(List.of("SELECT 0 WHERE false"));
    for (Row row : rows) {
      tests.add("SELECT id FROM %s WHERE %s".formatted(row.table.name, hasItsValues(row)));
    }
    assertThat(server.sql(String.join(" UNION ALL ", tests)))
        .as("rows with the right values")
        .containsExactlyInAnyOrderElementsOf(ids(rows::contains));
  }

  private String hasItsValues(Row row) {
    return row.table.types.keySet().stream()
        .map(
            c ->
                "(%s) IS NOT DISTINCT FROM (%s)"
                    .formatted(row.table.list(c), schema.literal(row.table, c, row.values.get(c))))
        .collect(joining(" AND "));
  }

  /** A kept row must be reported to its sole owner, and may be to one who shares it. */
  private void checkWhatIsLeft(int subject) throws IOException {
    String id = schema.subject(subject);
    Map<Row, Fate> fates = model.fates();
    Finding finding = inspect(id);
    assertThat(finding.getRows()).as("rows of %s left", subject).isZero();
    assertThat(patrol(id)).as("rows of %s that the patrol finds", subject).isEmpty();
    Map<String, Long> retained =
        finding.getRetainedList().stream().collect(toMap(Retained::getTable, Retained::getRows));
    for (Shape table : schema.tables) {
      List<Row> kept =
          model.rows(
              row ->
                  row.table == table
                      && fates.get(row) == Fate.KEPT
                      && model.owners(row).contains(subject));
      long sole = kept.stream().filter(row -> model.owners(row).size() == 1).count();
      assertThat(retained.getOrDefault("public." + table.name, 0L))
          .as("rows of %s kept in %s", subject, table.name)
          .isBetween(sole, (long) kept.size());
    }
    assertThat(count(id))
        .as("count of %s", subject)
        .isEqualTo(retained.values().stream().mapToLong(Long::longValue).sum());
  }

  /** Each refusal waits to be audited, so only some of the rows are tried. */
  private void checkLateWrites(List<Row> rows) {
    List<Row> some = new ArrayList<>(rows);
    Collections.shuffle(some, random);
    for (Row row : some.subList(0, Math.min(some.size(), 6))) {
      assertFails("CE001", app, schema.insert(row.table, row.values));
    }
  }

  private void checkUpdates() throws SQLException {
    for (Row row : model.rows(row -> model.visible(row) && model.deadPaths(row).isEmpty())) {
      String update =
          "UPDATE %s SET secret = '%2$d' WHERE id = %2$d RETURNING id"
              .formatted(row.table.name, row.id());
      if (row.anonymized) {
        assertFails("CE001", app, update);
      } else {
        assertThat(sql(app, update)).as(update).hasSize(1);
      }
    }
  }

  private void letKeptRowsFallDue() throws SQLException {
    for (Shape table : schema.tables) {
      String update =
          "UPDATE %s SET at = %s"
              .formatted(table.name, schema.literal(table, "at", RandomSchema.LONG_AGO));
      server.sql(
          "SELECT cenotaph_private.quietly(id, $$%s$$) FROM cenotaph.attached WHERE relation = '%s'::regclass"
              .formatted(update, table.name));
    }
    model.rows.forEach(row -> row.values.put("at", RandomSchema.LONG_AGO));
  }

  private String idsInEveryTable() {
    return schema.tables.stream()
        .map(table -> "SELECT id FROM " + table.name)
        .collect(joining(" UNION ALL "));
  }

  private List<String> ids(Predicate<Row> which) {
    return model.rows(which).stream().map(row -> Integer.toString(row.id())).toList();
  }
}
