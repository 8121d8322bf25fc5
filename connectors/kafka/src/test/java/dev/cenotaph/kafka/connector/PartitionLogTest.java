package dev.cenotaph.kafka.connector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.hub.connector.Fences;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/** How far a commit reaches. */
class PartitionLogTest {
  private static final Fences UNUSED =
      Reflection.newProxy(
          Fences.class,
          (proxy, method, arguments) -> {
            throw new AssertionError("No record here has a subject");
          });

  private final PartitionLog log = new PartitionLog(Uuid.ONE_UUID, 0, UNUSED);
  private long end;

  @Test
  void oneWithAnEpochStopsWhereALaterLeaderBegan() {
    read(0, 5);
    read(2, 5);
    assertThat(log.reachOf(new OffsetAndMetadata(8, Optional.of(0), ""))).isEqualTo(5);
    assertThat(log.reachOf(new OffsetAndMetadata(8, Optional.of(2), ""))).isEqualTo(8);
  }

  @Test
  void oneWithNoneGoesOnOnceAllThatItMayHaveSkippedHasLeft() {
    read(0, 5);
    assertThat(reachOf(4)).isEqualTo(4);
    read(1, 5);
    assertThat(reachOf(8)).isEqualTo(5);
    assertThat(reachOf(10)).isEqualTo(5);
    log.startsAt(7);
    assertThat(reachOf(10)).isLessThanOrEqualTo(7);
    log.startsAt(8);
    assertThat(reachOf(10)).isEqualTo(10);

    read(2, 5);
    assertThat(reachOf(12)).isEqualTo(10);
  }

  @Test
  void aSecondChangeOfLeaderDoesNotHideTheFirst() {
    read(0, 2);
    read(1, 2);
    read(2, 2);
    assertThat(reachOf(6)).isEqualTo(2);
  }

  /** Its consumer may have been further on than its commit. */
  @Test
  void aCommitAtTheChangeDoesNotVouchForTheNext() {
    read(0, 2);
    log.startsAt(2);
    read(1, 3);
    assertThat(reachOf(2)).isEqualTo(2);
    assertThat(reachOf(5)).isEqualTo(2);
  }

  @Test
  void aHubThatHasJustStartedCannotTellWhereTheLeaderBegan() {
    end = 100;
    log.startsAt(end);
    read(3, 5);
    assertThat(reachOf(103)).isEqualTo(100);
  }

  private long reachOf(long offset) {
    log.consumersAreAt(offset);
    return log.reachOf(new OffsetAndMetadata(offset));
  }

  private void read(int epoch, int records) {
    for (int i = 0; i < records; i++) {
      log.read(
          new ConsumerRecord<>(
              "jobs",
              0,
              end++,
              0,
              TimestampType.CREATE_TIME,
              0,
              0,
              "",
              "",
              new RecordHeaders(),
              Optional.of(epoch)),
          closed -> Optional.empty());
    }
  }
}
