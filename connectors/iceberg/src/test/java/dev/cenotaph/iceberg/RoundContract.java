package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a round does on any storage. */
abstract class RoundContract {
  TestLake lake;

  @AfterEach
  void close() throws IOException {
    if (lake != null) {
      lake.close();
    }
  }

  @Test
  void aRoundRemovesTheErasedBytesFromEveryFileAndNothingElse() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "ann", "", "Ann", "ann ", "zoe");
    pay.append("bo", "cy");
    pay.append("ann", "ann");
    lake.fence("ann", "zoe", "stranger");
    assertThat(pay.filesWith("ann")).anyMatch(file -> file.endsWith(".avro"));

    pay.assertClean(lake.hub().round());

    assertThat(pay.subjects()).containsExactly("Ann", "ann ", "bo", "bo", "cy", "cy", "null");
    assertThat(pay.filesWith("ann")).isEmpty();
    assertThat(pay.filesWith("zoe")).isEmpty();
    assertThat(pay.table().currentSnapshot().operation())
        .as("where streams can rest")
        .isEqualTo(DataOperations.APPEND);
  }

  @Test
  void rowsThatPositionDeletesHideStayHiddenOrGo() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo", "cy", "di", "bo", "cy", "di", "ann");
    pay.delete("bo");
    pay.delete("ann");
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    assertThat(pay.subjects()).containsExactly("cy", "cy", "di", "di");
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aLargeFileKeepsEveryValueAndQueriesStillFindThem() throws Exception {
    Twins pay =
        new Twins(
            lake,
            "pay",
            Map.of(
                "write.parquet.row-group-size-bytes", "1000000",
                "write.parquet.page-size-bytes", "20000",
                "write.parquet.bloom-filter-enabled.column.customer", "true"));
    String filler = "-".repeat(400);
    pay.append(
        IntStream.range(0, 40_000)
            .mapToObj(i -> (i > 9000 && i < 19_000) || i % 97 == 0 ? "ann" : i + filler)
            .toArray(String[]::new));
    lake.fence("ann", 39_999 + filler, 1 + filler);

    pay.assertClean(lake.hub().round());

    pay.assertNoLoss(Expressions.equal("customer", 20_001 + filler));
    pay.assertNoLoss(Expressions.greaterThan("score", 39_000.0));
    pay.assertNoLoss(Expressions.and(Expressions.isNaN("score"), Expressions.lessThan("id", 99)));
    assertThat(pay.filesWith("ann")).isEmpty();
  }

  @Test
  void aLateJobsRowsAreReportedAtOnceAndRemovedByTheNextRound() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo");
    lake.fence("ann");
    TestHub hub = lake.hub();
    pay.assertClean(hub.round());

    pay.append("ann", "cy", "ann@1");

    assertThat(hub.turn().found()).isEqualTo(Map.of(new Job.Owner("ann", 1), 2L));
    assertThat(hub.turn().found()).isEqualTo(Map.of(new Job.Owner("ann", 1), 2L));
    assertThat(lake.hub().turn().found()).as("by a new hub").hasSize(1);
    pay.assertClean(hub.round());
  }
}
