package dev.cenotaph.authority.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.replication.wire.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadIndexTest {
  private final List<CompletableFuture<Standing>> leaderAnswers = new ArrayList<>();

  /** Of three members, one follows, one is paused and the test answers for the leader. */
  private final ReadIndex readIndex =
      new ReadIndex(
          () -> {
            CompletableFuture<Standing> leader = new CompletableFuture<>();
            leaderAnswers.add(leader);
            return new ReadIndex.Round(
                List.of(leader, completedFuture(follower(2)), new CompletableFuture<>()), 3);
          });

  @Test
  void aDeposedLeaderIsNotBelieved() {
    Standing forgetful = follower(0).toBuilder().setPolled(false).build();
    assertThat(ReadIndex.confirmed(List.of(leader(1, 7), follower(2), forgetful), 3)).isEmpty();
    assertThat(ReadIndex.confirmed(List.of(leader(1, 7), leader(2, 9), follower(2)), 3))
        .contains(9L);
  }

  @Test
  void callersShareOnlyAPollThatIsSentAfterTheyCall() {
    CompletableFuture<Long> first = readIndex.find();
    List<CompletableFuture<Long>> later = List.of(readIndex.find(), readIndex.find());

    leaderAnswers.get(0).complete(leader(2, 7));
    assertThat(first).isCompletedWithValue(7L);
    assertThat(later).noneMatch(CompletableFuture::isDone);

    leaderAnswers.get(1).complete(leader(2, 8));
    assertThat(later).allMatch(index -> index.join() == 8);
    assertThat(leaderAnswers).hasSize(2);
  }

  @Test
  void anUnansweredPollIsRepeated() {
    CompletableFuture<Long> index = readIndex.find();
    readIndex.retry();
    readIndex.retry();

    leaderAnswers.get(1).complete(leader(2, 7));
    assertThat(index).isCompletedWithValue(7L);
  }

  private static Standing follower(long term) {
    return Standing.newBuilder().setTerm(term).setPolled(true).build();
  }

  private static Standing leader(long term, long index) {
    return follower(term).toBuilder().setLeads(true).setReadIndex(index).build();
  }
}
