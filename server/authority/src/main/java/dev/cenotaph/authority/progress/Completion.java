package dev.cenotaph.authority.progress;

import com.google.common.base.Suppliers;
import dev.cenotaph.authority.progress.ResponsibleCopies.Gap;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.SweepTotals;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Works out which stores an erasure waits for. Completion is never stored: it follows from the
 * registry and from the progress of each copy, in each store, of the shard that owns the subject.
 * Any thread may call.
 */
public final class Completion {
  static final long NEVER = Long.MAX_VALUE;
  private static final long BELIEVED_WITHIN_MS = 5_000;

  private final Registry registry;
  private final List<NodeState> nodes;
  private final ProgressTable records;

  /** For each store, in order, the confirmations that any copy has taken back. */
  private final Supplier<List<Positions>> withheld = Suppliers.memoize(this::findWithheld);

  private final Supplier<Positions> weakened = Suppliers.memoize(this::findWeakened);

  /** Old data makes a split's other half answer again, but not for a completion that came first. */
  private final Supplier<List<Stamp>> undoings = Suppliers.memoize(this::findUndoings);

  public Completion(Registry registry, List<NodeState> nodes, ProgressTable records) {
    this.registry = registry;
    this.nodes = nodes;
    this.records = records;
  }

  /** A store that must confirm an erasure, or would have to if it were not retired. */
  public record Duty(ResponsibleCopies copies, boolean confirmed) {
    public Registration store() {
      return copies.copies().store();
    }

    long position() {
      return copies.position();
    }

    public boolean pending() {
      return !confirmed && !store().hasRetired();
    }

    /**
     * Whether the store was retired without confirming, so that what it holds will never be known.
     */
    public boolean unconfirmed() {
      return !confirmed && store().hasRetired();
    }

    /** Whether a copy holds the store up with rows that are newer than the tombstone. */
    public boolean hasNewerRows() {
      return pending() && copies.pending().anyMatch(this::hasNewerRows);
    }

    /**
     * Whether a reopening must wait for the store. It need not wait for copies that have only newer
     * rows left, since it is what makes those live.
     */
    public boolean delaysReopening() {
      return pending() && !(hasNewerRows() && copies.pending().allMatch(this::hasNewerRows));
    }

    private boolean hasNewerRows(Member member) {
      return copies.records().totals(member.number(), position()).getNewerRows() > 0;
    }

    /** Whether the copy that speaks for the store has reported a fault of any kind. */
    public boolean faulty() {
      return copies.state(copies.decisive()).kept().record().getFaultsCount() > 0;
    }

    public int lapses() {
      return copies.lapses().size();
    }

    public StoreLevel level() {
      return StoreLevel.of(store().getHosting());
    }

    /**
     * Whether the store is not fenced, and has confirmed or was retired while the erasure waited.
     */
    public boolean weaker() {
      return level() != StoreLevel.FENCED
          && (confirmed || position() <= store().getRetired().getPosition());
    }

    public String name() {
      return store().getStore();
    }
  }

  public Registry registry() {
    return registry;
  }

  public List<NodeState> nodes() {
    return nodes;
  }

  public ProgressTable records() {
    return records;
  }

  /** Whether the erasure waits for no store. It reads only memory, and never the table. */
  public boolean awaitsNoStore(long position, String subject) {
    for (int i = 0; i < registry.copies().size(); i++) {
      StoreCopies copies = registry.copies().get(i);
      if (!copies.store().hasRetired() && !stands(i, copies.shardOf(subject), position)) {
        return false;
      }
    }
    return true;
  }

  /** See {@link View#confirmedSince}. */
  @SuppressWarnings("ReferenceEquality") // Both are immutable, and a receipt replaces one node.
  public Positions confirmedSince(Completion earlier) {
    if (registry != earlier.registry || nodes.size() != earlier.nodes.size()) {
      return Positions.range(1, Long.MAX_VALUE - 1);
    }
    Positions gained = Positions.NONE;
    for (int i = 0; i < nodes.size(); i++) {
      NodeState now = nodes.get(i);
      NodeState then = earlier.nodes.get(i);
      if (now != then) {
        gained =
            gained
                .plus(now.covered().minus(then.covered()))
                .plus(then.kept().withheld().minus(now.kept().withheld()));
      }
    }
    return gained;
  }

  /** The positions that some store below the level fenced has confirmed, or was retired after. */
  public Positions weakened() {
    return weakened.get();
  }

  private Positions findWeakened() {
    return registry.copies().stream()
        .filter(copies -> StoreLevel.of(copies.store().getHosting()) != StoreLevel.FENCED)
        .map(
            copies ->
                nodes
                    .get(copies.present().get(0).number())
                    .confirmed()
                    .plus(Positions.range(1, copies.store().getRetired().getPosition())))
        .reduce(Positions.NONE, Positions::plus);
  }

