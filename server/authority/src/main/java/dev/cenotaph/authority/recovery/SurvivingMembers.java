package dev.cenotaph.authority.recovery;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the members of a recovered authority. They are those in the recovering node's
 * configuration, which are the ones that the recovery has stopped. That ends any change of members.
 */
final class SurvivingMembers {
  private SurvivingMembers() {}

  /**
   * Refuses a configuration that is behind the newest list known, whose members may still serve.
   *
   * @param known the lists of the running nodes, and of this one's file
   * @param recorded those of the disks, the backup and the archive, whose removals stand
   */
  static MemberList after(
      NodeConfig config,
      List<MemberList> known,
      List<MemberList> recorded,
      Set<String> lost,
      long era) {
    Membership newest =
        new Membership(Collections.max(known, Comparator.comparingLong(MemberList::getVersion)));
    Membership configured = Membership.configured(config.cluster());
    MemberList.Builder next =
        configured.list().toBuilder().setVersion(era).addAllRemoved(newest.list().getRemovedList());
    List<String> problems = new ArrayList<>();
    for (AuthorityMember node : newest.everyone()) {
      if (!configured.names().contains(node.getName())) {
        next.addRemoved(node);
        if (!lost.contains(node.getName())) {
          problems.add(
              node.getName()
                  + " is an authority node, but not in this node's node.json; copy the current bundle here, or use --lost");
        }
      }
    }
    Set<String> removed =
        new HashSet<>(Lists.transform(next.getRemovedList(), AuthorityMember::getName));
    recorded.stream()
        .max(Comparator.comparingLong(MemberList::getVersion))
        .filter(list -> list.getVersion() > newest.version())
        .stream()
        .flatMap(list -> list.getRemovedList().stream())
        .filter(node -> removed.add(node.getName()))
        .forEach(next::addRemoved);
    for (AuthorityMember.Builder node : next.getMembersBuilderList()) {
      if (removed.contains(node.getName())) {
        problems.add(
            node.getName()
                + " was removed, but is still in this node's node.json; copy the current bundle here, or delete it there");
      }
      config.grants().stream()
          .filter(grant -> grant.role() == Role.NODE && grant.name().equals(node.getName()))
          .forEach(grant -> node.setTokenSha256(grant.tokenSha256()));
    }
    RecoveryRefusedException.throwIfAny(problems);
    return next.build();
  }
}
