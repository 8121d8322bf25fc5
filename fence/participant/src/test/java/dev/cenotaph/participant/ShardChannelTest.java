package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardChannelTest extends Scenario {
  private final List<Long> heard = new ArrayList<>();

  @Test
  void aListenerHearsTheStartsStateAndThenOnlyNewerOnes() {
    listen();

    announce(5);
    announce(4);
    announce(6);

    assertThat(heard).containsExactly(1L, 5L, 6L);
  }

  @Test
  void aChangeGoesToAnotherMemberWhenOneIsSilent() {
    CompletableFuture<ShardState> outcome = change(1);
    pass(100);

    assertThat(authority.shardChanges).hasSize(2);
    authority.shardChanges.get(1).complete(reply(Standing.CURRENT, 2));
    pass(1);
    assertThat(outcome).isCompletedWithValue(state(2));
    pass(1000);
    assertThat(authority.shardChanges).hasSize(2);
  }

  @Test
  void aChangeWhoseReplyIsLostEndsWithTheNextState() {
    CompletableFuture<ShardState> outcome = change(1);

    announce(2);

    assertThat(outcome).isCompletedWithValue(state(2));
  }

  @Test
  void aChangeThatARecoveredAuthorityRefusesEndsAfterTheRejoin() {
    CompletableFuture<ShardState> outcome = change(1);
    authority.recover();
    authority.shard = state(1000);

    authority.shardChanges.get(0).complete(reply(Standing.RECOVERED, 0));
    pass(1);
    assertThat(outcome).isNotDone();
    pass(1000);

    assertThat(outcome).isCompletedWithValue(state(1000));
  }

  @Test
  void silenceIsCountedOnlyWhileABarrierWaits() {
    pass(3000);
    assertThat(node.shard().authoritySilence()).isZero();

    Arrays.fill(authority.silent, true);
    write(new Row("ada", 1));
    pass(500);
    assertThat(node.shard().authoritySilence()).isGreaterThanOrEqualTo(Duration.ofMillis(500));

    Arrays.fill(authority.silent, false);
    pass(200);
    assertThat(node.shard().authoritySilence()).isZero();
  }

  @Test
  void knownTombstonesWaitForTheFencesButNotForTheGate() {
    authority.fence("ada");
    Arrays.fill(authority.silent, true);
    restartUnopened();
    pass(200);
    CompletableFuture<Tombstones> known = node.shard().knownTombstones();
    assertThat(known).isNotDone();

    Arrays.fill(authority.silent, false);
    pass(200);

    assertThat(known).isCompleted();
    assertThat(node.condition()).isEqualTo(Condition.STARTING);
  }

  @Test
  void aRestartedCopyTellsARecoveryTheLastIdsOfEveryCopy() {
    List<ShardState> states =
        List.of(replicated(2, 0, 1, 2), replicated(3, 0, 1), replicated(4, 1, 0));
    for (ShardState state : states) {
      authority.shard = state;
      authority.announceShard();
      pass(5);
    }

    restartUnopened();

    assertThat(node.fenceCopy(0, 0).getKnown().getStatesList())
        .containsExactly(states.get(2), states.get(0));
  }

  @Test
  void andTheLastPauseAndLimit() {
    Directives paused =
        Directives.newBuilder().setVersion(3).setPaused(true).setRowsPerS(7).build();
    authority.directives = paused;
    pass(5000);
    authority.directives = Directives.getDefaultInstance();

    restartUnopened();

    assertThat(node.fenceCopy(0, 0).getOrders()).isEqualTo(paused);
  }

  private static ShardState replicated(long version, int... inSync) {
    ShardState.Builder state = state(version).toBuilder();
    List.of(0, 1, 2).forEach(number -> state.addCopiesBuilder().setNode("ledger-" + number));
    Arrays.stream(inSync)
        .forEach(number -> state.addInSyncBuilder().setNode("ledger-" + number).setLogId(7));
    return state.build();
  }

  private void listen() {
    node.shard().listen(state -> heard.add(state.getVersion()));
    pass(1);
  }

  private void announce(long version) {
    authority.shard = state(version);
    authority.announceShard();
    pass(5);
  }

  private CompletableFuture<ShardState> change(long version) {
    var outcome = node.shard().change(ShardChange.newBuilder().setVersion(version).build());
    pass(1);
    return outcome;
  }

  private static ShardChangeReply reply(Standing standing, long version) {
    return ShardChangeReply.newBuilder().setStanding(standing).setState(state(version)).build();
  }

  private static ShardState state(long version) {
    return ShardState.newBuilder().setVersion(version).build();
  }
}
