package dev.cenotaph.hub;

import com.google.common.base.Ascii;
import dev.cenotaph.http.Problem;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes of one call to a hub's gate, and their verdicts. Nothing is stored here. */
final class GateCall implements Writes<GateCall.Asked> {
  record Asked(
      int index, String subject, long generation, UndatedRows.Writer writer, String refusedAs)
      implements Claim {
    Asked(int index, String subject, long generation, UndatedRows.Writer writer) {
      this(index, subject, generation, writer, "");
    }
  }

  record Verdict(
      boolean accepted, @Nullable String reason, long expectedGeneration, boolean undated) {}

  private final List<Asked> writes;
  private final Predicate<String> undated;
  private final Verdict[] verdicts;
  private final AtomicInteger open;
  private final CompletableFuture<List<Verdict>> judged = new CompletableFuture<>();

  GateCall(List<Asked> writes, Predicate<String> undated) {
    this.undated = undated;
    this.writes = writes;
    verdicts = new Verdict[writes.size()];
    open = new AtomicInteger(writes.size());
  }

  /** Completes once every refusal is on record. */
  CompletableFuture<List<Verdict>> judged() {
    return judged;
  }

  @Override
  public List<Asked> writes() {
    return writes;
  }

  @Override
  public long bytes() {
    return 0;
  }

  /** The store's guard makes a sweep wait for these writes, so the hub has nothing to wait for. */
  @Override
  public CompletionStage<?> admit(List<Asked> admitted, long fencePosition) {
    admitted.forEach(
        write ->
            verdicts[write.index] =
                new Verdict(
                    true,
                    null,
                    write.generation,
                    write.generation > Generations.FIRST && undated.test(write.subject)));
    settled(admitted.size());
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void refuse(Asked write, Refused refused) {
    Refusal event = refused.getRefusal();
    boolean pending = refused.getAuditPending() && event.getReason() != Reason.UNVERIFIED;
    String reason = pending ? "audit_pending" : Ascii.toLowerCase(event.getReason().name());
    verdicts[write.index] = new Verdict(false, reason, event.getExpectedGeneration(), false);
    settled(1);
  }

  @Override
  public void turnAway(List<Asked> unjudged, String why) {
    judged.completeExceptionally(new Problem(429, why));
  }

  private void settled(int count) {
    if (open.addAndGet(-count) == 0) {
      judged.complete(List.of(verdicts));
    }
  }
}
