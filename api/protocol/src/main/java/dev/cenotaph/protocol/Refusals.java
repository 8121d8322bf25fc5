package dev.cenotaph.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import io.grpc.Status;
import java.util.Objects;
import java.util.Optional;

/** What the audit log asks of a batch of refusals. */
public final class Refusals {
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private Refusals() {}

  /** Throws {@link IllegalArgumentException} for a batch that cannot be recorded. */
  public static void check(RefusalBatch batch) {
    checkArgument(
        !batch.getNode().isEmpty() && !batch.getStore().isEmpty(),
        "A batch of refusals must name its node and store");
    checkArgument(
        batch.getSerializedSize() <= MAX_BATCH_BYTES,
        "A batch of refusals can have at most %s bytes",
        MAX_BATCH_BYTES);
    for (Refusal refusal : batch.getRefusalsList()) {
      Ids.subject(refusal.getSubject());
      checkArgument(
          refusal.getSequence() >= 1 && refusal.getSequence() < Long.MAX_VALUE,
          "A refusal's sequence number is out of range");
    }
  }

  /** Why the authority will never take a batch, or empty if this failure may pass. */
  public static Optional<String> objectionIn(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    return status.getCode() == Status.Code.INVALID_ARGUMENT
        ? Optional.of(Objects.toString(status.getDescription(), ""))
        : Optional.empty();
  }
}
