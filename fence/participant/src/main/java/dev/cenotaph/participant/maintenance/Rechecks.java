package dev.cenotaph.participant.maintenance;

import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.Sweep;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.RecheckOrder;
import dev.cenotaph.protocol.v1.RecheckResult;
import dev.cenotaph.protocol.v1.Retained;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;

/** Has the verifier count an erasure's rows again when an operator asks. Gate loop only. */
final class Rechecks {
  /**
   * A count of a subject's rows. It is valid only if the subject is still at this generation, since
   * otherwise it may include new rows.
   */
  private record Count(long rows, OptionalLong kept, String subject, long generation) {}

  private final MaintenanceContext context;
  private final Worker worker;
  private final Lapses.FindTracker finds;

  /** The number of the last order that was answered. Orders are answered in rising order. */
  private long answered;

  private boolean busy;

  Rechecks(MaintenanceContext context, Worker worker) {
    this.context = context;
    this.worker = worker;
    finds = context.lapses().trackFinds();
  }

  /** Call it only while the node serves. */
  void tick(List<RecheckOrder> orders) {
    if (!busy) {
      orders.stream()
          .filter(order -> order.getShard() == context.identity().shard())
          .filter(order -> order.getNumber() > answered)
          .findFirst()
          .filter(order -> order.getPosition() <= context.fences().position())
          .ifPresent(this::begin);
    }
  }

  private void begin(RecheckOrder order) {
    busy = true;
    finds.reset();
    long position = order.getPosition();
    boolean confirmed = context.lapses().standing().contains(position);
    RecheckResult.Builder result =
        RecheckResult.newBuilder().setNumber(order.getNumber()).setPosition(position);
    worker.call(
        () -> count(position),
        count ->
            context.withFreshFences(
                () -> {
                  if (context.fences().generation(count.subject) != count.generation
                      || finds.seen().contains(position)) {
                    busy = false;
                    return;
                  }
                  if (confirmed && count.rows > 0) {
                    context
                        .lapses()
                        .found(
                            ImmutableSortedMap.of(position, count.rows),
                            Find.Finder.RECHECK,
                            () -> {});
                  }
                  count.kept.ifPresent(result::setRowsKept);
                  answer(result.setRows(count.rows));
                }),
        error ->
            answer(
                result.setError(
                    Receipts.shortened("The check failed: " + Receipts.describe(error)))));
  }

  private Count count(long position) throws IOException {
    FenceLog fences = context.fences();
    String subject = fences.get(position).getSubject();
    long generation = fences.generation(subject);

    Target target = Sweep.targetAt(fences, position);
    Inspector inspector = context.tools().surveyor().inspector();
    Count count;
    if (inspector != null && context.tools().engine().asRetaining().isPresent()) {
      Finding found = inspector.inspect(List.of(target)).get(0);
      long kept = found.getRetainedList().stream().mapToLong(Retained::getRows).sum();
      count = new Count(found.getRows(), OptionalLong.of(kept), subject, generation);
    } else {
      long rows = context.tools().verifier().recount(target);
      count = new Count(rows, OptionalLong.empty(), subject, generation);
    }
    context.tools().surveyor().requireSound();
    return count;
  }

  private void answer(RecheckResult.Builder result) {
    answered = result.getNumber();
    context.receipts().observe(Observation.newBuilder().setRechecked(result), () -> busy = false);
  }
}
