package dev.cenotaph.authority.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditMachine;
import dev.cenotaph.authority.audit.AuditMerge;
import dev.cenotaph.authority.audit.AuditState;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.proof.Log;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Machine;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.replication.StoppedGroup;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Finding;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.RegistryLine;
import dev.cenotaph.authority.state.v1.Requester;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The authority's whole state according to one disk or backup, in a working copy. */
final class Image implements Chain, Closeable {
  private final String name;
  private final Path work;
  private final String clusterId;
  private final LongSupplier clock;
  private final Consumer<ByteString> watcher;
  private final FenceMachine fences;
  private final AuditMachine audit;
  private LogPosition fenceEnd = LogPosition.NONE;
  private LogPosition auditEnd = LogPosition.NONE;
  private @Nullable View committed;
  private @Nullable View loaded;
  private @Nullable Replay fenceGroup;
  private @Nullable Replay auditGroup;
  private @Nullable Image shortened;
  private @Nullable Steps steps;
  private boolean whole;

  /** The first of its own fences that has been given a requester since it was loaded. */
  private long firstRenamed = Long.MAX_VALUE;

  /** {@code clock} dates the changes, and {@code watcher} is shown the command of each. */
  Image(
      String name, Path work, String clusterId, LongSupplier clock, Consumer<ByteString> watcher) {
    this.clock = clock;
    this.watcher = watcher;
    this.name = name;
    this.work = work;
    this.clusterId = clusterId;
    fences = new FenceMachine(work.resolve("state"), clusterId);
    audit = new AuditMachine(work.resolve("audit"));
  }

  /** Feeds one group's snapshot and log to a machine, as {@link StoppedGroup#replay} does. */
  interface Replay {
    LogPosition into(Machine machine, Runnable atSnapshot) throws IOException;
  }

  /** A folder that does not exist gives the empty state. */
  void load(Path raft) throws IOException {
    load(
        new StoppedGroup(raft, Replication.FENCE)::replay,
        new StoppedGroup(raft, Replication.AUDIT)::replay);
  }

  void load(Replay fenceGroup, Replay auditGroup) throws IOException {
    load(fenceGroup, auditGroup, Long.MAX_VALUE);
  }

  /**
   * The same source as it was before one of its {@link Steps}. It is closed with this one. Call it
   * once at most.
   */
  Image before(long command) {
    Image image = new Image(name, work.resolve("shortened"), clusterId, clock, watcher);
    shortened = image;
    Io.run(() -> image.load(requireNonNull(fenceGroup), requireNonNull(auditGroup), command - 1));
    return image;
  }

  private void load(Replay fenceGroup, Replay auditGroup, long commands) throws IOException {
    this.fenceGroup = fenceGroup;
    this.auditGroup = auditGroup;
    whole = commands == Long.MAX_VALUE;
    Machine first =
        new FirstCommands(
            fences,
            commands,
            (command, number) -> {
              // An archive's commands were all committed, so they count as part of its snapshot.
              if (steps != null) {
                steps.applied(number, command, view());
              }
            });
    fenceEnd =
        fenceGroup.into(
            first,
            () -> {
              committed = view();
              steps = new Steps(committed);
            });
    auditEnd = auditGroup.into(audit, () -> {});
    loaded = view();
  }

  View view() {
    return fences.read(view -> view).orElseThrow();
  }

  /** The state in its snapshot. Only the entries after that can have been discarded. */
  View committed() {
    return requireNonNull(committed);
  }

  Steps steps() {
    return requireNonNull(steps);
  }

  /** False if it was made by {@link #before}. */
  boolean isWhole() {
    return whole;
  }

  /** The state before anything was merged into it. */
  View asLoaded() {
    return requireNonNull(loaded);
  }

  AuditState trail() {
    return audit.look(state -> state);
  }

  LogPosition fenceEnd() {
    return fenceEnd;
  }

  LogPosition auditEnd() {
    return auditEnd;
  }

  /** The revision of its last recovery, or 0. */
  long era() {
    return requireNonNull(loaded).controls().saved().getRecoveredIn();
  }

  /** The last Raft term that this history reached in an era, or 0. */
  long lastTermIn(long era) {
    return era == era() ? fenceEnd.term() : view().controls().saved().getLastTermsOrDefault(era, 0);
  }

  /** Whether a merged state can show the registrations and requesters that this image signed. */
  boolean signedWhatIsIn(Image state) {
    long fences = Log.FENCES.sealedBy(trail().notes().lastCheckpoint());
    if (firstRenamed <= fences) {
      return false;
    }
    long shown = Math.min(fences, sharedWith(state));
    for (long after = 0; after < shown; after += PAGE) {
      long count = Math.min(PAGE, shown - after);
      if (!view().acts(after, count).equals(state.view().acts(after, count))) {
        return false;
      }
    }
    List<RegistryLine> there = RegistryLines.of(state.view());
    return signedRegistry().stream().allMatch(line -> RegistryLines.tellsOf(there, line));
  }

  /** Has the audit trail show the registry as another image signed it. */
  void showRegistryOf(Image other) {
    List<RegistryLine> signed = other.signedRegistry();
    if (!registryBeginsWith(signed)) {
      salvage(Salvage.newBuilder().addAllRegistryLines(signed));
    }
  }

