package dev.cenotaph.store.actions;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.http.Problem;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.NodeActionsGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves actions from the {@link ActionSpool} to the authority's audit log. */
public final class ActionShipper implements ActionAudit, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ActionShipper.class);
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** For one member to answer, and for an operator to wait before the saved file must do. */
  private static final long PATIENCE_S = 3;

  private final NodeConfig config;
  private final ActionSpool spool;
  private final ThreadLoop loop;
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextRound =
      new AtomicReference<>();
  private boolean retrySet;
  private int preferred;

  /** Ships at once what an earlier process, or a restore, left. */
  public ActionShipper(NodeConfig config) throws IOException {
    this.config = config;
    spool = new ActionSpool(config);
    boolean any = !spool.waiting().isEmpty();
    loop = new ThreadLoop("actions");
    if (any) {
      shipSoon();
    }
  }

  @Override
  public void record(NodeAction.Kind kind, String by) throws IOException {
    try {
      spool.save(kind, by);
    } catch (IllegalStateException full) {
      throw new Problem(503, String.valueOf(full.getMessage()));
    }
    shipSoon().copy().completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS).join();
  }

  /** Callers share the round that has yet to begin, so the loop's queue stays short. */
  private CompletableFuture<Boolean> shipSoon() {
    CompletableFuture<Boolean> round = new CompletableFuture<>();
    CompletableFuture<Boolean> planned = nextRound.compareAndExchange(null, round);
    if (planned != null) {
      return planned;
    }
    loop.execute(
        () -> {
          nextRound.set(null);
          boolean done = Io.call(this::shipAll);
          round.complete(done);
          if (!done && !retrySet) {
            retrySet = true;
            loop.schedule(RETRY, this::retry);
          }
        });
    return round;
  }

  private void retry() {
    retrySet = false;
    shipSoon();
  }

  private boolean shipAll() throws IOException {
    for (NodeAction action : spool.waiting()) {
      if (!ship(action)) {
        return false;
      }
      spool.forget(action);
    }
    return true;
  }

  private boolean ship(NodeAction action) {
    List<NodeSpec> members = config.cluster().authority();
    for (int tried = 0; tried < members.size(); tried++) {
      // Actions are too rare to keep a connection open for.
      ManagedChannel channel = Channels.peer(config, members.get(preferred).rpc());
      try {
        NodeActionsGrpc.newBlockingStub(channel)
            .withDeadlineAfter(PATIENCE_S, TimeUnit.SECONDS)
            .record(action);
        return true;
      } catch (StatusRuntimeException e) {
        LOG.debug("An action is not audited yet: {}", e.getStatus());
        preferred = (preferred + 1) % members.size();
      } finally {
        channel.shutdownNow();
      }
    }
    return false;
  }

  @Override
  public void close() {
    loop.close();
  }
}
