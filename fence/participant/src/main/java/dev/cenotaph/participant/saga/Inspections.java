package dev.cenotaph.participant.saga;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.Coverage;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Inspected;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.OtherSubject;
import dev.cenotaph.protocol.v1.PositionSet;
import dev.cenotaph.protocol.v1.Remainder;
import dev.cenotaph.protocol.v1.Retained;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Ends a pass in a store that has an {@link Inspector}: finds out what each erasure left behind,
 * sets a reminder for kept rows, and tells the authority. Gate loop only.
 *
 * <p>An erasure with kept rows is verified like any other and joins the progress, so it costs the
 * node nothing while it waits. The authority keeps it partial until a later pass finds none.
 */
public final class Inspections {
  private static final int BATCH = 1024;

  /**
   * The findings of all three lanes must fit in one receipt. Sweeps beyond this limit are left for
   * a later pass.
   */
  private static final int BYTES_PER_PASS = 256 << 10;

  private static final int SPELLINGS = 16;

  /** What one pass found. */
  interface Result {
    Result NONE = Runnable::run;

    /** Call it straight after {@link Receipts#verified}, so that both are in one receipt. */
    void report(Runnable then);
  }

  private record Seen(Survey survey, List<Finding> findings) {}

  private final SweepPass.Tools tools;
  private final FenceLog fences;
  private final Receipts receipts;
  private final Reminders reminders;
  private Consumer<Positions> sweptAgain = positions -> {};
  private List<OtherSubject> otherSubjects = List.of();
  private PositionSet overdue = PositionSet.getDefaultInstance();
  private long coverageSent;

  Inspections(SweepPass.Tools tools, FenceLog fences, Receipts receipts) {
    this.tools = tools;
    this.fences = fences;
    this.receipts = receipts;
    reminders = new Reminders(tools);
  }

  public Reminders reminders() {
    return reminders;
  }

  /** Sets the listener that is told when confirmed erasures have been swept again. */
  public void onSweptAgain(Consumer<Positions> listener) {
    sweptAgain = listener;
  }

  void obey(Directives directives) {
    otherSubjects = directives.getOtherSubjectsList();
    if (!directives.getOverdue().equals(overdue)) {
      overdue = directives.getOverdue();
      reminders.overdue(Positions.from(overdue));
    }
  }

  /** Sends the list of covered tables again, since a recovered authority may have lost it. */
  void rejoin() {
    coverageSent = 0;
  }

  /** The most erasures that one pass may take. */
  int batch(int wanted) {
    Inspector inspector = tools.surveyor().inspector();
    return inspector == null || !inspector.hasFindings() ? wanted : Math.min(wanted, BATCH);
  }

  /**
   * Inspects the sweeps that a pass has verified, and gives an error to those that must not be
   * confirmed after all.
   *
   * @param progress the node's, which so far covers only erasures that an earlier pass verified
   */
  void inspect(List<Sweep> sweeps, Worker worker, Positions progress, Consumer<Result> then) {
    Inspector inspector = tools.surveyor().inspector();
    List<Sweep> swept = sweeps.stream().filter(Sweep::verifiable).toList();
    Consumer<Exception> failed =
        error -> {
          swept.forEach(sweep -> sweep.error = "The check failed: " + Receipts.describe(error));
          then.accept(Result.NONE);
        };
    if (inspector == null || !inspector.hasFindings() || swept.isEmpty()) {
      // A fault withdraws confirmations when it begins. If one came before its end had been seen,
      // the same fault could return unnoticed.
      List<StoreFault> known = tools.surveyor().knownFaults();
      if (known.isEmpty()) {
        then.accept(Result.NONE);
      } else {
        failed.accept(new StoreFaultException(known));
      }
      return;
    }
    worker.call(
        () -> look(inspector, swept),
        seen -> {
          Inspected.Builder found = judge(swept, seen);
          // A held erasure is swept every few minutes, loses nothing, and so owes no new purge.
          Positions held = Sweep.positionsOf(swept.stream().filter(sweep -> sweep.held).toList());
          found.setAgain(
              Positions.from(found.getVerified()).intersect(progress).minus(held).toMessage());
          Map<Long, Long> dueAtMs = dueDates(found);
          Runnable done = () -> then.accept(next -> report(found, seen.survey, dueAtMs, next));
          Consumer<Boolean> onceDated =
              backdated -> {
                if (backdated) {
                  // Some rows fall due sooner than this pass found, so another pass looks again.
                  swept.forEach(sweep -> sweep.claimsDone = false);
                  then.accept(Result.NONE);
                } else {
                  reminders.setFirst(dueAtMs, progress, done, failed);
                }
              };
          announce(found, progress, times -> reminders.backdate(times, onceDated, failed));
        },
        failed);
  }

