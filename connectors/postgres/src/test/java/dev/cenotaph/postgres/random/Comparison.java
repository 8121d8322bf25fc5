package dev.cenotaph.postgres.random;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.agent.PostgresStore;
import dev.cenotaph.postgres.random.ErasureModel.Fate;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Retained;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Holds one database against the model, through what apps, exports and certificates show. */
record Comparison(OwnershipModel model, Connection app, Connection admin, PostgresStore store) {
  void checkVisibility() throws SQLException {
    assertThat(sql(app, new SchemaSql(model.schema).everyId()))
        .as("rows that the app sees")
        .containsExactlyInAnyOrderElementsOf(ids(model::visible));
  }

  /** A hidden row that is yet to be swept may be part of the way there. */
  void checkValues() throws SQLException {
    ErasureModel erasure = new ErasureModel(model);
    assertThat(sql(admin, new SchemaSql(model.schema).everyId()))
        .as("stored rows")
        .containsExactlyInAnyOrderElementsOf(ids(row -> true));
    List<String> wrong = new ArrayList<>(List.of("SELECT '' WHERE false"));
    for (Row row : model.rows(row -> model.visible(row) || erasure.fate(row) == Fate.KEPT)) {
      wrong.add(
          "SELECT '%s, not ' || to_jsonb(t)::text FROM %s t WHERE id = %s AND NOT (%s)"
              .formatted(row, row.table, row.id(), hasItsValues(row)));
    }
    assertThat(sql(admin, String.join(" UNION ALL ", wrong))).as("wrong values").isEmpty();
  }

  void checkExport(int subject) throws IOException {
    Owner owner = new Owner(subject, model.generation(subject));
    List<String> exported = new ArrayList<>();
    for (var row : store.list(model.schema.subject(subject), "", 1000).getRowsList()) {
      if (row.getGeneration() == owner.generation()) {
        exported.add(Json.MAPPER.readTree(row.getValue().toStringUtf8()).get("id").asText());
      }
    }
    assertThat(exported)
        .as("export of %s", owner)
        .containsExactlyInAnyOrderElementsOf(ids(row -> row.owners().contains(owner)));
  }

  /** Call it when every erasure so far has been swept. */
  void checkPreview(int subject) throws IOException {
    OwnershipModel erased = model.begin(false);
    erased.generations.put(subject, model.generation(subject) + 1);
    ErasureModel erasure = new ErasureModel(erased);
    Map<String, Long> previewed = new HashMap<>();
    for (var table : store.verifier().preview(model.schema.subject(subject)).getTablesList()) {
      previewed.put(table.getTable() + " " + Fate.DELETED, table.getDeleted());
      previewed.put(table.getTable() + " " + Fate.ANONYMIZED, table.getAnonymized());
      previewed.put(table.getTable() + " " + Fate.KEPT, table.getKept());
      previewed.put(table.getTable() + " " + Fate.SHARED, table.getShared());
    }
    previewed.values().removeIf(rows -> rows == 0);
    Map<String, Long> expected =
        erased.rows(row -> isOf(row, subject)).stream()
            .collect(
                groupingBy(row -> "public." + row.table + " " + erasure.fate(row), counting()));
    for (Row row : erased.rows(row -> mentions(row, subject) && !isOf(row, subject))) {
      // The preview counts a mention, but the manual does not say under which heading.
      expected.keySet().removeIf(key -> key.startsWith("public." + row.table + " "));
      previewed.keySet().removeIf(key -> key.startsWith("public." + row.table + " "));
    }
    assertThat(previewed).as("preview of %s", subject).isEqualTo(expected);
  }

  /** The verifier finds nothing of a swept erasure but its kept rows, unless a row is blocked. */
  void checkWhatIsLeft(Owner owner) throws IOException {
    ErasureModel erasure = new ErasureModel(model);
    Finding finding = store.verifier().inspect(List.of(target(model, owner))).get(0);
    List<Row> left = model.rows(row -> row.owners().stream().anyMatch(owner::follows));
    List<Row> blocked = model.rows(row -> erasure.fate(row) == Fate.DELETED);
    if (!Collections.disjoint(left, blocked)
        || blocked.stream().anyMatch(row -> owner.follows(row.mentioned))) {
      // One that was kept is reported as retained until it has gone. One that is shared counts for
      // its last owner.
      long reported =
          finding.getRows() + finding.getRetainedList().stream().mapToLong(Retained::getRows).sum();
      assertThat(reported)
          .as("rows of %s, of which some are blocked", owner)
          .isGreaterThanOrEqualTo(left.stream().filter(row -> row.owners().size() == 1).count());
      return;
    }
    assertThat(finding.getRows()).as("rows of %s left", owner).isZero();
    assertThat(
            finding.getRetainedList().stream()
                .collect(toMap(Retained::getTable, Retained::getRows)))
        .as("rows of %s that are kept", owner)
        .isEqualTo(
            model.rows(row -> left.contains(row) || owner.follows(row.mentioned)).stream()
                .filter(row -> erasure.fate(row) == Fate.KEPT)
                .collect(groupingBy(row -> "public." + row.table, counting())));
  }

  static Target target(OwnershipModel model, Owner erased) {
    return new Target(model.schema.subject(erased.subject()), erased.generation() + 1);
  }

  private static boolean isOf(Row row, int subject) {
    return row.owners().stream().anyMatch(owner -> owner.subject() == subject);
  }

  private static boolean mentions(Row row, int subject) {
    return row.mentioned != null && row.mentioned.subject() == subject;
  }

  private String hasItsValues(Row row) {
    SchemaSql sql = new SchemaSql(model.schema);
    return row.table.types.keySet().stream()
        .map(
            column ->
                "(%s) IS NOT DISTINCT FROM (%s)"
                    .formatted(
                        row.table.list(column),
                        sql.literal(row.table, column, row.values.get(column))))
        .collect(joining(" AND "));
  }

  private List<String> ids(Predicate<Row> which) {
    return model.rows(which).stream().map(row -> Integer.toString(row.id())).toList();
  }
}
