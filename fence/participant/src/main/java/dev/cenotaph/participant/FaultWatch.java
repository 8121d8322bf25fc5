package dev.cenotaph.participant;

import static java.util.Comparator.comparing;

import com.google.common.base.Ascii;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.FaultReport;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Surveys a store that has an {@link Inspector} once a second, serving or not. It halts the saga
 * while a fault stands, withdraws the confirmations that one puts in doubt, and has kept rows swept
 * when they fall due. Gate loop only.
 */
final class FaultWatch {
  private static final Logger LOG = LoggerFactory.getLogger(FaultWatch.class);
  private static final long EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int FAULTS_REPORTED = 100;
  private static final int DETAIL_CHARS = 1000;

  private final MaintenanceContext post;
  private final Saga saga;

  /** Null if the store has no inspector. */
  private final @Nullable Worker worker;

  /** As the authority has them. */
  private List<StoreFault> reported;

  /** Everything has been withdrawn for the faults that stand. */
  private boolean withdrawn;

  private boolean busy;
  private boolean failing;
  private boolean surveyed;
  private long nextAt;

  FaultWatch(MaintenanceContext post, Saga saga, NodeCustody record) {
    this.post = post;
    this.saga = saga;
    worker = post.tools().surveyor().inspector() == null ? null : post.newWorker("survey");
    reported = record.getFaultsList();
    surveyed = worker == null;
    nextAt = post.loop().nanos();
    saga.inspections().onSweptAgain(post.lapses()::unsettle);
  }

  void rejoin(NodeCustody record) {
    reported = record.getFaultsList();
  }

  /** Whether the authority knows what the first survey found, or that has failed. */
  boolean surveyed() {
    return surveyed;
  }

  void tick() {
    if (busy || post.loop().nanos() - nextAt < 0) {
      return;
    }
    busy = true;
    nextAt = post.loop().nanos() + EVERY_NANOS;
    if (worker == null) {
      // The store may have had an inspector in an earlier incarnation.
      judge(Survey.getDefaultInstance());
      return;
    }
    worker.call(
        post.tools().surveyor()::poll,
        this::judge,
        error -> {
          if (!failing) {
            LOG.warn("Cannot survey the store: {}", error.toString());
          }
          failing = true;
          surveyed = true;
          busy = false;
        });
  }

  private void judge(Survey survey) {
    failing = false;
    List<StoreFault> faults = bounded(survey.getFaultsList());
    boolean sound = StoreFaults.stopping(survey.getFaultsList()).isEmpty();
    saga.halt(!sound);
    boolean mayHoldRows = faults.stream().anyMatch(StoreFault::getMayHoldErasedRows);
    boolean withdrawAll = saga.noteRepair(survey.getRepairedAtMs()) || (mayHoldRows && !withdrawn);
    withdrawn = mayHoldRows;
    // Nothing is swept under a fault, so a quarantine would shut out every subject until it is
    // mended. It can end without the sweeps only if the fence hides their rows.
    Positions excused =
        sound || survey.getFaultsList().stream().anyMatch(FaultWatch::breaksFence)
            ? Positions.NONE
            : saga.quarantine();
    // A restored store's confirmations must not stand while it waits, whatever the fault.
    Positions doubted =
        withdrawAll
            ? saga.everTaken()
            : sound ? Positions.NONE : saga.quarantine().intersect(post.receipts().confirmed());
    if (faults.equals(reported) && !withdrawAll && doubted.isEmpty()) {
      surveyed = true;
      saga.excuse(excused);
      sweepWhatIsDue(survey);
      return;
    }
    if (!faults.isEmpty() && !faults.equals(reported)) {
      LOG.error("ALARM: {}", StoreFaults.sentence(faults));
    }
    reported = faults;

    Runnable committed = saga.distrust(doubted);
    post.lapses().unsettle(doubted);
    FaultReport.Builder report =
        FaultReport.newBuilder()
            .addAllFaults(faults)
            .setRepairedAtMs(survey.getRepairedAtMs())
            .setWithdrawn(doubted.toMessage());
    post.receipts()
        .observe(
            Observation.newBuilder().setFaults(report),
            () -> {
              committed.run();
              surveyed = true;
              saga.excuse(excused);
              busy = false;
            });
  }

  private void sweepWhatIsDue(Survey survey) {
    if (!StoreFaults.stopping(survey.getFaultsList()).isEmpty()) {
      busy = false;
      return;
    }
    saga.inspections()
        .reminders()
        .takeDue(
            survey.getNowMs(),
            due -> {
              // Any other is on its way to being swept again already.
              Positions idle = due.intersect(post.lapses().standing()).minus(saga.quarantine());
              if (!idle.isEmpty()) {
                saga.redo(idle);
              }
              busy = false;
            });
  }

  private static boolean breaksFence(StoreFault fault) {
    return fault.getKind() == StoreFault.Kind.BROKEN_FENCE;
  }

  /** Those that withdraw confirmations come first, so that the bound never hides one. */
  private static List<StoreFault> bounded(List<StoreFault> faults) {
    return faults.stream()
        .sorted(
            comparing((StoreFault fault) -> !fault.getMayHoldErasedRows())
                .thenComparing(StoreFault::getKindValue)
                .thenComparing(StoreFault::getName))
        .limit(FAULTS_REPORTED)
        .map(
            fault ->
                fault.toBuilder()
                    .setDetail(Ascii.truncate(fault.getDetail(), DETAIL_CHARS, "..."))
                    .build())
        .toList();
  }
}
