package dev.cenotaph.authority.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The brakes while the clock of the node that takes a request differs from the others'. */
class BrakeClocksTest extends AuthorityFixture {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aGracePeriodBeginsByTheMajoritysTime() {
    set(PolicyChange.newBuilder().setGraceS(3600));
    othersAhead(HOUR_MS);
    erase("ann");
    othersAhead(-60_000);
    erase("bo");
    assertThat(graceLeftMs(1)).isEqualTo(2 * HOUR_MS);
    assertThat(graceLeftMs(2)).isEqualTo(HOUR_MS - 60_000);
  }

  @Test
  void aLeaderWhoseClockIsSlowLengthensNoGracePeriod() {
    set(PolicyChange.newBuilder().setGraceS(5));
    othersAhead(24 * HOUR_MS);
    erase("ann");

    loop.pass(Duration.ofSeconds(4));
    assertThat(answer(authority.subject("ann")).getErased()).isFalse();
    loop.pass(Duration.ofSeconds(2));
    assertThat(answer(authority.subject("ann")).getErased()).isTrue();
  }

  @Test
  void twoClocksThatAreFarApartDateNoGracePeriod() {
    set(PolicyChange.newBuilder().setGraceS(5));
    cluster.members.get(1).behindMs = -24 * HOUR_MS;
    cluster.members.get(2).dead = true;

    var asked = authority.erase(List.of(change("ann", 0)), "ann");
    loop.pass(Duration.ofSeconds(6));

    assertThatThrownBy(() -> answer(asked)).hasMessageContaining("the members' clocks say");
  }

  @Test
  void oneFastPeerLengthensNoGracePeriod() {
    set(PolicyChange.newBuilder().setGraceS(3600));
    cluster.members.get(1).behindMs = -24 * HOUR_MS;
    erase("ann");
    assertThat(graceLeftMs(1)).isEqualTo(HOUR_MS);
  }

  @Test
  void theGracePeriodAfterAHoldBeginsByTheMajoritysTime() {
    Hold.Builder expiring =
        Hold.newBuilder().setSubject("bo").setExpiresAtMs(loop.epochMillis() + 1000);
    control(Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")));
    control(Control.newBuilder().setPlace(expiring));
    erase("ann");
    erase("bo");
    set(PolicyChange.newBuilder().setGraceS(60));
    othersAhead(HOUR_MS);
    control(Control.newBuilder().setLift(1));
    loop.pass(Duration.ofSeconds(2));
    assertThat(List.of(graceLeftMs(1), graceLeftMs(2))).allMatch(leftMs -> leftMs > HOUR_MS);
  }

  @Test
  void aNodeThatHasNotHeardOfTheBrakesAsksTheTimeOnceItHas() {
    cluster.members.get(2).holdBack();
    set(PolicyChange.newBuilder().setGraceS(3600));
    cluster.members.get(0).behindMs = -HOUR_MS;
    cluster.members.get(1).behindMs = -HOUR_MS;
    var asked = settled(node(2).operations().erase(List.of(change("ann", 0)), "ann"));
    cluster.members.get(2).release();
    assertThat(answer(asked).get(0).getBatch()).isOne();
    assertThat(graceLeftMs(1)).isEqualTo(2 * HOUR_MS);
  }

  @Test
  void oneClockThatLeapsDoesNotRenewTheHourlyLimit() {
    set(PolicyChange.newBuilder().setApproveAbove(1));
    othersAhead(2 * HOUR_MS);
    assertThat(erase("ann")).isPositive();
    loop.pass(Duration.ofHours(2));
    othersAhead(0);
    assertThat(erase("bo")).isZero();
    othersAhead(2 * HOUR_MS);
    assertThat(erase("cy")).isPositive();
  }

  @Test
  void aSharerIsShieldedAfterAHoldByTheMajoritysTime() {
    set(PolicyChange.newBuilder().setGraceS(60));
    control(Control.newBuilder().setPlace(Hold.newBuilder().setSubject("cus")));
    control(Control.newBuilder().setLift(1));
    othersAhead(-HOUR_MS);
    loop.pass(Duration.ofMinutes(2));
    assertThat(shieldsASharer()).isTrue();
    othersAhead(0);
    assertThat(shieldsASharer()).isFalse();
  }

  @Test
  void oneSlowClockAtTheLiftDoesNotShortenThat() {
    set(PolicyChange.newBuilder().setGraceS(60));
    control(Control.newBuilder().setPlace(Hold.newBuilder().setSubject("cus")));
    othersAhead(HOUR_MS);
    control(Control.newBuilder().setLift(1));
    assertThat(shieldsASharer()).isTrue();
    loop.pass(Duration.ofMinutes(2));
    assertThat(shieldsASharer()).isFalse();
  }

  private boolean shieldsASharer() {
    Observation.Builder shared =
        Observation.newBuilder().setCalls(StoreCalls.newBuilder().putSharedWith(1, "cus"));
    return answer(participants.confirm(receipt("search-0").addObservations(shared).build()))
        .getSparedList()
        .contains(1L);
  }

  private void othersAhead(long ms) {
    cluster.members.stream().skip(1).forEach(member -> member.behindMs = -ms);
  }

  private void set(PolicyChange.Builder policy) {
    control(Control.newBuilder().setBrakes(BrakeOrder.newBuilder().setSet(policy)));
  }

  private void control(Control.Builder control) {
    answer(authority.controls().change(control, "ann"));
  }

  private long graceLeftMs(long batch) {
    return answer(authority.controls().read(view -> view.controls().brakes().batch(batch)))
            .orElseThrow()
            .getStartsAtMs()
        - loop.epochMillis();
  }
}
