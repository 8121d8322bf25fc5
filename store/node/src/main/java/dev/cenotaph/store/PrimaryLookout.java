package dev.cenotaph.store;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.LookRequest;
import dev.cenotaph.protocol.v1.MovesGrpc;
import io.grpc.ManagedChannel;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Asks the authority whether the primaries serve that a replica's copies cannot follow. */
final class PrimaryLookout implements Closeable {
  private static final Duration EVERY = Duration.ofSeconds(1);

  private final ThreadLoop loop = new ThreadLoop("lookout");
  private final StoreNode node;
  private final Supplier<List<ManagedChannel>> authority;

  PrimaryLookout(StoreNode node, Supplier<List<ManagedChannel>> authority) {
    this.node = node;
    this.authority = authority;
    String followed = node.spec().primary();
    if (followed != null) {
      loop.execute(() -> look(followed));
    }
  }

  private void look(String followed) {
    loop.schedule(EVERY, () -> look(followed));
    for (Store copy : node.copies()) {
      String primary = node.peers().primaryOf(followed, copy.shard());
      if (primary != null && copy.status().notFollowing() != null) {
        ask(LookRequest.newBuilder().setNode(primary).setShard(copy.shard()).build());
      }
    }
  }

  private void ask(LookRequest question) {
    for (ManagedChannel member : authority.get()) {
      var unused =
          UnaryCalls.call(member, MovesGrpc.getLookMethod(), question, EVERY)
              .thenAccept(
                  reply -> {
                    if (reply.getServes()) {
                      node.peers().heardThatPrimaryServes(question.getShard());
                    }
                  });
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
