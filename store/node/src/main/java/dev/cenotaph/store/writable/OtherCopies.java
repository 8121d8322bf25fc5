package dev.cenotaph.store.writable;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.LoggerFactory;

/** Asks a shard's other copies what they hold. Each question blocks. */
public record OtherCopies(CopyContext context) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  List<String> names() {
    return context.peers().copiesOf(context.identity().shard()).stream()
        .filter(node -> !node.equals(context.identity().node()))
        .toList();
  }

  /** The furthest of a copy's log, data and backups, unless it does not answer. */
  Optional<Holding> ask(String node) {
    return context
        .peers()
        .node(node)
        .flatMap(found -> ask(context.config(), context.identity().shard(), found));
  }

  /** An offset that covers every confirmed write, unless that node is silent or does not lead. */
  public OptionalLong endOf(NodeSpec primary) {
    Position shard =
        Position.newBuilder().setShard(context.identity().shard()).setOfPrimary(true).build();
    return ask(context.config(), shard, primary).stream().mapToLong(Holding::lastRecord).findAny();
  }

  static Optional<Holding> ask(NodeConfig config, int number, NodeSpec node) {
    return ask(config, Position.newBuilder().setShard(number).build(), node);
  }

  private static Optional<Holding> ask(NodeConfig config, Position shard, NodeSpec node) {
    ManagedChannel channel = Channels.peer(config, node.rpc());
    try {
      var stub = ReplicationGrpc.newBlockingStub(channel).withDeadlineAfter(PATIENCE);
      return Optional.of(Holding.from(node.name(), stub.inquire(shard)));
    } catch (StatusRuntimeException e) {
      LoggerFactory.getLogger(OtherCopies.class)
          .warn("{} does not say what it holds: {}", node.name(), e.getMessage());
      return Optional.empty();
    } finally {
      channel.shutdownNow();
    }
  }
}