  /** One duty for every store, whenever it was registered or retired. */
  public List<Duty> duties(long position, String subject) {
    for (Stamp undoing : undoings.get()) {
      if (position <= undoing.getPosition()) {
        List<Duty> then = duties(position, subject, undoing.getRevision());
        if (completedBefore(then, undoing)) {
          return then;
        }
      }
    }
    return duties(position, subject, NEVER);
  }

  private boolean completedBefore(List<Duty> duties, Stamp stamp) {
    List<Duty> asked = withoutLateStores(duties);
    if (!asked.stream().allMatch(duty -> endedBefore(duty, stamp.getRevision()))) {
      return false;
    }
    long endedAtMs =
        asked.stream().mapToLong(duty -> endedAtMs(duty, /* asLogged= */ true)).max().orElse(NEVER);
    return afterGaps(asked, Completion::withdrawals, endedAtMs)
        <= Math.max(endedAtMs, stamp.getIntent().getAtMs());
  }

  private List<Stamp> findUndoings() {
    return registry.copies().stream()
        .flatMap(StoreCopies::undoings)
        .sorted(Comparator.comparingLong(Stamp::getRevision))
        .toList();
  }

  private List<Duty> duties(long position, String subject, long completeBefore) {
    return IntStream.range(0, registry.copies().size())
        .mapToObj(store -> duty(store, position, subject, completeBefore))
        .toList();
  }

  /** The duties without those of stores that were registered after the others had all ended. */
  public List<Duty> withoutLateStores(List<Duty> duties) {
    for (int i = 0; i < duties.size(); i++) {
      Stamp registered = duties.get(i).store().getRegistered();
      List<Duty> earlier = duties.subList(0, i);
      if (duties.get(i).position() <= registered.getPosition()
          && earlier.stream().allMatch(duty -> endedBefore(duty, registered.getRevision()))) {
        return earlier;
      }
    }
    return duties;
  }

  /** The first time at which no store was pending, or 0 if there has been none. */
  public long firstAnsweredAtMs(List<Duty> duties) {
    return firstAtMs(duties, Completion::withdrawals, /* asLogged= */ false);
  }

  /** The first time at which no rows were kept either, and every store was fenced, or 0. */
  public long firstCompletedAtMs(List<Duty> duties) {
    return firstAtMs(duties, Shortfalls::of, /* asLogged= */ false);
  }

  /** Decides commands, so it must go on giving what it has given for those that are logged. */
  public boolean wasAnswered(List<Duty> duties) {
    return firstAtMs(duties, Completion::withdrawals, /* asLogged= */ true) != 0;
  }

  private interface Gaps {
    List<Gap> of(Duty duty, long beforeMs);
  }

  private static List<Gap> withdrawals(Duty duty, long beforeMs) {
    return duty.copies.gaps(beforeMs);
  }

  /** It uses only stamps that are never overwritten, so a time that it has given stays. */
  private long firstAtMs(List<Duty> duties, Gaps gaps, boolean asLogged) {
    int early = withoutLateStores(duties).size();
    for (int stores = early; ; stores++) {
      List<Duty> asked = duties.subList(0, stores);
      long endedAtMs =
          asked.stream().mapToLong(duty -> endedAtMs(duty, asLogged)).max().orElse(NEVER);
      long atMs = endedAtMs == NEVER ? NEVER : afterGaps(asked, gaps, endedAtMs);
      // A gap can have kept the erasure open until the next store was registered.
      if (atMs == NEVER) {
        return 0;
      } else if ((atMs == endedAtMs && (stores == early || asLogged))
          || stores == duties.size()
          || atMs <= duties.get(stores).store().getRegistered().getIntent().getAtMs()) {
        return atMs;
      }
    }
  }

  /**
   * Whether the erasure is complete, and it is certain that no store that confirmed held a row. A
   * bucket or a service can lose rows with no trace, so it is never certain of them.
   */
  public boolean nothingFound(List<Duty> duties) {
    return duties.stream().noneMatch(Duty::pending)
        && duties.stream().anyMatch(Duty::confirmed)
        && duties.stream().noneMatch(duty -> duty.confirmed() && duty.store().hasHosting())
        && duties.stream()
            .allMatch(duty -> new RowCounts(duty.copies).foundNothing(duty.confirmed));
  }

