package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.LogMark;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Member 0 is new, and so has heard of no commit. */
class HandOverTest extends AuthorityFixture {
  private static final LogMark CONFIRMED = LogMark.newBuilder().setEpochId(1).setOffset(7).build();

  @Test
  void whatOneMemberHasHeardOutlastsIt() {
    var unused = node(1).barriers().answer(barrier().setCommitted(CONFIRMED).build());

    answer(handOver());

    for (int member : new int[] {0, 2}) {
      var reply = node(member).barriers().answer(barrier().setWantsCommitted(true).build());
      assertThat(reply.orElseThrow().getCommitsHeardList()).containsExactly(CONFIRMED);
    }
  }

  @Test
  void itNeedsAMajorityAndNoMore() {
    cluster.members.get(1).dead = true;
    assertThat(settled(handOver())).isCompleted();

    cluster.members.get(2).dead = true;
    assertThatThrownBy(() -> answer(handOver())).hasMessageContaining("No majority");
  }

  private CompletableFuture<?> handOver() {
    MemberLinks links =
        new FixedMembers("a", Map.of("b", cluster.members.get(1), "c", cluster.members.get(2)));
    return new CommitHandOver(links, node(0).barriers()).among(links.known());
  }

  private static BarrierRequest.Builder barrier() {
    return BarrierRequest.newBuilder().setRound(1).setFrom(incarnation("search-0", 1));
  }
}
