package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurvivingMembersTest {
  private static final long ERA = 1000;
  private static final MemberList FIRST = list(1, 0, 1, 2).build();

  @Test
  void theConfigurationDecidesThoughEverySurvivorIsOlder() {
    Membership after = recover(config(2, 3, 4), Set.of("authority-0", "authority-1"), FIRST);

    assertThat(after.version()).isEqualTo(ERA);
    assertThat(after.names()).containsExactly("authority-2", "authority-3", "authority-4");
    assertThat(after.removed("authority-0")).isTrue();
  }

  @Test
  void aConfigurationThatIsBehindIsRefused() {
    MemberList grown = list(7, 0, 1, 2, 3, 4).build();
    MemberList shrunk = list(9, 0, 2, 3, 4).addRemoved(FIRST.getMembers(1)).build();

    assertThatThrownBy(() -> recover(config(0, 1, 2), Set.of(), FIRST, grown))
        .hasMessageContaining("authority-3 is an authority node, but not in");
    assertThatThrownBy(() -> recover(config(0, 1, 2, 3, 4), Set.of(), shrunk, grown))
        .hasMessageContaining("authority-1 was removed");
  }

  @Test
  void aRemovalThatOnlyTheArchiveHasStands() {
    List<MemberList> none = List.of(MemberList.getDefaultInstance());
    List<MemberList> archived = List.of(list(9, 0, 2, 3).addRemoved(FIRST.getMembers(1)).build());

    assertThatThrownBy(() -> SurvivingMembers.after(config(0, 1, 2), none, archived, Set.of(), ERA))
        .hasMessageContaining("authority-1 was removed");
    assertThat(
            SurvivingMembers.after(config(0, 2, 3), none, archived, Set.of(), ERA).getRemovedList())
        .containsExactly(FIRST.getMembers(1));
  }

  @Test
  void aChangeThatWasUnderWayEnds() {
    MemberList joining = list(2, 0, 1, 2).setJoining(list(0, 3).getMembers(0)).build();

    Membership after = recover(config(0, 1, 2, 3), Set.of(), joining);

    assertThat(after.names()).hasSize(4);
    assertThat(after.changing()).isFalse();
  }

  private static Membership recover(NodeConfig config, Set<String> lost, MemberList... known) {
    return new Membership(SurvivingMembers.after(config, List.of(known), List.of(), lost, ERA));
  }

  private static MemberList.Builder list(long version, int... nodes) {
    return Membership.configured(config(nodes).cluster()).list().toBuilder().setVersion(version);
  }

  private static NodeConfig config(int... numbers) {
    List<NodeSpec> nodes =
        IntStream.of(numbers)
            .mapToObj(
                n -> new NodeSpec("authority-" + n, null, n, "", "host:" + n, List.of(), "", ""))
            .toList();
    return new NodeConfig(
        1,
        nodes.get(0).name(),
        new ClusterMap("test", List.of(), nodes),
        "127.0.0.1",
        "",
        List.of(),
        null,
        null);
  }
}
