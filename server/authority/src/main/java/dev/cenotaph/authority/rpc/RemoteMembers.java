package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.service.MemberLinks;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ManagedChannel;
import java.util.concurrent.CompletableFuture;

/** The other authority nodes, over gRPC. */
public final class RemoteMembers implements MemberLinks, AutoCloseable {
  private final NodeConfig config;
  private final KnownMembers known;
  private final Replication replication;
  private final MemberConnections<ManagedChannel> channels;

  public RemoteMembers(NodeConfig config, KnownMembers known, Replication replication) {
    this.config = config;
    this.known = known;
    this.replication = replication;
    channels = MemberConnections.from(config);
    follow(known.list());
    known.listen(this::follow);
  }

  private void follow(MemberList list) {
    channels.follow(list);
    // Connects now, so that the first erasure does not pay for it.
    channels.all().forEach((name, channel) -> channel.getState(!name.equals(config.name())));
  }

  @Override
  public String self() {
    return config.name();
  }

  @Override
  public Membership known() {
    return known.orElse(config.cluster());
  }

  @Override
  public boolean led() {
    return replication.led();
  }

  @Override
  public RemotePeer peer(String name) {
    return new RemotePeer(channels, name);
  }

  @Override
  public CompletableFuture<Void> seat(MemberList list) {
    return replication.seat(list);
  }

  @Override
  public void close() {
    channels.close();
  }
}
