package dev.cenotaph.authority.rpc;

import com.google.common.base.Ascii;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.RefusalBatch;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Audits a node's refusals and actions, each under the name of the node that reports it.
 *
 * @param level the cluster's feature level, or 0 if it is not known
 */
public record NodeEvents(AuditLog audit, IntSupplier level) {
  /** Completes once all are on a majority. Recording them again adds nothing. */
  public CompletableFuture<Void> record(RefusalBatch sent) {
    RefusalBatch batch = atLevel(sent);
    if (batch.getActionsCount() == 0) {
      return audit.record(batch);
    }
    List<Action> actions = batch.getActionsList().stream().map(a -> toAction(a, batch)).toList();
    // Both are checked at once, so that the node hears of a bad event as its own mistake.
    return CompletableFuture.allOf(
        audit.record(batch.toBuilder().clearActions().build()), audit.recordAll(actions));
  }

  /** An older member would store a repeat that the others drop. */
  private RefusalBatch atLevel(RefusalBatch batch) {
    return batch.getRefusalsList().stream().allMatch(one -> one.getRefusedAs().isEmpty())
        ? batch
        : LevelledFields.asAt(level.getAsInt(), batch, RefusalBatch.class);
  }

  private static Action toAction(NodeAction sent, RefusalBatch batch) {
    if (sent.getKind() == NodeAction.Kind.UNRECOGNIZED || sent.getKindValue() == 0) {
      throw Status.INVALID_ARGUMENT.withDescription("Unknown kind of action").asRuntimeException();
    }
    String suffix = sent.getKind() == NodeAction.Kind.SPOOL_DAMAGED ? "" : "_requested";
    Action action = Action.of(Ascii.toLowerCase(sent.getKind().name()) + suffix, sent.getBy());
    for (var detail : sent.getDetailsMap().entrySet()) {
      action = action.with(detail.getKey(), detail.getValue());
    }
    return action
        .store(batch.getStore())
        .with("node", batch.getNode())
        .at(sent.getAtMs())
        .once(batch.getNode() + "/" + sent.getId());
  }
}
