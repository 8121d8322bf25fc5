package dev.cenotaph.authority.service;

import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Authority nodes with no Raft group, so that no change of members gets past its first step. */
public record FixedMembers(String self, Map<String, ? extends Peer> others) implements MemberLinks {
  @Override
  public Membership known() {
    MemberList.Builder list = MemberList.newBuilder();
    Stream.concat(Stream.of(self), others.keySet().stream())
        .distinct()
        .sorted()
        .forEach(name -> list.addMembersBuilder().setName(name));
    return new Membership(list.build());
  }

  @Override
  public Peer peer(String name) {
    return others.get(name);
  }

  @Override
  public CompletableFuture<Void> seat(MemberList list) {
    return CompletableFuture.failedFuture(new UnavailableException("There is no Raft group"));
  }
}
