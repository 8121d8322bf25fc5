package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import org.junit.jupiter.api.Test;

/** What the authority checks and records of the subjects that a node owns, and of its log. */
class NodeIdentityTest extends AuthorityFixture {
  @Test
  void aStartWithAnotherNumberOfShardsIsRefusedAndDeposesNoOne() {
    StartReply reply =
        answer(participants.start(startRequest("search-0", 2, 1).toBuilder().setShards(4).build()));

    assertThat(reply.getStanding()).isEqualTo(Standing.MISCONFIGURED);
    assertThat(reply.getShards()).isEqualTo(1);
    assertThat(confirm(receipt("search-0"))).isEqualTo(Standing.CURRENT);
  }

  @Test
  void aReceiptCountsOnlyUnderTheRegistrysNumberOfShards() {
    long id = erase("a");
    confirm(receipt("search-0", id));
    Receipt.Builder receipt = receipt(owner("a"), id);

    receipt.getFromBuilder().setShards(4);
    assertThat(confirm(receipt)).isEqualTo(Standing.MISCONFIGURED);
    assertThat(erasure(id).getPendingStoresList()).containsExactly("ledger");

    receipt.getFromBuilder().setShards(2);
    assertThat(confirm(receipt)).isEqualTo(Standing.CURRENT);
    assertThat(erasure(id).getPendingStoresList()).isEmpty();
  }

  @Test
  void eachStartLearnsWhereTheLogLastReachedAndAnOldIncarnationCannotChangeThat() {
    assertThat(start("search-0", 2, 1).getCustody().hasLog()).isFalse();
    LogMark mark = LogMark.newBuilder().setEpochId(77).setOffset(12).build();
    Receipt.Builder current = reached(mark);
    current.getFromBuilder().setNumber(2);
    confirm(current);

    assertThat(confirm(reached(LogMark.getDefaultInstance()))).isEqualTo(Standing.SUPERSEDED);
    assertThat(start("search-0", 3, 2).getCustody().getLog()).isEqualTo(mark);
  }

  private Receipt.Builder reached(LogMark mark) {
    return receipt("search-0").addObservations(Observation.newBuilder().setLogReached(mark));
  }
}
