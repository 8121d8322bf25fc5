package dev.cenotaph.authority.service;

import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.concurrent.CompletableFuture;

/** How an authority node reaches the others, whoever they are at the time. Any thread may call. */
public interface MemberLinks {
  String self();

  /** The newest list that this process has heard of, or else its configuration's. */
  Membership known();

  /** Whether this node has lately been in touch with a leader of each Raft group. */
  default boolean led() {
    return true;
  }

  /** Another node. If it has been removed, its calls fail. */
  Peer peer(String name);

  /**
   * Completes once both Raft groups consist of a list's {@linkplain Membership#intended intended}
   * members, and a node that is joining has caught up. It fails within a few seconds otherwise, and
   * the work goes on.
   */
  CompletableFuture<Void> seat(MemberList list);
}
