package dev.cenotaph.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.workload.Plan.Target;
import dev.cenotaph.bench.workload.Workload.IdShape;
import dev.cenotaph.bench.workload.Workload.WriteBurst;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  @Test
  void everyExampleIsReadAndTakesOverrides() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
      assertThat(files.map(Workload::read))
          .isNotEmpty()
          .allSatisfy(
              workload -> {
                assertThat(workload.with(null, null, null)).isEqualTo(workload);
                assertThat(workload.withCopies(3).topology().copies()).isEqualTo(3);
                Workload changed = workload.with(77L, 3.0, 12.0);
                assertThat(changed.seed()).isEqualTo(77);
                assertThat(changed.durationS()).isEqualTo(3);
                assertThat(changed.writes().perS()).isEqualTo(12);
              });
    }
  }

  @Test
  void aMistakeIsNamed() {
    assertThatThrownBy(() -> Fixtures.workload(", \"reads\": {\"per_second\": 1}"))
        .hasMessageContaining("unknown field \"reads.per_second\"");
    assertThatThrownBy(() -> Fixtures.workload(", \"reads\": {\"erased_share\": 2}"))
        .hasMessageContaining("erased_share must be 0 to 1");
    assertThatThrownBy(() -> Fixtures.workload("").with(null, -1.0, null))
        .hasMessageContaining("duration_s");
    assertThatThrownBy(() -> Fixtures.workload("").withCopies(2)).hasMessageContaining("1 or 3");
    assertThatThrownBy(() -> Fixtures.workload(", \"topology\": {\"machines\": 2}"))
        .hasMessageContaining("machines");
    assertThatThrownBy(() -> Plan.draw(Fixtures.workload(", \"erasures\": {\"per_min\": 60000}")))
        .hasMessageContaining("subjects.count");
  }

  @Test
  void targetsAreLiveDistinctAndFollowFromTheSeed() {
    Workload workload =
        Fixtures.workload(
            """
            , "erasures": {"per_min": 6000, "hot_share": 1, "bursts": [{"at_s": 0.5, "count": 700}]}
            """);
    Plan plan = Plan.draw(workload);
    assertThat(plan.targets().stream().map(Target::subject))
        .hasSize(800)
        .doesNotHaveDuplicates()
        .allMatch(plan.population()::live);
    assertThat(Plan.draw(workload).targets()).isEqualTo(plan.targets());
  }

  @Test
  void aBurstMultipliesThePace() {
    Pace pace = new Pace(100, List.of(new WriteBurst(1, 1, 3), new WriteBurst(2, 1, 0)), -1, 4);
    assertThat(pace.requests()).isEqualTo(600);
    assertThat(pace.dueS(0)).isEqualTo(-1);
    assertThat(pace.dueS(350)).isCloseTo(1.5, within(1e-9));
    assertThat(pace.dueS(500)).isCloseTo(3, within(1e-9));
  }

  @Test
  void aRunKnowsItsOwnSubjectsOnly() {
    for (IdShape shape : IdShape.values()) {
      Names names = new Names(shape, Slice.WHOLE, -3);
      assertThat(names.subjectNumber(names.subject(123_456))).isEqualTo(123_456);
      assertThat(names.subjectNumber(new Names(shape, Slice.WHOLE, 4).subject(1)))
          .isEqualTo(Names.FOREIGN);
      assertThat(names.subjectNumber("x".repeat(36))).isEqualTo(Names.FOREIGN);
    }
  }

  @Test
  void aSliceKeepsToItsOwnShardsAndKnowsItsSubjects() {
    Slice slice = Slice.parse("3/4");
    for (IdShape shape : IdShape.values()) {
      Names names = new Names(shape, slice, 9);
      Set<Integer> shards = new HashSet<>();
      for (int number = 0; number < 1000; number++) {
        assertThat(names.subjectNumber(names.subject(number))).isEqualTo(number);
        shards.add(new ShardMap(6).shardOf(names.subject(number)));
      }
      assertThat(shards).containsExactlyInAnyOrder(1, 3, 5);
    }
    assertThat(IntStream.range(0, 6).filter(shard -> slice.reaches(shard, 6)))
        .containsExactly(1, 3, 5);
  }

  @Test
  void theSlicesAddUpToTheWorkload() {
    Workload whole = Fixtures.workload("");
    List<Workload> parts =
        IntStream.range(0, 7).mapToObj(index -> whole.sliced(new Slice(index, 7))).toList();
    assertThat(parts.stream().mapToInt(part -> part.subjects().count()).sum())
        .isEqualTo(whole.subjects().count());
    assertThat(parts.stream().mapToDouble(part -> part.writes().perS()).sum())
        .isCloseTo(whole.writes().perS(), within(1e-6));
  }

  @Test
  void valuesKeepToTheirSizesAndDoNotHalveWhenDeflated() throws IOException {
    Values values = new Values(Fixtures.workload("").writes());
    for (StoreKind kind : List.of(StoreKind.KEY_VALUE, StoreKind.SEARCH)) {
      ByteArrayOutputStream packed = new ByteArrayOutputStream();
      long bytes = 0;
      try (DeflaterOutputStream out = new DeflaterOutputStream(packed)) {
        for (long id = 1; id <= 10_000; id++) {
          byte[] value = values.of(id, kind);
          assertThat(value.length).isBetween(32, 400);
          out.write(value);
          bytes += value.length;
        }
      }
      assertThat(2L * packed.size()).isGreaterThan(bytes);
    }
  }
}
