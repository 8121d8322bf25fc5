package dev.cenotaph.participant.barrier;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.StampClock;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One host lacks the only fence, and another has it. */
class StampsTest {
  @AutoClose private FenceLog lacking;
  @AutoClose private FenceLog having;

  @BeforeEach
  void open(@TempDir Path one, @TempDir Path other) {
    lacking = new FenceLog(new FolderDisk(one), "test");
    having = new FenceLog(new FolderDisk(other), "test");
    having.append(List.of(Fence.newBuilder().setSubject("ann").setGeneration(2).build()));
  }

  private static void hear(Quorum quorum, int member, long applied, long clockMs) {
    BarrierReply.Builder reply = BarrierReply.newBuilder().setRound(1).setApplied(applied);
    quorum.count(member, reply.setAskedAtMs(clockMs).setAnsweredAtMs(clockMs).build(), 0, true);
  }

  @Test
  void noStampFromBeforeAFenceIsLaterThanItsLastWhateverTheClocksSay() {
    Random random = new Random(1);
    int compared = 0;
    for (int trial = 0; trial < 2000; trial++) {
      int size = 1 + random.nextInt(5);
      long[] clocks = random.longs(size, 1, 1000).toArray();
      long[] applied = new long[size];
      Quorum writers = new Quorum(lacking, size);
      Quorum probers = new Quorum(having, size);
      long latestStamp = 0;
      long leastLast = Long.MAX_VALUE;
      for (int step = 0; step < 40; step++) {
        int member = random.nextInt(size);
        clocks[member] += random.nextInt(100);
        applied[member] |= random.nextInt(6) == 0 ? 1 : 0;
        hear(random.nextBoolean() ? writers : probers, member, applied[member], clocks[member]);
        latestStamp = Math.max(latestStamp, writers.stamps(0).stampMs());
        StampClock seen = probers.stamps(probers.appliedByMajority());
        if (seen.position() == 1) {
          leastLast = Math.min(leastLast, seen.lastStampMs());
        }
      }
      assertThat(latestStamp).as("trial %s", trial).isLessThanOrEqualTo(leastLast);
      compared += latestStamp > 0 && leastLast < Long.MAX_VALUE ? 1 : 0;
    }
    assertThat(compared).isGreaterThan(500);
  }

  @Test
  void theStampGoesOnWithOneSlowClockAndOneDeadMember() {
    long hourMs = 3_600_000;
    long diedAtMs = 2 * hourMs;
    long nowMs = diedAtMs + hourMs / 6;
    Quorum quorum = new Quorum(having, 3);
    hear(quorum, 1, 1, diedAtMs);
    for (long ms = diedAtMs; ms <= nowMs; ms += 1000) {
      hear(quorum, 0, 1, ms - hourMs);
      hear(quorum, 2, 1, ms);
    }
    long stampMs = quorum.stamps(1).stampMs();
    expectedToFail("topics-11", () -> assertThat(nowMs - stampMs).isLessThan(60_000));
  }

  @Test
  void oneWrongClockOfThreeMovesNeitherTime() {
    for (long wrong : new long[] {1, 1_000_000}) {
      Quorum quorum = new Quorum(having, 3);
      hear(quorum, 0, 1, 500);
      hear(quorum, 1, 1, wrong);
      hear(quorum, 2, 1, 500);
      assertThat(quorum.stamps(1)).isEqualTo(new StampClock(500, 1, 500));
    }
  }
}
