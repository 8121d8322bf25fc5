package dev.cenotaph.authority.members;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.MemberChange;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.AuthorityMember;
import org.junit.jupiter.api.Test;

/** The steps that the member list takes, and those that it refuses. */
class MemberListTest extends AuthorityFixture {
  @Test
  void aNodeCountsOnlyOnceItHasJoinedAndNothingElseChangesMeanwhile() {
    accepted(add(3));
    assertThat(members().names()).hasSize(3);
    refused(add(4), "authority-3 is still joining");
    refused(remove(0), "authority-3 is still joining");

    long joining = members().version();
    moveOn();
    // A deposed leader's word comes late, and must not skip the wait for leases.
    accepted(MemberChange.newBuilder().setDone(joining));

    assertThat(members().names()).hasSize(4);
    refused(remove(3), "authority-3 is still joining");
    moveOn();
    assertThat(members().changing()).isFalse();
  }

  @Test
  void aNodeThatHasCaughtUpCanBeGivenUpBeforeItsAdditionEnds() {
    accepted(add(3));
    moveOn();

    refused(remove(0).setEvenIfJoined(true), "authority-3 is still joining");
    accepted(remove(3).setEvenIfJoined(true));
    assertThat(members().names()).hasSize(3);
    moveOn();

    assertThat(members().removed("authority-3")).isTrue();
  }

  @Test
  void thereAreThreeToSevenMembersAndNoNameOrAddressIsShared() {
    refused(remove(0), "add one first");
    for (int node = 3; node < Membership.MOST; node++) {
      accepted(add(node));
      moveOn();
      moveOn();
    }
    refused(add(7), "remove one first");

    accepted(remove(6));
    assertThat(members().names()).hasSize(6);
    moveOn();

    refused(add(6), "names are not used again");
    refused(remove(9), "No authority node is named");
    MemberChange.Builder twin = add(7);
    twin.getAddBuilder().setRpc("host:5");
    refused(twin, "already has the address");
  }

  @Test
  void aRemovedFirstMemberKeepsTheTokenByWhichItCanHearOfThat() {
    accepted(add(3));
    moveOn();
    moveOn();

    accepted(remove(0).setLastTokenSha256("0".repeat(64)));
    moveOn();

    assertThat(members().list().getRemoved(0).getTokenSha256()).isEqualTo("0".repeat(64));
  }

  private void refused(MemberChange.Builder change, String why) {
    assertThat(change(change).getConflict()).contains(why);
  }

  private void accepted(MemberChange.Builder change) {
    assertThat(change(change).getConflict()).isEmpty();
  }

  private void moveOn() {
    accepted(MemberChange.newBuilder().setDone(members().version()));
  }

  private Outcome change(MemberChange.Builder change) {
    Command command =
        Command.newBuilder()
            .setFormat(FenceState.FORMAT)
            .addChanges(Change.newBuilder().setControl(Control.newBuilder().setMembers(change)))
            .build();
    return Io.call(() -> Answer.parseFrom(cluster.commit(command.toByteString()))).getOutcomes(0);
  }

  private Membership members() {
    return view().controls().members();
  }

  private View view() {
    return cluster.members.get(0).replica().read(view -> view).orElseThrow();
  }

  private static MemberChange.Builder add(int node) {
    return MemberChange.newBuilder()
        .setAdd(AuthorityMember.newBuilder().setName("authority-" + node).setRpc("host:" + node));
  }

  private static MemberChange.Builder remove(int node) {
    return MemberChange.newBuilder().setRemove("authority-" + node);
  }
}
