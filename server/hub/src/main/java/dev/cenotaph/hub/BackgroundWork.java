package dev.cenotaph.hub;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BackgroundStore} as the saga's engine, verifier and patrol, for one incarnation. The
 * store's own job removes the rows, so all three answer from its last report. Only the authority
 * keeps the saga's progress.
 */
final class BackgroundWork implements StoreWork, Inspector, RowScan {
  /** Each pass that finds rows is a commit in the authority. */
  private static final long BETWEEN_FINDS_NANOS = Duration.ofSeconds(5).toNanos();

  /** A report, with what the saga asks of it worked out once. */
  private record Known(
      long clean, Map<Job.Owner, Long> found, ImmutableListMultimap<String, Job.Owner> owners) {
    long rows(String subject, long throughGeneration) {
      return owners.get(subject).stream()
          .filter(owner -> owner.generation() <= throughGeneration)
          .mapToLong(owner -> found.getOrDefault(owner, 0L))
          .sum();
    }

    boolean isRidOf(Erased one) {
      return one.position() <= clean && rows(one.subject(), one.tombstone()) == 0;
    }
  }

  private final Background background;
  private final Sweeper.Setting setting;
  private final Shift<Run> shift;
  private final Turns turns = new Turns();
  private final OldAnswers answers;
  private final HeldSubjects holds;

  /** The last erasure that the authority has on record as confirmed, or that may join those. */
  private final AtomicLong reached = new AtomicLong();

  /** Rows of confirmed erasures, which are a lapse even if the next report leaves them out. */
  private final Set<Job.Owner> unpatrolled = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Known known;
  private volatile @Nullable Known patrolled;
  private volatile @Nullable StoreFailure failure;
  private volatile Survey lastSurvey = Survey.getDefaultInstance();
  private volatile long patrolledAt = System.nanoTime() - BETWEEN_FINDS_NANOS;
  private volatile @Nullable BackgroundStore cleaned;
  private volatile boolean ended;

  BackgroundWork(Background background, Sweeper.Setting setting) {
    this.background = background;
    this.setting = setting;
    answers = new OldAnswers(turns, setting);
    holds = new HeldSubjects(background.host(), setting.listed().get().getName());
    shift =
        new Shift<>(
            "clean-" + setting.listed().get().getName(),
            background,
            Run::new,
            this::clean,
            why -> {
              known = null;
              failure = why;
            });
  }

  /** An answer holds for one incarnation, so other settings, which may name other data, end it. */
  @SuppressWarnings("ReferenceEquality") // A changed file gives another object.
  private void clean(Run run) throws StoreFailure, InterruptedException {
    if (cleaned != null && cleaned != run.store()) {
      end();
      return;
    }
    cleaned = run.store();
    run.store().clean(run);
  }

  static StoreFailure cannotCount() {
    return new StoreFailure("it cannot count one subject's rows on request");
  }

  @Override
  public void begin(Positions confirmed) {
    reached.set(confirmed.last());
    shift.start(background.threads());
  }

  @Override
  public void end() {
    ended = true;
    shift.end();
  }

  @Override
  public long horizon() {
    Known now = known;
    return now == null ? 0 : now.clean;
  }

  @Override
  public void announceWith(Guest.Announcer announcer) {
    turns.askWith(announcer);
  }

  @Override
  public boolean held() {
    return !ended;
  }

  @Override
  public void check() throws StoreFailure {
    StoreFailure last = failure;
    if (last != null) {
      throw last;
    }
  }

  @Override
  public void shutOutEarlierWriters() {}

  @Override
  public void commit(Positions progress) {}

  @Override
  public Positions progress() {
    return Positions.NONE;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return Swept.rows(step(targets, limit));
  }

  @Override
  public List<Swept> step(List<Target> targets, int limit) throws IOException {
    settleUndated(targets.stream().map(Target::subject));
    return Collections.nCopies(targets.size(), Swept.done(0).uncounted());
  }

