package dev.cenotaph.participant.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeRoundsTest {
  private static final Duration GAP = Duration.ofNanos(500_000);

  private final ManualLoop loop = new ManualLoop();
  private final List<BarrierRequest> sent = new ArrayList<>();
  private final NodeRounds rounds = new NodeRounds(loop, sent::add);

  @Test
  void theCopiesRequestsLeaveAtOnceAsOneMessageThatHasAllOfEach() {
    List<BarrierRequest> asked =
        IntStream.range(0, 200).mapToObj(shard -> request(shard, 7 + shard).build()).toList();

    asked.forEach(request -> rounds.seat(reply -> {}).send(request));
    loop.pass(Duration.ZERO);

    assertThat(sent).hasSize(1);
    assertThat(asSentAlone()).isEqualTo(asked);
  }

  @Test
  void aCopyThatHoldsOtherFencesKeepsItsOwnPosition() {
    BarrierRequest ahead = request(0, 1).build();
    BarrierRequest behind = request(1, 1).setPosition(2).build();

    rounds.seat(reply -> {}).send(ahead);
    rounds.seat(reply -> {}).send(behind);
    loop.pass(Duration.ZERO);

    assertThat(asSentAlone()).containsExactlyInAnyOrder(ahead, behind);
  }

  @Test
  void ordersThatAnyCopyLacksAreAskedForOnce() {
    List.of(7, 3, 5)
        .forEach(
            version ->
                rounds.seat(reply -> {}).send(request(0, 1).setDirectivesVersion(version).build()));
    loop.pass(Duration.ZERO);

    assertThat(sent).extracting(BarrierRequest::getDirectivesVersion).containsExactly(3L);
  }

  @Test
  void aLaterRoundReplacesOneThatWaitsUnlessThatAsksForMore() {
    NodeRounds.Seat seat = rounds.seat(reply -> {});

    seat.send(request(0, 1).build());
    seat.send(request(0, 2).setWantsCommitted(true).build());
    seat.send(request(0, 3).setMaxFences(MemberRoute.MANY_FENCES).build());
    seat.send(request(0, 4).build());
    seat.send(request(0, 5).build());
    loop.pass(Duration.ZERO);

    assertThat(asSentAlone())
        .extracting(BarrierRequest::getRound)
        .containsExactlyInAnyOrder(2L, 3L, 5L);
  }

  @Test
  void aMemberThatFallsBehindGetsFewerRoundsUntilItAnswers() {
    NodeRounds.Seat seat = rounds.seat(reply -> {});
    for (int round = 1; round <= 2000; round++) {
      seat.send(request(0, round).build());
      loop.pass(GAP);
    }
    assertThat(sent).hasSizeBetween(125, 140);
    loop.pass(Duration.ofSeconds(1));

    int before = sent.size();
    for (int round = 1; round <= 100; round++) {
      rounds.receive(BarrierReply.newBuilder().setRound(sent.size()).build());
      seat.send(request(0, 2000 + round).build());
      loop.pass(GAP);
    }

    assertThat(sent).hasSize(before + 100);
  }

  /** Each incarnation counts its rounds from 1, so such an answer would pass one unasked. */
  @Test
  void anAnswerReachesOnlyTheIncarnationThatAsked() {
    List<BarrierReply> first = new ArrayList<>();
    List<BarrierReply> second = new ArrayList<>();
    NodeRounds.Seat seat = rounds.seat(first::add);
    seat.send(request(0, 9).build());
    loop.pass(Duration.ZERO);
    BarrierReply answer =
        BarrierReply.newBuilder()
            .setRound(1)
            .setApplied(40)
            .addCopies(
                CopyReply.newBuilder()
                    .setSeat(sent.get(0).getCopies(0).getSeat())
                    .setOwn(BarrierReply.newBuilder().setRound(9).setSyncedOnlyTo(0)))
            .build();

    rounds.receive(answer);
    seat.leave();
    rounds.seat(second::add).send(request(0, 1).build());
    rounds.receive(answer);

    assertThat(first)
        .containsExactly(
            BarrierReply.newBuilder().setRound(9).setApplied(40).setSyncedOnlyTo(0).build());
    assertThat(second).isEmpty();
  }

  private List<BarrierRequest> asSentAlone() {
    return sent.stream()
        .flatMap(
            round ->
                round.getCopiesList().stream()
                    .map(copy -> round.toBuilder().clearCopies().mergeFrom(copy.getOwn()).build()))
        .toList();
  }

  private static BarrierRequest.Builder request(int shard, long round) {
    return BarrierRequest.newBuilder()
        .setRound(round)
        .setFrom(Incarnation.newBuilder().setNode("ledger-0").setShard(shard).setNumber(shard + 1))
        .setPosition(5)
        .setMaxFences(MemberRoute.FEW_FENCES)
        .setShardVersion(shard)
        .setCommitted(LogMark.newBuilder().setEpochId(shard).setOffset(round))
        .addReportedLost(LogMark.newBuilder().setOffset(shard))
        .setAwaitsSync(shard % 2 == 0);
  }
}
