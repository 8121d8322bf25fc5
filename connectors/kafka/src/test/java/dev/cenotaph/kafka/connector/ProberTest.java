package dev.cenotaph.kafka.connector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Post;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Two partitions with a limit of five minutes, whose leaders have clocks of their own. */
class ProberTest {
  private static final long MINUTE = 60_000;
  private static final long LIMIT = 5 * MINUTE;

  private final long[] aheadMs = new long[3];
  private long nowMs = 1_000_000_000;
  private long position = 1;
  private int probes;
  private Topics topics = ledBy(0, 1);
  private final Prober prober = new Prober(this::refusals);

  private static Topics ledBy(int first, int second) {
    return new Topics(
        Map.of(
            new TopicPartition("jobs", 0), new Topics.Partition(Uuid.ONE_UUID, first, LIMIT),
            new TopicPartition("jobs", 1), new Topics.Partition(Uuid.ONE_UUID, second, LIMIT)),
        List.of());
  }

  private Map<TopicPartition, List<Boolean>> refusals(Topics asked, List<Long> stamps) {
    probes++;
    return Maps.transformValues(
        asked.partitions(),
        partition -> {
          long clock = nowMs + aheadMs[partition.leader()];
          return stamps.stream()
              .map(stamp -> stamp < clock - LIMIT || stamp > clock + 60 * MINUTE)
              .toList();
        });
  }

  private long closedAfter(double minutes, int fencesPerSecond) {
    for (int second = 0; second < minutes * 60; second++) {
      nowMs += 1000;
      position += fencesPerSecond;
      prober.step(topics, new Post.Stamps(nowMs, new FencePoint(position, 0), nowMs));
    }
    return prober.closed().map(FencePoint::position).orElse(0L);
  }

  @Test
  void aFenceClosesAfterSevenMinutesAndAnIdleStoreIsLeftAlone() {
    assertThat(closedAfter(7, 0)).isZero();
    assertThat(closedAfter(0.1, 0)).isOne();
    closedAfter(60, 0);
    assertThat(probes).isEqualTo(2);
  }

  @Test
  void aSlowLeaderDelaysASteadyStreamByItsOwnLag() {
    aheadMs[1] = -10 * MINUTE;
    assertThat(closedAfter(17, 1)).isZero();
    assertThat(position - 17 * 60).isOne();
    long closed = closedAfter(30, 1);
    assertThat(position - closed).isBetween(17 * 60L, 18 * 60L + 1);
  }

  @Test
  void aNewLeaderMustRefuseTheStampAgain() {
    assertThat(closedAfter(8, 0)).isOne();
    aheadMs[2] = -10 * MINUTE;
    topics = ledBy(0, 2);
    assertThat(prober.closedFor(topics)).isEmpty();
    assertThat(closedAfter(1, 0)).isZero();
    topics = ledBy(0, 1);
    assertThat(closedAfter(0.1, 0)).isOne();
  }

  /** A fault beside a found record takes every confirmation back, so none may outlast its cause. */
  @Test
  void troubleWithOneLeaderIsNotHeldAgainstTheNext() {
    aheadMs[1] = -120 * MINUTE;
    closedAfter(20, 0);
    assertThat(prober.troubleWith(topics)).isPresent();
    topics = ledBy(0, 2);
    assertThat(prober.troubleWith(topics)).isEmpty();
    aheadMs[2] = -120 * MINUTE;
    closedAfter(0.1, 0);
    assertThat(prober.troubleWith(topics)).isEmpty();
    closedAfter(2, 0);
    assertThat(prober.troubleWith(topics)).isPresent();
  }

  @Test
  void aStampThatIsRefusedForBeingTooNewClosesNothing() {
    aheadMs[1] = -120 * MINUTE;
    assertThat(closedAfter(20, 0)).isZero();
    assertThat(prober.troubleWith(topics).orElseThrow())
        .contains("jobs-1 refuses the gate's present stamp");
    aheadMs[1] = 0;
    assertThat(closedAfter(1, 0)).isOne();
    assertThat(prober.troubleWith(topics)).isEmpty();
  }
}