  /** Rows of unknown age are never removed unasked, whether a sweep or the patrol has met them. */
  private void settleUndated(Stream<String> subjects) throws IOException {
    Known now = current();
    for (String subject : subjects.filter(now.owners::containsKey).distinct().toList()) {
      Erased one = Erased.of(subject, setting.fences(), Long.MAX_VALUE);
      answers.settle(one, now.rows(subject, one.tombstone()));
    }
  }

  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    Known now = current();
    long[] rows = new long[targets.size()];
    for (int i = 0; i < rows.length; i++) {
      Target target = targets.get(i);
      // The report may have been replaced since the saga took this erasure.
      if (positionOf(target) > now.clean) {
        throw new StoreFailure("it is no longer known to be clean that far");
      }
      rows[i] = now.rows(target.subject(), target.throughGeneration());
    }
    return rows;
  }

  /** The first fence has generation 2. */
  private long positionOf(Target target) {
    return setting.fences().historyOfErased(target.subject())[(int) target.tombstone() - 2];
  }

  @Override
  public long recount(Target target) throws StoreFailure {
    throw cannotCount();
  }

  long rowsOfErased(String subject) throws StoreFailure {
    Known now = known;
    if (ended
        || now == null
        || !Generations.isTombstone(setting.fences().generation(subject))
        || setting.fences().latest(subject) > now.clean) {
      throw cannotCount();
    }
    return now.rows(subject, Long.MAX_VALUE);
  }

  private Known current() throws StoreFailure {
    Known now = known;
    if (now == null) {
      check();
      throw new StoreFailure("it has yet to report");
    }
    return now;
  }

  /** A fault stands until a report leaves it out. */
  @Override
  public Survey survey() {
    return lastSurvey.toBuilder().addAllFaults(Tenure.faultsOf(background.tenant())).build();
  }

  @Override
  public List<Finding> inspect(List<Target> targets) throws StoreFailure {
    List<Finding> findings = new ArrayList<>();
    for (long rows : count(targets)) {
      findings.add(Finding.newBuilder().setRows(rows).build());
    }
    return findings;
  }

  @Override
  public SubjectPreview preview(String subject) {
    return SubjectPreview.getDefaultInstance();
  }

  @Override
  public RowScan patrol() {
    return this;
  }

  /** A pass vouches for the moment that it runs, so each needs a report of its own. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean wantsPass(boolean scheduled) {
    Known now = known;
    boolean rested = System.nanoTime() - patrolledAt >= BETWEEN_FINDS_NANOS;
    if (now != null && !unpatrolled.isEmpty()) {
      return true;
    }
    return now != null
        && now != patrolled
        && (scheduled || (rested && !now.found.isEmpty()))
        && (now.clean > 0 || !now.found.isEmpty() || reached.get() == 0);
  }

  /** One row stands for an owner's. */
  @Override
  public Stretch scan(String cursor, int limit) throws StoreFailure {
    Known now = current();
    patrolled = now;
    patrolledAt = System.nanoTime();
    Set<Job.Owner> owners = new HashSet<>(unpatrolled);
    unpatrolled.removeAll(owners);
    owners.addAll(now.found.keySet());
    return Stretch.last(
        owners.stream()
            .map(owner -> new Row(owner.subject(), owner.generation(), ByteString.EMPTY))
            .toList());
  }

  /** The lapse stays until a report leaves the rows out. */
  @Override
  public long remove(List<Row> rows) throws IOException {
    settleUndated(rows.stream().map(Row::subject));
    return 0;
  }

  /**
   * No patrol runs during a fault, so the fault itself must answer for the rows that were found.
   */
  private static Survey surveyOf(BackgroundStore store, Job.Report report) {
    boolean found = !report.found().isEmpty();
    Survey.Builder survey =
        Survey.newBuilder().setEvidence(store.evidence()).setWaitingFor(report.waitingFor());
    for (String part : store.covered()) {
      survey.addTablesBuilder().setTable(part).setRule(CoveredTable.Rule.DELETE).setDirect(true);
    }
    for (Job.Fault fault : report.faults()) {
      survey
          .addFaultsBuilder()
          .setKind(StoreFault.Kind.NOT_COVERED)
          .setName(fault.name())
          .setDetail(fault.detail())
          .setMayHoldErasedRows(fault.mayHoldErasedRows() || found);
    }
    return survey.build();
  }

  /** One call of {@link BackgroundStore#clean}. */
  private final class Run extends Station implements Job {
    private long woken = roundsAsked();

    Run(BackgroundStore store) {
      super(background, store);
      known = null;
    }

    @Override
    void tick() {
      if (roundsAsked() != woken) {
        woken = roundsAsked();
        wake();
      }
    }

    @Override
    public boolean open() {
      return super.open() && !ended;
    }

    @Override
    boolean mayRemoveUndated(long erasure) {
      return answers.allows(erasure);
    }

    @Override
    public void report(Report report) {
      if (!open()) {
        return;
      }
      FencePoint point = report.clean();
      long clean = point.liesOn(setting.fences()) ? point.position() : 0;
      Survey survey = surveyOf(store(), report);
      noteLapses(report.found());
      reached.accumulateAndGet(clean, Math::max);
      // The faults come first, so that no confirmation passes between the two.
      lastSurvey = survey;
      Known now =
          new Known(
              clean, report.found(), Multimaps.index(report.found().keySet(), Owner::subject));
      known = now;
      failure = null;
      if (report.faults().isEmpty() && answers.useUp(now::isRidOf)) {
        close();
      }
    }

    private void noteLapses(Map<Owner, Long> found) {
      Known last = known;
      Fences confirmed = confirmed();
      for (Owner owner : found.keySet()) {
        if ((last == null || !last.found.containsKey(owner))
            && confirmed.of(owner.subject(), owner.generation()) != Fences.Fate.LIVE) {
          unpatrolled.add(owner);
        }
      }
    }

    @Override
    public Fences confirmed() {
      return through(Math.min(reached.get(), setting.fences().position()));
    }

    @Override
    public long roundsAsked() {
      return setting.listed().get().getDirectives().getRetries() + answers.taken();
    }

    @Override
    public boolean paused() {
      return setting.listed().get().getDirectives().getPaused();
    }

    @Override
    public void requireLeave() throws InterruptedException {
      requireOpen();
      try {
        barrier();
        if (paused()) {
          throw new NoLeave("store resume");
        }
        if (!background.tenant().responsible()) {
          throw new NoLeave("another hub to take over");
        }
        if (answers.anyRevoked()) {
          close();
        }
      } catch (StoreFailure e) {
        throw new NoLeave("the hub to reach the authority");
      }
      requireOpen();
    }

    @Override
    public Set<String> held() {
      return holds.now();
    }

    private void requireOpen() throws InterruptedException {
      if (!open()) {
        throw new InterruptedException();
      }
    }
  }
}
