package dev.cenotaph.protocol.members;

import com.google.common.base.Strings;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** One list of the authority's members. */
public record Membership(MemberList list) {
  public static final int FEWEST = 3;
  public static final int MOST = 7;

  /** The members in a configuration file, with version 0. */
  public static Membership configured(ClusterMap cluster) {
    MemberList.Builder list = MemberList.newBuilder();
    cluster.authority().forEach(node -> list.addMembers(describe(node)));
    return new Membership(list.build());
  }

  /** A node's name and addresses. */
  public static AuthorityMember describe(NodeSpec node) {
    NodeAddress address = node.address();
    return AuthorityMember.newBuilder()
        .setName(node.name())
        .setHttp(address.getHttp())
        .setRpc(address.getRpc())
        .setFrames(address.getFrames())
        .addAllRaft(node.raft())
        .build();
  }

  public static NodeSpec specOf(AuthorityMember member) {
    return new NodeSpec(
        member.getName(),
        null,
        0,
        member.getHttp(),
        member.getRpc(),
        Strings.emptyToNull(member.getFrames()),
        member.getRaftList(),
        "",
        "");
  }

  public long version() {
    return list.getVersion();
  }

  /** The names of the members, which are the nodes that count toward a majority. */
  public List<String> names() {
    return list.getMembersList().stream().map(AuthorityMember::getName).toList();
  }

  /** Whether more than half of the members are among these nodes. */
  public boolean isMajority(Collection<String> nodes) {
    return names().stream().filter(nodes::contains).count() > list.getMembersCount() / 2;
  }

  /** The members, and the node that is joining or leaving. Any of them may vote in Raft. */
  public List<AuthorityMember> everyone() {
    List<AuthorityMember> all = new ArrayList<>(list.getMembersList());
    if (list.hasJoining()) {
      all.add(list.getJoining());
    } else if (list.hasLeaving()) {
      all.add(list.getLeaving());
    }
    return all;
  }

  /** The names of {@link #everyone}. */
  public List<String> allNames() {
    return everyone().stream().map(AuthorityMember::getName).toList();
  }

  /** The names of {@link #everyone} but one. */
  public List<String> othersThan(String self) {
    return allNames().stream().filter(name -> !name.equals(self)).toList();
  }

  /** The names of those that are to be the members once the present change is over. */
  public List<String> intended() {
    return list.hasJoining() ? allNames() : names();
  }

  public boolean changing() {
    return list.getChangeCase() != MemberList.ChangeCase.CHANGE_NOT_SET;
  }

  public boolean removed(String node) {
    return list.getRemovedList().stream().anyMatch(gone -> gone.getName().equals(node));
  }

  /**
   * Where one of {@link #everyone} is. The caller's own file wins, since it may lead through a
   * proxy, and a member never moves.
   */
  public NodeSpec locate(String name, ClusterMap own) {
    return Stream.concat(own.authority().stream(), everyone().stream().map(Membership::specOf))
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No authority node is named " + name));
  }
}
