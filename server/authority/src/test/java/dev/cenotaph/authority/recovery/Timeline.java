package dev.cenotaph.authority.recovery;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.Batches;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Machine;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One history of the authority: both groups' logs, and the state that they give. */
final class Timeline implements AutoCloseable {
  static final String CLUSTER = "test";

  /** Who asks for whatever is never committed. */
  static final String GHOST = "ghost";

  private final List<ByteString> commands = new ArrayList<>();
  private final List<ByteString> audited = new ArrayList<>();
  private final Path dir;

  /** Shared by every branch, and so gives each command a time and a mark of its own. */
  private final AtomicLong clock;

  private final List<FenceMachine> opened;

  /** Most copies are never added to, and need none. */
  private @Nullable FenceMachine machine;

  private View view;
  private long term = 1;
  private boolean committing = true;

  Timeline(Path dir) {
    this.dir = dir;
    clock = new AtomicLong(1);
    opened = new ArrayList<>();
    view = machine().read(now -> now).orElseThrow();
  }

  private Timeline(Timeline from) {
    dir = from.dir;
    clock = from.clock;
    opened = from.opened;
    view = from.view;
    term = from.term;
    commands.addAll(from.commands);
    audited.addAll(from.audited);
  }

  /** The history so far, as a disk or a backup that is made now holds it. */
  Timeline copy() {
    return new Timeline(this);
  }

  /** The leader's own disk, once it has lost its followers. They elect another. */
  Timeline deposed() {
    Timeline leader = copy();
    leader.committing = false;
    elect();
    return leader;
  }

  Timeline elect() {
    term++;
    return this;
  }

  /** Begins a new era, as a recovery that found nothing more would. */
  Timeline recover() {
    apply(
        Change.newBuilder()
            .setBy("olga")
            .setRecover(Recover.newBuilder().setRevision(view.revision() + (1L << 30))));
    return control(Control.newBuilder().setConfirmHolds(true));
  }

  View view() {
    return view;
  }

  HoldBook holds() {
    return view().controls().holds();
  }

  Mark mark() {
    return view().controls().saved().getMark();
  }

  Timeline erase(String subject) {
    return erase(subject, Change.newBuilder());
  }

  /** The subject is erased already, so the call makes no fence. */
  Timeline eraseAgain(String subject) {
    Change.Builder change = Change.newBuilder();
    change.getCallBuilder().setId("call " + clock.get());
    return erase(subject, change);
  }

  private Timeline erase(String subject, Change.Builder change) {
    change.setSeenRevision(view().revision());
    change
        .getEraseBuilder()
        .addSubjectsBuilder()
        .setSubject(subject)
        .setExpectedGeneration(view().subject(subject).getGeneration());
    return apply(change);
  }

  Timeline reopen(String subject) {
    Change.Builder change = Change.newBuilder();
    change
        .getReopenBuilder()
        .setSubject(subject)
        .setExpectedGeneration(view().subject(subject).getGeneration());
    return apply(change);
  }

  Timeline hold(String subject) {
    return control(
        Control.newBuilder()
            .setPlace(Hold.newBuilder().setSubject(subject).setReason("case " + clock.get())));
  }

  Timeline lift(String subject) {
    holds().activeOn(subject).forEach(h -> control(Control.newBuilder().setLift(h.getNumber())));
    return this;
  }

  Timeline cancel(String subject) {
    return control(Control.newBuilder().setCancel(holds().requestsOf(subject).last()));
  }

  /** A subject's first erasure, as a recovery takes it from a store. */
  Timeline recoverFence(String subject) {
    Command.Builder command = Command.newBuilder().setFormat(FenceState.FORMAT);
    command
        .addChangesBuilder()
        .setBy(Act.UNKNOWN_AUTHOR)
        .getRecoveredBuilder()
        .addFences(Fence.newBuilder().setSubject(subject).setGeneration(2));
    log(command.build().toByteString());
    return this;
  }

  Timeline register(String store) {
    return apply(
        Change.newBuilder().setRegister(Register.newBuilder().setStore(store).setShards(1)));
  }

