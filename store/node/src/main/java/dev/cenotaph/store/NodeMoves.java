package dev.cenotaph.store;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.IdleRequest;
import dev.cenotaph.protocol.v1.MovesGrpc;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.LeftShard;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in moves, beside what its copies do as members of their shards. It deletes the
 * copies that have moved away, and reports that.
 *
 * <p>The shard map may be behind, so it only prompts a question. Files are deleted only on the
 * authority's committed ruling, and once another copy has shown that it has their rows.
 */
final class NodeMoves implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMoves.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration DEADLINE = Duration.ofSeconds(3);

  private final StoreNode node;
  private final Supplier<List<ManagedChannel>> authority;
  private final BooleanSupplier spoolIsEmpty;
  private final ThreadLoop loop = new ThreadLoop("moves");
  private final AtomicInteger member = new AtomicInteger();
  private final AtomicBoolean prompted = new AtomicBoolean();

  // These belong to the loop.
  private final Set<Integer> marked = new HashSet<>();
  private final Set<Integer> reported = new HashSet<>();
  private final Map<Integer, String> kept = new HashMap<>();

  NodeMoves(
      NodeConfig config,
      StoreNode node,
      Supplier<List<ManagedChannel>> authority,
      BooleanSupplier spoolIsEmpty) {
    this.node = node;
    this.authority = authority;
    this.spoolIsEmpty = spoolIsEmpty;
    IntStream.rangeClosed(0, Layout.highestShardOnDisk(config))
        .filter(shard -> new LeftShard(config, shard).isMarked())
        .forEach(marked::add);
    node.reportTo(this::send);
    node.peers().listen(this::prompt);
    loop.execute(this::tick);
  }

  private IntStream shards() {
    return IntStream.range(0, node.shardMap().shards());
  }

  private void tick() {
    loop.schedule(INTERVAL, this::tick);
    if (node.copies().isEmpty()) {
      IdleRequest idle = IdleRequest.newBuilder().setNode(node.name()).build();
      for (ManagedChannel channel : authority.get()) {
        channel.resetConnectBackoff();
        var unused = UnaryCalls.call(channel, MovesGrpc.getIdleMethod(), idle, DEADLINE);
      }
    }
    prompt();
  }

  private void prompt() {
    if (node.replicated() && !node.awaitsMap() && !prompted.getAndSet(true)) {
      loop.execute(
          () -> {
            prompted.set(false);
            shards().forEach(this::tryToReview);
          });
    }
  }

  private void tryToReview(int shard) {
    try {
      review(shard);
    } catch (StatusRuntimeException e) {
      LOG.debug("The authority has not ruled on shard {}: {}", shard, e.toString());
    } catch (IOException e) {
      Fatal.halt("Cannot delete or open the copy of shard " + shard, e);
    }
  }

  private void review(int shard) throws IOException {
    List<String> holders = node.peers().copiesOf(shard);
    ShardCopy copy = node.copy(shard);
    Condition condition = copy == null ? null : copy.condition();
    if ((condition == Condition.SUPERSEDED
            || (condition == Condition.UNREGISTERED && holders.contains(node.name())))
        && reopenIfBack(shard, condition)) {
      return;
    }
    if (!holders.contains(node.name())) {
      if (copy != null
          || node.peers().sheds(shard)
          || (marked.contains(shard) && !reported.contains(shard))) {
        shed(shard, copy);
      }
    } else if (marked.contains(shard)) {
      if (report(about(shard)).getKind() == PlaceRuling.Kind.HOLD) {
        node.takeBack(shard);
        marked.remove(shard);
        reported.remove(shard);
      }
    } else if (copy != null && kept.remove(shard) != null) {
      copy.keep(null);
    } else if (node.spec().primary() != null && holders.size() > 1 && hasCaughtUp(copy)) {
      report(about(shard).setCaughtUp(true));
    }
  }

  /** A shard may have left and come back while the node heard nothing. Its copy is then another. */
  private boolean reopenIfBack(int shard, Condition condition) throws IOException {
    PlaceRuling ruling = report(about(shard));
    if (ruling.getUnstarted()) {
      LOG.info("Shard {} has moved away and back, so its copy starts again", shard);
      kept.remove(shard);
      node.reopen(shard);
    } else if (condition == Condition.SUPERSEDED) {
      throw ShardCopy.superseded(node.name());
    }
    return ruling.getUnstarted();
  }

  private static boolean hasCaughtUp(@Nullable ShardCopy replica) {
    StoreStatus status = replica == null ? null : replica.status();
    return status != null && status.notServing() == null && status.notFollowing() == null;
  }

  private void shed(int shard, @Nullable ShardCopy copy) throws IOException {
    PlaceRuling ruling = report(about(shard));
    if (ruling.getKind() != PlaceRuling.Kind.DELETE) {
      reported.add(shard);
      return;
    }
    String why = copy == null ? null : copy.whyIrreplaceable();
    if (copy != null && why != null) {
      keep(copy, why);
      return;
    }
    kept.remove(shard);
    long diskId = node.delete(shard);
    if (marked.add(shard)) {
      reported.remove(shard);
      LOG.info("Shard {} has moved away, and its files are deleted", shard);
    }
    // The last report lets the node be removed, and nobody would then ship its audit events.
    if (!node.copies().isEmpty() || spoolIsEmpty.getAsBoolean()) {
      var deletion = PlaceReport.Deletion.newBuilder().setCopy(ruling.getCopy()).setDiskId(diskId);
      report(about(shard).setDeleted(deletion));
      reported.add(shard);
    }
  }

  private void keep(ShardCopy copy, String why) throws IOException {
    String notice = "Its shard has moved away, but this copy is not deleted yet. " + why;
    if (!notice.equals(kept.put(copy.shard(), notice))) {
      LOG.warn("Shard {}: {}", copy.shard(), notice);
    }
    copy.keep(notice);
    report(about(copy.shard()).setKeptOnDisk(copy.diskId()));
  }

  private PlaceReport.Builder about(int shard) {
    return PlaceReport.newBuilder().setNode(node.name()).setShard(shard);
  }

  private PlaceRuling report(PlaceReport.Builder report) {
    return send(report.build());
  }

  /** Any thread may call. After a failure, the next call goes to another member. */
  private PlaceRuling send(PlaceReport report) {
    List<ManagedChannel> members = authority.get();
    int asked = member.get();
    try {
      return MovesGrpc.newBlockingStub(members.get(Math.floorMod(asked, members.size())))
          .withDeadlineAfter(DEADLINE)
          .report(report);
    } catch (StatusRuntimeException e) {
      member.compareAndSet(asked, asked + 1);
      throw e;
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
