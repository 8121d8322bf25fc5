package dev.cenotaph.store.writable;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Asks a shard's other copies what they hold. Each question blocks. */
public record OtherCopies(CopyContext context, int shard) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  public OtherCopies(CopyContext context) {
    this(context, context.identity().shard());
  }

  /** The primary comes first, since it is the likeliest to be up. */
  List<String> names() {

    String primary = context.peers().primaryOf(context.identity().store().name(), shard);
    return context.peers().copiesOf(shard).stream()
        .filter(node -> !node.equals(context.identity().node()))
        .sorted(Comparator.comparing(node -> !node.equals(primary)))
        .toList();
  }

  /**
   * What the store's nodes still hold that have no place in the shard. It adds those that do not
   * answer to {@code silent}.
   */
  List<Holding> askFormer(List<String> silent) {
    return askEach(
        context.peers().otherNodes().stream().filter(node -> !names().contains(node)),
        Position.newBuilder(),
        silent);
  }

  /** The same, for what any node holds from before a split parted the heir from this shard. */
  List<Holding> askForHeir(int heir, List<String> silent) {
    return askEach(
        Stream.concat(Stream.of(context.identity().node()), context.peers().otherNodes().stream()),
        Position.newBuilder().setHeir(heir),
        silent);
  }

  /** What those of the shard's copies hold that answer, this node's included. */
  List<Holding> askHolders() {
    return askEach(
        context.peers().copiesOf(shard).stream(), Position.newBuilder(), new ArrayList<>());
  }

  private List<Holding> askEach(
      Stream<String> nodes, Position.Builder question, List<String> silent) {
    List<Holding> found = new ArrayList<>();
    for (String node : nodes.toList()) {
      try {
        found.add(inquire(node, question));
      } catch (StatusRuntimeException e) {
        if (!String.valueOf(e.getStatus().getDescription()).startsWith(WritableCopies.NO_COPY)) {
          silent.add(node);
        }
      }
    }
    return found;
  }

  /** Has a copy show a sound backup that reaches an offset. It throws as {@link #inquire} does. */
  Holding backUp(String node, long offset) {
    return inquire(node, Position.newBuilder().setBackedUp(true).setOffset(offset));
  }

  /** Throws {@link StatusRuntimeException} if the node gives no answer. */
  Holding inquire(String node, Position.Builder question) {
    NodeSpec found =
        context
            .peers()
            .node(node)
            .orElseThrow(
                Status.UNAVAILABLE.withDescription("It has no address")::asRuntimeException);
    return inquire(context.config(), question.setShard(shard).build(), found);
  }

  private static Holding inquire(NodeConfig config, Position question, NodeSpec node) {
    ManagedChannel channel = Channels.peer(config, node.rpc());
    try {
      OfferRequest offer =
          ReplicationGrpc.newBlockingStub(channel).withDeadlineAfter(PATIENCE).inquire(question);
      if (offer.getReaches().getHeir() != question.getHeir()
          || offer.getReaches().getBackedUp() != question.getBackedUp()) {
        throw Status.UNIMPLEMENTED.withDescription("Its release is too old").asRuntimeException();
      }
      return Holding.from(node.name(), offer);
    } finally {
      channel.shutdownNow();
    }
  }

  /** Asks the primary to log a record, if it can be reached. */
  void askForRecord(String primary) {
    Position question = Position.newBuilder().setShard(shard).setNeedsRecord(true).build();
    context.peers().node(primary).ifPresent(node -> ask(context.config(), question, node));
  }

  /**
   * Tells the copies that can be reached of confirmed writes that the shard has gone on without.
   */
  void tellOfLoss(LogMark lost) {
    askEach(names().stream(), Position.newBuilder().setLost(lost), new ArrayList<>());
  }

  /** The furthest of a copy's log, data and backups, unless it does not answer. */
  Optional<Holding> ask(String node) {
    return context.peers().node(node).flatMap(found -> ask(context.config(), shard, found));
  }

  /** See {@link LogRemains#reach}. */
  Optional<Holding> askAboutLog(String node) {
    Position question = Position.newBuilder().setShard(shard).setOfLog(true).build();
    return context.peers().node(node).flatMap(found -> ask(context.config(), question, found));
  }

  /** An offset that covers every confirmed write, unless that node is silent or does not lead. */
  public OptionalLong endOf(NodeSpec primary) {
    Position question = Position.newBuilder().setShard(shard).setOfPrimary(true).build();
    return ask(context.config(), question, primary).stream()
        .mapToLong(Holding::lastRecord)
        .findAny();
  }

  static Optional<Holding> ask(NodeConfig config, int number, NodeSpec node) {
    return ask(config, Position.newBuilder().setShard(number).build(), node);
  }

  private static Optional<Holding> ask(NodeConfig config, Position shard, NodeSpec node) {
    try {
      return Optional.of(inquire(config, shard, node));
    } catch (StatusRuntimeException e) {
      LoggerFactory.getLogger(OtherCopies.class)
          .warn("{} does not say what it holds: {}", node.name(), e.getMessage());
      return Optional.empty();
    }
  }
}