  /**
   * Tells the authority of kept rows before the progress covers them. A backup that has such
   * progress is not swept again when it is restored, unless the authority knows to ask for that.
   * The answer says when each of those subjects was erased.
   */
  private void announce(
      Inspected.Builder found, Positions progress, Consumer<Map<Fence, Long>> then) {
    Positions first = Positions.from(found.getVerified()).minus(progress);
    List<Remainder> kept =
        found.getRemaindersList().stream()
            .filter(left -> left.getFinding().getRetainedCount() > 0)
            .filter(left -> first.contains(left.getPosition()))
            .toList();
    if (kept.isEmpty()) {
      then.accept(Map.of());
    } else {
      Inspected.Builder ahead = Inspected.newBuilder().addAllRemainders(kept);
      receipts.observe(
          Observation.newBuilder().setInspected(ahead), () -> then.accept(erasureTimes(kept)));
    }
  }

  private Map<Fence, Long> erasureTimes(List<Remainder> kept) {
    Map<Fence, Long> times = new LinkedHashMap<>();
    for (Remainder left : kept) {
      long atMs = receipts.erasedAtMs().getOrDefault(left.getPosition(), 0L);
      if (atMs > 0) {
        times.put(fences.get(left.getPosition()), atMs);
      }
    }
    return times;
  }

  /**
   * Surveys the store after inspecting it, so that a fault that arose during the inspection is
   * noticed.
   */
  private Seen look(Inspector inspector, List<Sweep> swept) throws IOException {
    List<Finding> findings =
        inspector.inspect(
            swept.stream().map(sweep -> Sweep.targetAt(fences, sweep.position)).toList());
    checkState(findings.size() == swept.size(), "%s answers for %s", findings.size(), swept.size());
    return new Seen(tools.surveyor().requireSound(), findings);
  }

  private Inspected.Builder judge(List<Sweep> swept, Seen seen) {
    Inspected.Builder found = Inspected.newBuilder().setStoreNowMs(seen.survey.getNowMs());
    int bytes = 0;
    for (int i = 0; i < swept.size(); i++) {
      Sweep sweep = swept.get(i);
      if (bytes > BYTES_PER_PASS) {
        sweep.claimsDone = false;
        continue;
      }
      Finding finding = seen.findings.get(i);
      bytes += finding.getSerializedSize();
      List<String> spellings = finding.getStoredAsList().stream().limit(SPELLINGS).toList();
      List<String> undecided = spellings.stream().filter(id -> !declared(sweep, id)).toList();
      if (finding.getRows() > 0) {
        sweep.error = "The verifier found " + finding.getRows() + " rows after the sweep";
        continue;
      }
      for (Retained kept : finding.getRetainedList()) {
        if (!reminders.supported()) {
          sweep.error = "The store keeps rows of " + kept.getTable() + " but takes no reminders";
        } else if (kept.getFirstDueMs() <= sweep.sweptAtMs) {
          sweep.error = "The sweep left kept rows of " + kept.getTable() + " that are due";
        }
      }
      if (!undecided.isEmpty()) {
        sweep.error =
            "The store has rows under another spelling of this id: " + String.join(", ", undecided);
      }
      if (finding.getRetainedCount() > 0 || !spellings.isEmpty()) {
        found
            .addRemaindersBuilder()
            .setPosition(sweep.position)
            .setFinding(finding.toBuilder().clearStoredAs().addAllStoredAs(spellings));
      }
    }
    return found.setVerified(
        Sweep.positionsOf(swept.stream().filter(Sweep::verifiable).toList()).toMessage());
  }

  private boolean declared(Sweep sweep, String spelling) {
    return otherSubjects.stream()
        .anyMatch(one -> one.getPosition() == sweep.position && one.getStoredAs().equals(spelling));
  }

  private static Map<Long, Long> dueDates(Inspected.Builder found) {
    Positions verified = Positions.from(found.getVerified());
    Map<Long, Long> dueAtMs = new TreeMap<>();
    for (Remainder left : found.getRemaindersList()) {
      if (verified.contains(left.getPosition())) {
        left.getFinding()
            .getRetainedList()
            .forEach(kept -> dueAtMs.merge(left.getPosition(), kept.getFirstDueMs(), Math::min));
      }
    }
    return dueAtMs;
  }

  private void report(
      Inspected.Builder found, Survey survey, Map<Long, Long> dueAtMs, Runnable then) {
    Positions verified = Positions.from(found.getVerified());
    sweptAgain.accept(Positions.from(found.getAgain()));
    Coverage coverage =
        Coverage.newBuilder()
            .addAllTables(survey.getTablesList())
            .setEvidence(survey.getEvidence())
            .build();
    long id = Hashing.sha256().hashBytes(coverage.toByteArray()).asLong();
    if (id != coverageSent) {
      found.setCoverage(coverage);
      coverageSent = id;
    }
    receipts.observe(
        Observation.newBuilder().setInspected(found.setCoverageId(id)),
        () -> reminders.replace(verified, dueAtMs, then));
  }
}
