package dev.cenotaph.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.io.Closer;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.http.Node;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Mirror;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One incarnation: an open store, and the participant around it. */
final class AgentIncarnation implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(AgentIncarnation.class);

  private final Closer parts = Closer.create();
  private final ThreadLoop engineLoop = new ThreadLoop("engine");
  private final ExternalStore store;
  private final Participant participant;
  private final boolean standby;
  private final String id = UUID.randomUUID().toString();

  /** Begins to take charge of the store, unless it is a {@code standby}. */
  AgentIncarnation(Node node, ExternalStore store, boolean standby) {
    this.standby = standby;
    this.store = store;
    NodeConfig.Folders folders = requireNonNull(node.config().folders());
    parts.register(engineLoop::close);
    LiveParticipant live =
        new LiveParticipant(
            node.config(),
            new LiveParticipant.Store(
                store.engine(),
                store.verifier(),
                engineLoop,
                Path.of(folders.log(), "fences"),
                Path.of(folders.auditSpool()),
                store.custody()),
            node.meters(),
            standby);
    parts.register(live::close);
    live.keepCurrent(node.grants());
    parts.register(store);
    participant = live.participant();
    participant.open();
  }

  /** Returns once earlier writers are shut out, and the store may be used. */
  void takeCharge() throws IOException, InterruptedException {
    if (standby) {
      participant.takeOver(() -> store.lineage().orElse(""));
    }
    try {
      participant.ownsStore().get();
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
    if (standby) {
      store.asShared().ifPresent(shared -> parts.register(new Heartbeat(shared, participant)));
    }
    store
        .asBarrierRequests()
        .ifPresent(requests -> parts.register(new BarrierAnswerer(requests, this::barrier)));
  }

  /** Completes once the store itself holds every erasure acknowledged before the call. */
  CompletableFuture<Long> barrier() {
    Mirror mirror = participant.mirror();
    checkArgument(mirror != null, "This store keeps no fences of its own");
    return participant.gate().read(filter -> mirror.caughtUp());
  }

  ListCursors cursors() {
    return new ListCursors(store.lineage().orElse(id));
  }

  ExternalStore store() {
    return store;
  }

  Participant participant() {
    return participant;
  }

  Agent.Access access() {
    return new Agent.Access(participant.gate(), engineLoop);
  }

  boolean serving() {
    Mirror mirror = participant.mirror();
    return participant.condition() == Condition.SERVING
        && (mirror == null ? !participant.cutOff() : mirror.leased());
  }

  /** Moves some of the store's refusals to the node's spool, and says whether it moved any. */
  boolean shipRefusals() throws IOException, InterruptedException {
    List<RefusalBatch> batches = store.refusals();
    for (RefusalBatch batch : batches) {
      try {
        if (!participant.audit(withValidIds(batch)).get()) {
          return false;
        }
      } catch (ExecutionException e) {
        LOG.error("Cannot write to the audit spool: {}", e.getMessage());
        return false;
      }
      store.forget(batch);
    }
    return !batches.isEmpty();
  }

  /** A client can write under a subject that is no valid id, which the audit log would reject. */
  private static RefusalBatch withValidIds(RefusalBatch batch) {
    RefusalBatch.Builder valid = batch.toBuilder();
    for (Refusal.Builder event : valid.getRefusalsBuilderList()) {
      event.setSubject(Ascii.truncate(Ids.escape(event.getSubject()), Ids.MAX_LENGTH, ""));
    }
    return valid.build();
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}