  /** An empty command, from a node that has been told that all so far is committed. */
  Timeline proposeKnowingly() {
    log(
        Command.newBuilder()
            .setFormat(FenceState.FORMAT)
            .setMarkId(clock.incrementAndGet())
            .setCommittedMark(mark().getNumber())
            .build()
            .toByteString());
    return this;
  }

  /** The audit log records that the last fence was acknowledged. */
  Timeline acknowledge() {
    Note.Builder note = Note.newBuilder();
    note.getAcknowledgementsBuilder()
        .addMarksBuilder()
        .setPosition(view.position())
        .setAtMs(clock.incrementAndGet());
    return note(note);
  }

  /** The audit log's first checkpoint, which signs the registry and the fences. */
  Timeline checkpoint(String hash) {
    Note.Builder note = Note.newBuilder();
    note.getCheckpointBuilder()
        .getCheckpointBuilder()
        .setNumber(1)
        .addAllPositions(List.of((long) RegistryLines.of(view).size(), view.position(), 0L, 0L))
        .setHash(ByteString.fromHex(hash));
    return note(note);
  }

  private Timeline note(Note.Builder note) {
    audited.add(Batches.note(note.build()));
    return this;
  }

  /** A store refuses a write. */
  Timeline refuse(String subject) {
    if (committing) {
      audited.add(Batches.refusal(subject, clock.incrementAndGet()));
    }
    return this;
  }

  Timeline control(Control.Builder control) {
    return apply(Change.newBuilder().setControl(control));
  }

  Timeline apply(Change.Builder change) {
    long before = view().controls().saved().getEvents();
    long now = clock.incrementAndGet();
    log(
        Command.newBuilder()
            .setFormat(FenceState.FORMAT)
            .setAtMs(now)
            .setMarkId(now)
            .addChanges(change.setBy(committing ? "olga" : GHOST))
            .build()
            .toByteString());
    if (committing) {
      view()
          .controls()
          .events(Positions.range(before + 1, Long.MAX_VALUE - 1))
          .forEach(event -> audited.add(Action.of(event).command()));
    }
    return this;
  }

  /** A backup is all snapshot, and a disk is all log. */
  void loadInto(Image image) throws IOException {
    boolean backup = image.name().equals(Images.BACKUP);
    image.load(
        (machine, atSnapshot) -> replay(commands, machine, atSnapshot, backup),
        (machine, atSnapshot) -> replay(audited, machine, atSnapshot, backup));
  }

  /** A store's copy of the fence log as it is now. */
  Chain store(String name, String... files) {
    return new Store(name, view(), List.of(files), view().directives(name));
  }

  /** The same, from a node that remembers other orders. */
  Chain store(String name, Directives orders) {
    return new Store(name, view(), List.of(), orders);
  }

  private void log(ByteString command) {
    machine().apply(0, command);
    commands.add(command);
    view = machine().read(now -> now).orElseThrow();
  }

  private FenceMachine machine() {
    if (machine == null) {
      FenceMachine fresh = new FenceMachine(dir.resolve("timeline-" + opened.size()), CLUSTER);
      opened.add(fresh);
      Io.run(fresh::reset);
      commands.forEach(command -> fresh.apply(0, command));
      machine = fresh;
    }
    return machine;
  }

  /** Closes every branch. */
  @Override
  public void close() {
    opened.forEach(FenceMachine::close);
  }

  private LogPosition replay(
      List<ByteString> log, Machine machine, Runnable atSnapshot, boolean allSnapshot)
      throws IOException {
    machine.reset();
    atSnapshot.run();
    log.forEach(command -> machine.apply(0, command));
    if (allSnapshot) {
      atSnapshot.run();
    }
    return new LogPosition(term, log.size());
  }

  private record Store(String name, View view, List<String> storeFiles, Directives orders)
      implements Chain {
    @Override
    public LogHead head() {
      return view.head();
    }

    @Override
    public LogHead headAt(long position) {
      return view.headAt(position);
    }

    @Override
    public List<Fence> fences(long after, int limit) {
      return view.fences(after, limit);
    }
  }
}
