package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Sets;
import dev.cenotaph.protocol.v1.PositionSet;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PositionsTest {
  @Test
  void behavesAsASetOfNumbers() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      NavigableSet<Long> a = draw(random);
      NavigableSet<Long> b = draw(random);
      int count = random.nextInt(25);
      assertThat(members(of(a))).isEqualTo(a);
      assertThat(of(a).size()).isEqualTo(a.size());
      assertThat(of(a).plus(of(b))).isEqualTo(of(Sets.union(a, b)));
      assertThat(of(a).minus(of(b))).isEqualTo(of(Sets.difference(a, b)));
      assertThat(of(a).intersect(of(b))).isEqualTo(of(Sets.intersection(a, b)));
      assertThat(of(a).lowest(count)).isEqualTo(of(a.stream().limit(count).toList()));
      assertThat(of(a).highest(count))
          .isEqualTo(of(a.descendingSet().stream().limit(count).toList()));
      assertThat(Positions.from(of(a).toMessage())).isEqualTo(of(a));
    }
  }

  @Test
  void theWatermarkStopsAtTheFirstException() {
    assertThat(Positions.range(1, 90).minus(Positions.of(41)).watermark()).isEqualTo(40);
    assertThat(Positions.range(2, 90).watermark()).isZero();
  }

  @Test
  void rejectsRangesThatOverlap() {
    PositionSet message =
        PositionSet.newBuilder().addBounds(1).addBounds(5).addBounds(4).addBounds(9).build();
    assertThatIllegalArgumentException().isThrownBy(() -> Positions.from(message));
  }

  private static NavigableSet<Long> draw(Random random) {
    return new TreeSet<>(random.longs(random.nextInt(30), 1, 31).boxed().toList());
  }

  private static Positions of(Collection<Long> numbers) {
    return Positions.of(numbers.stream().mapToLong(n -> n).toArray());
  }

  private static NavigableSet<Long> members(Positions positions) {
    return new TreeSet<>(LongStream.range(0, 40).filter(positions::contains).boxed().toList());
  }
}
