package dev.cenotaph.authority.barriers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.CopyRound;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LeaseClaim;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One round for several copies. Here they have different nodes' names, which a stream forbids. */
class NodeRoundTest extends AuthorityFixture {
  private static final int LEASE_MS = 2000;

  @Test
  void copiesInGoodStandingShareOneAnswerThatIsEachOnesOwn() {
    erase("ann");
    BarrierRequest round = round(incarnation("ledger-0", 1), incarnation("ledger-1", 1)).build();
    Map<Long, BarrierReply> first = bySeat(answers(round));

    assertThat(answers(round)).hasSize(1);
    assertThat(bySeat(answers(round))).isEqualTo(askedAlone(round));
    assertThat(first.get(1L).getFencesList()).hasSize(1);
    assertThat(bySeat(answers(round)).get(2L).getCommitsHeardList()).containsExactly(markOf(2));
  }

  @Test
  void aReplacedOrUnknownCopyIsTurnedAwayAndLeavesNoMark() {
    start("ledger-1", 2, 1);
    BarrierRequest round =
        round(incarnation("ledger-0", 1), incarnation("ledger-1", 1), incarnation("ledger-7", 0))
            .build();

    assertThat(bySeat(answers(round)).values())
        .extracting(BarrierReply::getStanding)
        .containsExactly(Standing.CURRENT, Standing.SUPERSEDED, Standing.UNREGISTERED);
    assertThat(bySeat(answers(round))).isEqualTo(askedAlone(round));
    assertThat(
            bySeat(answers(round(incarnation("ledger-1", 2)).build()))
                .get(1L)
                .getCommitsHeardList())
        .isEmpty();
  }

  @Test
  void aLeaseThatSuchARoundClaimsHoldsUpAnErasureUntilTheFenceIsReported() {
    answer(
        participants.start(
            startRequest("search-0", 2, 1).toBuilder().setLeaseMs(LEASE_MS).build()));
    loop.pass(Duration.ofSeconds(10));
    BarrierRequest.Builder round =
        round(incarnation("search-0", 2)).setLease(LeaseClaim.newBuilder().setLengthMs(LEASE_MS));
    askEveryMember(round.build());

    CompletableFuture<?> erasure = settled(authority.erase(List.of(change("a", 0)), "ann"));
    assertThat(erasure).isNotDone();

    askEveryMember(round.setPosition(1).clearLease().build());
    assertThat(settled(erasure)).isCompleted();
  }

  private void askEveryMember(BarrierRequest round) {
    cluster.members.forEach(
        member -> member.node.barriers().answerEach(round, seat -> notice -> {}));
  }

  private List<BarrierReply> answers(BarrierRequest round) {
    return node(1).barriers().answerEach(round, seat -> notice -> {});
  }

  private Map<Long, BarrierReply> askedAlone(BarrierRequest round) {
    Map<Long, BarrierReply> answers = new TreeMap<>();
    for (CopyRound copy : round.getCopiesList()) {
      BarrierRequest alone = round.toBuilder().clearCopies().mergeFrom(copy.getOwn()).build();
      answers.put(copy.getSeat(), node(1).barriers().answer(alone).orElseThrow());
    }
    return answers;
  }

  private static Map<Long, BarrierReply> bySeat(List<BarrierReply> answers) {
    Map<Long, BarrierReply> each = new TreeMap<>();
    for (BarrierReply answer : answers) {
      for (CopyReply copy : answer.getCopiesList()) {
        each.put(copy.getSeat(), answer.toBuilder().clearCopies().mergeFrom(copy.getOwn()).build());
      }
    }
    return each;
  }

  private static BarrierRequest.Builder round(Incarnation... copies) {
    BarrierRequest.Builder round = BarrierRequest.newBuilder().setRound(1).setMaxFences(32);
    round.getFromBuilder().setNode(copies[0].getNode());
    for (int seat = 1; seat <= copies.length; seat++) {
      round.addCopies(
          CopyRound.newBuilder()
              .setSeat(seat)
              .setOwn(
                  BarrierRequest.newBuilder()
                      .setRound(10 + seat)
                      .setFrom(copies[seat - 1])
                      .setWantsCommitted(true)
                      .setCommitted(markOf(seat))));
    }
    return round;
  }

  private static LogMark markOf(int seat) {
    return LogMark.newBuilder().setEpochId(seat).setOffset(7).build();
  }
}