  boolean registryBeginsWith(List<RegistryLine> lines) {
    return Iterables.elementsEqual(lines, Iterables.limit(RegistryLines.of(view()), lines.size()));
  }

  private List<RegistryLine> signedRegistry() {
    return RegistryLines.of(asLoaded()).stream()
        .limit(Log.REGISTRY.sealedBy(trail().notes().lastCheckpoint()))
        .toList();
  }

  /** How many of its fences have no known requester. */
  long withoutRequester() {
    long unknown = 0;
    for (long after = 0; after < length(); after += PAGE) {
      List<Intent> page = intents(after, (int) Math.min(PAGE, length() - after));
      unknown += page.stream().filter(Merge::isUnknown).count();
    }
    return unknown;
  }

  /** No term, index or revision in this state is higher. */
  long highestNumber() {
    return Math.max(view().revision(), Math.max(highest(fenceEnd), highest(auditEnd)));
  }

  long nowMs() {
    return clock.getAsLong();
  }

  /** Changes the working copy as a committed command would. */
  void apply(Change.Builder change) {
    Command command =
        Command.newBuilder()
            .setFormat(view().controls().level())
            .setAtMs(nowMs())
            .addChanges(change)
            .build();
    watcher.accept(command.toByteString());
    Outcome outcome =
        Io.call(() -> Answer.parseFrom(fences.apply(0, command.toByteString()))).getOutcomes(0);
    if (outcome.hasConflict()) {
      throw new RecoveryRefusedException(outcome.getConflict());
    }
  }

  void learn(String store, Finding.Builder found, String by) {
    apply(Change.newBuilder().setBy(by).setFinding(found.setStore(store)));
  }

  /** A command's format raises the feature level, and never lowers it. */
  void raiseLevelTo(int level) {
    if (level > view().controls().saved().getLevel().getLevel()) {
      fences.apply(
          0, Command.newBuilder().setFormat(level).setAtMs(nowMs()).build().toByteString());
    }
  }

  void salvage(Salvage.Builder found) {
    for (Requester known : found.getRequestersList()) {
      if (known.getFirst() <= requireNonNull(loaded).position()) {
        firstRenamed = Math.min(firstRenamed, known.getFirst());
      }
    }
    apply(Change.newBuilder().setBy("recovery").setSalvage(found));
  }

  /** Appends what only another image's audit log has. */
  void takeAuditTrail(Image other, boolean sameFences) {
    AuditMerge merge = new AuditMerge(trail(), other.trail());
    merge.refusals();
    // Other actions tell of something that happened, whatever became of their entries.
    boolean replaced =
        other.era() == era() && other.auditEnd.term() < auditEnd.term() && !other.isBackup();
    merge.actions(action -> !(replaced && action.getType().startsWith("key_")));
    if (!replaced) {
      merge.keys();
      merge.certificates();
    }
    if (sameFences) {
      merge.acknowledgements();
    }
  }

  /** Audits the events in an image's state that had not reached any surviving audit log. */
  void takeEvents(Image other) {
    events(other.view())
        .map(Action::of)
        .filter(action -> !trail().notes().has(action))
        .forEach(this::record);
  }

  /** Oldest first. */
  static Stream<Event> events(View view) {
    ControlView controls = view.controls();
    return LongStream.iterate(0, after -> after < controls.saved().getEvents(), n -> n + PAGE)
        .boxed()
        .flatMap(after -> controls.events(Positions.range(after + 1, after + PAGE)).stream());
  }

  boolean isBackup() {
    return name.equals(Images.BACKUP) || name.startsWith(Images.ARCHIVE_OF);
  }

  /** Any other image may be of an authority that was started by mistake. */
  boolean isOperatorsBackup() {
    return name.equals(Images.BACKUP);
  }

  void record(Action action) {
    audit.apply(0, action.command());
  }

  /**
   * Adds a new signing key, because the state's own may since have been compromised and replaced.
   */
  void replaceKey(String by) {
    audit.apply(0, FreshKey.after(audit.look(state -> state.notes().keys().size()), by).command());
  }

  void seedFences(StoppedGroup group, LogPosition position) throws IOException {
    group.seed(fences, position);
  }

  void seedAudit(StoppedGroup group, LogPosition position) throws IOException {
    group.seed(audit, position);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public LogHead head() {
    return view().head();
  }

  @Override
  public LogHead headAt(long position) {
    return view().headAt(position);
  }

  @Override
  public List<Fence> fences(long after, int limit) {
    return view().fences(after, limit);
  }

  /** Each has the time of its held request, whose number means nothing in another history. */
  @Override
  public List<Intent> intents(long after, int count) {
    HoldBook book = view().controls().holds();
    return view().intents(after, count).stream()
        .map(
            intent ->
                book.request(intent.getRequest())
                    .map(held -> intent.toBuilder().setRequestedAtMs(held.getAtMs()).build())
                    .orElse(intent))
        .toList();
  }

  @Override
  public void close() {
    fences.close();
    audit.close();
    if (shortened != null) {
      shortened.close();
    }
  }

  private static long highest(LogPosition position) {
    return Math.max(position.term(), position.index());
  }
}