  public StoreProgress progress(Duty duty) {
    RowCounts counts = new RowCounts(duty.copies);
    List<Lapse> lapses = duty.copies.lapses();
    List<Member> waitedFor = duty.copies.pending().filter(duty.copies::holds).toList();
    // The attempts shown are those of the copy that has failed most, of any that hold the store up.
    SweepTotals totals =
        (waitedFor.isEmpty() ? duty.copies.owners() : waitedFor)
            .stream()
                .map(counts::totals)
                .max(Comparator.comparingInt(SweepTotals::getFailedAttempts))
                .orElseThrow();
    return StoreProgress.newBuilder()
        .setRowsRemoved(counts.removed())
        .setCountExact(duty.confirmed && counts.exact())
        .setAttempts(totals.getFailedAttempts() + (duty.confirmed ? 1 : 0))
        .setLastError(totals.getLastError())
        .setVerifiedAtMs(duty.confirmed ? verifiedAtMs(duty, lapses) : 0)
        // A recovery forgets confirmations, and a node may report its purge before the new one.
        .setPurgedAtMs(duty.pending() ? 0 : duty.copies.purgedAtMs())
        .setLapses(lapses.size())
        .setRetryAtMs(duty.pending() ? totals.getRetryAtMs() : 0)
        .setRetired(duty.store().hasRetired())
        .setLevel(duty.level().text())
        .build();
  }

  /** When the store first waited for no copy, or else was retired. */
  private long endedAtMs(Duty duty, boolean asLogged) {
    return duty.copies
        .firstAsked()
        .mapToLong(member -> endedAtMs(duty, member, asLogged))
        .max()
        .orElseThrow();
  }

  /** Due dates are judged by this, so a store's date counts only if it is close to its arrival. */
  private static long believedAtMs(Verification verification) {
    long arrivedAtMs = verification.getReceivedAtMs();
    return arrivedAtMs == 0 || Math.abs(verification.getAtMs() - arrivedAtMs) <= BELIEVED_WITHIN_MS
        ? verification.getAtMs()
        : arrivedAtMs;
  }

  private static long endedAtMs(Duty duty, Member member, boolean asLogged) {
    if (duty.copies.everConfirmed(member)) {
      Verification verification = duty.copies.verification(member);
      return asLogged ? verification.getAtMs() : believedAtMs(verification);
    }
    return member.writtenOff()
        ? member.copy().getWrittenOff().getStamp().getIntent().getAtMs()
        : retiredAtMs(duty);
  }

  /** The first time, from one on, at which none of these stores had an open gap. */
  private static long afterGaps(List<Duty> duties, Gaps gaps, long fromMs) {
    long atMs = fromMs;
    for (Duty duty : duties) {
      for (Gap gap : gaps.of(duty, fromMs)) {
        if (gap.fromMs() < fromMs) {
          atMs = Math.max(atMs, gap.untilMs() == 0 ? retiredAtMs(duty) : gap.untilMs());
        }
      }
    }
    return atMs == fromMs ? atMs : afterGaps(duties, gaps, atMs);
  }

  private static long retiredAtMs(Duty duty) {
    return duty.store().hasRetired() ? duty.store().getRetired().getIntent().getAtMs() : NEVER;
  }

  private Duty duty(int store, long position, String subject, long completeBefore) {
    StoreCopies copies = registry.copies().get(store);
    ResponsibleCopies responsible =
        new ResponsibleCopies(
            copies, copies.shardOf(subject), position, nodes, records, completeBefore);
    return new Duty(
        responsible,
        stands(store, responsible.shard(), position)
            && responsible.owners().stream().noneMatch(responsible::retiredWithKeptRows));
  }

  /**
   * Whether every copy that holds the subject has confirmed, and no copy of the store has taken
   * that back.
   */
  private boolean stands(int store, int shard, long position) {
    StoreCopies copies = registry.copies().get(store);
    for (Member member : copies.counted(copies.holders(shard, position))) {
      if (!nodes.get(member.number()).covers(position)) {
        return false;
      }
    }
    return !withheld.get().get(store).contains(position);
  }

  private List<Positions> findWithheld() {
    List<Positions> stores = new ArrayList<>();
    for (StoreCopies copies : registry.copies()) {
      Positions any = Positions.NONE;
      for (Member member : copies.counted()) {
        CustodyState kept = nodes.get(member.number()).kept();
        if (!kept.lapsed().isEmpty() || !kept.doubted().isEmpty()) {
          any = any.plus(kept.withheld());
        }
      }
      stores.add(any);
    }
    return stores;
  }

  private static long verifiedAtMs(Duty duty, List<Lapse> lapses) {
    // The table may already hold a later lapse than this view knows of, which is still open.
    return lapses.stream()
        .mapToLong(Lapse::getVerifiedAgainAtMs)
        .reduce(duty.copies.verification(duty.copies.decisive()).getAtMs(), Math::max);
  }

  /**
   * Whether the duty ended before a revision. It uses the first confirmations, and compares
   * revisions because clocks may be out of order.
   */
  private boolean endedBefore(Duty duty, long revision) {
    return (duty.store().hasRetired() && duty.store().getRetired().getRevision() < revision)
        || duty.copies.firstAsked().allMatch(member -> endedBefore(duty, member, revision));
  }

  private static boolean endedBefore(Duty duty, Member member, long revision) {
    return duty.copies.everConfirmed(member)
        ? duty.copies.verification(member).getRevision() < revision
        : member.writtenOff() && member.copy().getWrittenOff().getStamp().getRevision() < revision;
  }
}
