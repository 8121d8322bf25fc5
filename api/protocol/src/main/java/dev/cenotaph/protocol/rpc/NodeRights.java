package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.Membership;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Set;

/**
 * Keeps a node's token to the calls that its job needs. A store's team holds its nodes' tokens, so
 * they must open nothing of any other store's. A call that is not listed here is closed to nodes.
 */
final class NodeRights implements ServerInterceptor {
  /** Services, or single calls. The authority reads rows only for previews and audited exports. */
  private static final Set<String> FOR_THE_AUTHORITY =
      Set.of(
          "cenotaph.authority.peer.Peer",
          "cenotaph.authority.recovery.Survivor",
          "cenotaph.replication.Members",
          "cenotaph.v1.FenceCopy",
          "cenotaph.v1.Levels",
          "cenotaph.v1.Hub",
          "cenotaph.v1.Rows/Count",
          "cenotaph.v1.Rows/CountEach",
          "cenotaph.v1.Rows/Get",
          "cenotaph.v1.Rows/List",
          "cenotaph.v1.Rows/ReadMany",
          "cenotaph.v1.Shards",
          "cenotaph.v1.Tokens");

  /**
   * Each of these also checks that the node speaks for itself, follows its own primary, or is a
   * hub.
   */
  private static final Set<String> FOR_STORES =
      Set.of(
          "cenotaph.store.v1.Copies",
          "cenotaph.store.v1.Replication",
          "cenotaph.v1.Holds",
          "cenotaph.v1.Hub/ShowReach",
          "cenotaph.v1.Levels",
          "cenotaph.v1.Moves",
          "cenotaph.v1.Participation",
          "cenotaph.v1.Rows/PassAck",
          "cenotaph.v1.Shards",
          "cenotaph.v1.Spools",
          "cenotaph.v1.Tokens",
          "cenotaph.v1.Witness");

  /** A removed member may only learn that it was removed. */
  private static final Set<String> FOR_THE_REMOVED = Set.of("cenotaph.v1.Levels");

  private final ClusterMap cluster;
  private final KnownMembers authority;

  NodeRights(ClusterMap cluster, KnownMembers authority) {
    this.cluster = cluster;
    this.authority = authority;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Grant caller = Callers.require(Role.values());
    if (caller.role() == Role.NODE && !allows(caller.name(), call.getMethodDescriptor())) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              "This call is no part of the job of " + caller.name()),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return next.startCall(call, headers);
  }

  private boolean allows(String node, MethodDescriptor<?, ?> method) {
    Set<String> open = openTo(node);
    return open.contains(method.getServiceName()) || open.contains(method.getFullMethodName());
  }

  private Set<String> openTo(String node) {
    Membership members = authority.orElse(cluster);
    if (members.removed(node)) {
      return FOR_THE_REMOVED;
    }
    return members.allNames().contains(node) ? FOR_THE_AUTHORITY : FOR_STORES;
  }
}
