package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Rider;
import org.junit.jupiter.api.Test;

class CommitMemoryTest extends AuthorityFixture {
  @Test
  void theNextIncarnationHearsOfTheFurthestCommitWhetherRelayedOrNot() {
    Incarnation relay = incarnation("ledger-1", start("ledger-1", 1, 0).getIncarnation());
    Incarnation first = incarnation("ledger-0", start("ledger-0", 1, 0).getIncarnation());
    ask(from(first).setCommitted(at(5)));
    ask(
        from(relay)
            .addRiders(Rider.newBuilder().setNode("ledger-0").setFrom(first).setCommitted(at(7))));
    assertThat(ask(from(first).setCommitted(at(6))).hasCommittedBefore()).isFalse();

    Incarnation next =
        incarnation("ledger-0", start("ledger-0", 2, first.getNumber()).getIncarnation());

    for (int sending = 0; sending < 2; sending++) {
      assertThat(ask(from(next).setCommitted(at(4))).getCommittedBefore()).isEqualTo(at(7));
    }
  }

  private static BarrierRequest.Builder from(Incarnation copy) {
    return BarrierRequest.newBuilder().setRound(1).setFrom(copy).setWantsCommitted(true);
  }

  private BarrierReply ask(BarrierRequest.Builder request) {
    return node(1).barriers().answer(request.build()).orElseThrow();
  }

  private static LogMark at(long offset) {
    return LogMark.newBuilder().setEpochId(9).setOffset(offset).build();
  }
}
