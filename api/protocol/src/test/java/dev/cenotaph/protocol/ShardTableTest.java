package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShardTableTest {
  static Stream<List<Integer>> tables() {
    return Stream.of(
        List.of(1),
        List.of(3, 3, 3),
        List.of(1, 0),
        List.of(3, 3, 3, 0, 0, 0),
        List.of(3, 6, 3, 0, 6, 0),
        List.of(6, 6, 6, 6, 6, 6));
  }

  @ParameterizedTest
  @MethodSource("tables")
  void aSubjectBelongsToTheOneShardWhoseResidueItLeaves(List<Integer> moduli) {
    ShardMap map = ShardMap.ofModuli(moduli);
    assertThat(map.moduli()).isEqualTo(moduli);
    for (int i = 0; i < 500; i++) {
      CRC32 crc = new CRC32();
      crc.update(("cus-" + i).getBytes(US_ASCII));
      assertThat(IntStream.range(0, moduli.size()))
          .filteredOn(
              shard -> moduli.get(shard) != 0 && crc.getValue() % moduli.get(shard) == shard)
          .containsExactly(map.shardOf("cus-" + i));
    }
  }

  static Stream<List<Integer>> gapsAndOverlaps() {
    return Stream.of(List.of(), List.of(2), List.of(2, 0), List.of(1, 2), List.of(1, 0, 3));
  }

  @ParameterizedTest
  @MethodSource("gapsAndOverlaps")
  void aTableThatGivesASubjectNoOwnerOrTwoIsRefused(List<Integer> moduli) {
    assertThatIllegalArgumentException().isThrownBy(() -> ShardMap.ofModuli(moduli));
  }
}
