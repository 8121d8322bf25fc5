package dev.cenotaph.participant.maintenance;

import static java.util.Comparator.comparing;

import com.google.common.base.Ascii;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Saga;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.FaultReport;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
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

  private final MaintenanceContext context;
  private final Saga saga;
  private final Supplier<List<StoreFault>> warnings;

  /** Null if the store has no inspector. */
  private final @Nullable Worker worker;

  /** The faults that were last reported to the authority. */
  private List<StoreFault> reported;

  private String waitingFor;

  /** Whether every confirmation has already been withdrawn because of the present faults. */
  private boolean withdrawn;

  /** Steps that wait for the next survey, and for the one that is under way. */
  private final List<Runnable> awaitingNext = new ArrayList<>();

  private final List<Runnable> awaitingThis = new ArrayList<>();

  private boolean busy;
  private boolean failing;
  private boolean surveyed;
  private long nextAt;

  FaultWatch(
      MaintenanceContext context,
      Saga saga,
      NodeCustody record,
      Supplier<List<StoreFault>> warnings) {
    this.warnings = warnings;
    this.context = context;
    this.saga = saga;
    worker = context.tools().surveyor().inspector() == null ? null : context.newWorker("survey");
    reported = record.getFaultsList();
    waitingFor = record.getWaitingFor();
    surveyed = worker == null;
    nextAt = context.loop().nanos();
    saga.inspections().onSweptAgain(context.lapses()::unsettle);
  }

  void rejoin(NodeCustody record) {
    reported = record.getFaultsList();
    waitingFor = record.getWaitingFor();
  }

  /** Whether the first survey is over: its result has reached the authority, or it has failed. */
  boolean surveyed() {
    return surveyed;
  }

  /** Runs a step once the result of a survey that has yet to begin has reached the authority. */
  void onceReported(Runnable then) {
    awaitingNext.add(then);
    nextAt = context.loop().nanos();
  }

  private void reportStands() {
    surveyed = true;
    awaitingThis.forEach(Runnable::run);
    awaitingThis.clear();
  }

  void tick() {
    if (busy || context.loop().nanos() - nextAt < 0) {
      return;
    }
    busy = true;
    awaitingThis.addAll(awaitingNext);
    awaitingNext.clear();
    nextAt = context.loop().nanos() + EVERY_NANOS;
    if (worker == null) {
      // The store may have had an inspector in an earlier incarnation.
      judge(Survey.newBuilder().addAllFaults(warnings.get()).build());
      return;
    }
    worker.call(
        context.tools().surveyor()::poll,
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
    saga.noteFaults(survey.getFaultsList());
    boolean mayHoldRows = faults.stream().anyMatch(StoreFault::getMayHoldErasedRows);
    boolean withdrawAll = saga.noteRepair(survey.getRepairedAtMs()) || (mayHoldRows && !withdrawn);
    withdrawn = mayHoldRows;
    // Nothing is swept while the store has a fault, so a quarantine would block every subject until
    // the fault is repaired. The node may serve without those sweeps only if the store's fence
    // still hides their rows.
    Positions excused =
        sound || survey.getFaultsList().stream().anyMatch(FaultWatch::breaksFence)
            ? Positions.NONE
            : saga.quarantine();
    // A restored store cannot sweep again while a fault stops it, so it withdraws the confirmations
    // that the restore undid.
    Positions doubted =
        withdrawAll
            ? saga.everTaken()
            : sound ? Positions.NONE : saga.quarantine().intersect(context.receipts().confirmed());
    String nowWaitingFor = Ascii.truncate(survey.getWaitingFor(), DETAIL_CHARS, "...");
    if (faults.equals(reported)
        && nowWaitingFor.equals(waitingFor)
        && !withdrawAll
        && doubted.isEmpty()) {
      reportStands();
      saga.excuse(excused);
      sweepWhatIsDue(survey);
      return;
    }
    if (!faults.isEmpty() && !faults.equals(reported)) {
      LOG.error("ALARM: {}", StoreFaults.sentence(faults));
    }
    reported = faults;
    waitingFor = nowWaitingFor;

    Runnable committed = saga.distrust(doubted);
    context.lapses().unsettle(doubted);
    FaultReport.Builder report =
        FaultReport.newBuilder()
            .addAllFaults(faults)
            .setWaitingFor(waitingFor)
            .setRepairedAtMs(survey.getRepairedAtMs())
            .setWithdrawn(doubted.toMessage());
    context
        .receipts()
        .observe(
            Observation.newBuilder().setFaults(report),
            () -> {
              committed.run();
              // Until now they counted as confirmed, so a purge may have begun that precedes their
              // next sweep.
              context.lapses().unsettle(doubted);
              reportStands();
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
              // A due erasure that is unconfirmed or in quarantine is already going to be swept
              // again.
              Positions idle = due.intersect(context.lapses().standing()).minus(saga.quarantine());
              if (!idle.isEmpty()) {
                saga.redo(idle);
              }
              busy = false;
            });
  }

  private static boolean breaksFence(StoreFault fault) {
    return fault.getKind() == StoreFault.Kind.BROKEN_FENCE;
  }

  /**
   * Shortens the list for a receipt. Faults that withdraw confirmations sort first, so that they
   * are never cut off.
   */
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
                    .clearSweepsGoOn()
                    .setDetail(Ascii.truncate(fault.getDetail(), DETAIL_CHARS, "..."))
                    .build())
        .toList();
  }
}
