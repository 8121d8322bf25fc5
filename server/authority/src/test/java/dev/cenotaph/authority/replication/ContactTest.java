package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContactTest {
  private static final Standing LEADER = Standing.newBuilder().setLeads(true).build();
  private static final Standing COMPLAINT =
      Standing.newBuilder().setCannotReachCaller(true).build();

  private long nanos;
  private final Contact contact = new Contact(() -> nanos);

  @Test
  void aFollowerNeedsBothItsLeadersAppendsAndItsAnswersButOutlastsAnElection() {
    contact.observe(true, false);
    during(2, () -> contact.observe(false, false));
    assertThat(contact.led()).isTrue();

    during(6, () -> contact.observe(false, true));
    assertThat(contact.led()).isFalse();

    contact.answered("b", LEADER);
    contact.observe(false, false);
    assertThat(contact.led()).isFalse();

    contact.observe(false, true);
    assertThat(contact.led()).isTrue();
  }

  @Test
  void aRecoveredMemberHasCaughtUpAtOnceButIsLedOnlyOnceAMajorityFollows(@TempDir Path root)
      throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.start(0);
      cluster.replication(0).admit(LogPosition.NONE);
      cluster.awaitCaughtUp(0);
      assertThat(cluster.replication(0).led()).isFalse();

      cluster.start(1);
      cluster.replication(1).admit(LogPosition.NONE);
      Cluster.await("a leader", cluster.replication(0)::led);
    }
  }

  @Test
  void aMemberIsDeafOnlyWhileAMajorityKeepsSayingSo() {
    MemberList.Builder list = MemberList.newBuilder();
    List.of("a", "b", "c").forEach(name -> list.addMembersBuilder().setName(name));
    Membership members = new Membership(list.build());
    Runnable both = () -> List.of("b", "c").forEach(name -> contact.answered(name, COMPLAINT));

    during(10, () -> contact.answered("b", COMPLAINT));
    during(1, both);
    assertThat(contact.deaf(members)).isFalse();

    during(3, both);
    assertThat(contact.deaf(members)).isTrue();

    during(3, () -> contact.answered("b", COMPLAINT));
    assertThat(contact.deaf(members)).isFalse();
  }

  private void during(int seconds, Runnable step) {
    for (long end = nanos + seconds * 1_000_000_000L; nanos < end; ) {
      nanos += Contact.BETWEEN_CALLS.toNanos();
      step.run();
    }
  }
}
