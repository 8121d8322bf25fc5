package dev.cenotaph.participant.rpc;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.NodeRounds;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import io.grpc.ManagedChannel;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's one stream of {@link NodeRounds} to each member that its copies ask. Thread-safe. */
public final class SharedBarriers {
  private final Loop loop;
  private final Function<NodeSpec, ManagedChannel> dial;
  private final MeterRegistry meters;
  private final BooleanSupplier wanted;
  private final Map<NodeSpec, Line> lines = new HashMap<>();

  /**
   * @param dial gives channels that the loop's thread carries
   * @param wanted whether the node has several copies, and every member knows such rounds
   */
  public SharedBarriers(
      Loop loop,
      Function<NodeSpec, ManagedChannel> dial,
      MeterRegistry meters,
      BooleanSupplier wanted) {
    this.loop = loop;
    this.dial = dial;
    this.meters = meters;
    this.wanted = wanted;
  }

  boolean areWanted() {
    return wanted.getAsBoolean();
  }

  synchronized NodeRounds.Seat seat(NodeSpec member, Consumer<BarrierReply> listener) {
    return lines.computeIfAbsent(member, Line::new).rounds.seat(listener);
  }

  /** The last to leave closes the stream. */
  synchronized void leave(NodeSpec member, NodeRounds.Seat seat) {
    seat.leave();
    Line line = lines.get(member);
    if (line != null && line.rounds.isEmpty()) {
      lines.remove(member);
      line.channel.shutdownNow();
    }
  }

  private final class Line {
    final ManagedChannel channel;
    final NodeRounds rounds = new NodeRounds(loop, this::send);
    final BarrierCall call;

    Line(NodeSpec member) {
      channel = dial.apply(member);
      call = new BarrierCall(member.name(), channel, meters, rounds::receive);
    }

    private void send(BarrierRequest round) {
      call.send(round);
    }
  }
}
