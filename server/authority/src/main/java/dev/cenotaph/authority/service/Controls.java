package dev.cenotaph.authority.service;

import com.google.common.base.Strings;
import dev.cenotaph.authority.fences.ErasureIds;
import dev.cenotaph.authority.placement.Placement;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.Call;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.Newcomer;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.authority.state.v1.SweepControl;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Hosting;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes holds, tokens and the other controls. Calls throw and fail as {@link
 * Authority}'s do, and the caller has checked the syntax of what it passes.
 *
 * <p>The leader also ends the holds and grace periods that expire, and copies to the audit log any
 * events that their own requests did not. Both follow from the replicated state alone, so a new
 * leader carries on.
 */
public final class Controls {
  private static final Duration CHORES = Duration.ofMillis(250);

  /** Holds in force are kept in memory, at about 400 bytes each with a short reason. */
  private static final int MAX_HOLDS = 250_000;

  private final Loop loop;
  private final Replica replica;
  private final Access access;
  private final CallSender calls;
  private final Clocks clocks;
  private final GuardWaits guards;
  private final AtomicBoolean choresPlanned = new AtomicBoolean();
  private volatile @Nullable EventCopier audit;

  Controls(Loop loop, Replica replica, Access access, CallSender calls, Clocks clocks) {
    this.loop = loop;
    this.replica = replica;
    this.access = access;
    this.calls = calls;
    this.clocks = clocks;
    guards = new GuardWaits(loop, replica);
    replica.state().watch(this::planChores);
  }

  public GuardWaits guards() {
    return guards;
  }

  /** Names the audit log, which must store each event once however often it is given it. */
  public void auditTo(Function<List<Event>, CompletableFuture<Void>> log) {
    audit = new EventCopier(access, log);
    planChores();
  }

  /** Has the screen judge every change that a caller asks for, by any call. */
  public void screenWith(SubjectScreen screen) {
    calls.screenWith(screen);
  }

  /** Fails as a change that names these subjects would fail at the screen. */
  public CompletableFuture<Void> screen(List<String> subjects) {
    return calls.screen().check(subjects);
  }

  /** Applies a control once, and answers when a majority has it and the audit log shows it. */
  public CompletableFuture<Outcome> change(Control.Builder control, Requester caller) {
    return calls.send(of(control.setMaxHolds(MAX_HOLDS)), caller).thenCompose(this::onceAudited);
  }

  /**
   * Saves the outcome of a call whose changes depend on the state, so that its other sendings share
   * it. It gives the number that the first sending had, as the command of a key rotation does, or
   * fails with that sending's objection as a conflict.
   */
  public CompletableFuture<Long> remember(
      String call, long number, Requester caller, Optional<String> objection) {
    Change asked = Change.newBuilder().setCall(Call.newBuilder().setId(call)).build();
    Change.Builder change = Change.newBuilder().setRotateAfter(number);
    objection.ifPresent(change.getCallBuilder()::setObjection);
    return calls.send(asked, change, caller).thenApply(Outcome::getNumber);
  }

  /**
   * Sets a store's lease, or ends it with 0. The authority is told to expect the lease first, so
   * that no node holds one which unwitnessed disks could forget.
   */
  public CompletableFuture<Outcome> lease(String store, int seconds, Requester caller) {
    SweepControl.Builder order = SweepControl.newBuilder().setStore(store);
    Control.Builder expect = Control.newBuilder().setSweeps(order.setExpectLeaseS(seconds));
    Control.Builder set = Control.newBuilder().setSweeps(order.setLeaseS(seconds));
    return seconds == 0
        ? change(set, caller)
        : change(expect, caller).thenCompose(expected -> change(set, caller));
  }

  /** Cancels a batch, and answers once each of its requests shows that. */
  public CompletableFuture<Outcome> cancelBatch(long batch, Requester caller) {
    return change(
            Control.newBuilder().setBrakes(BrakeOrder.newBuilder().setCancelBatch(batch)), caller)
        .thenCompose(first -> goOnCancelling(batch, first));
  }

  /** Each step waits for its events, or other operators' changes would wait behind all of them. */
  private CompletableFuture<Outcome> goOnCancelling(long batch, Outcome last) {
    Control.Builder step =
        Control.newBuilder().setBrakes(BrakeOrder.newBuilder().setGoOnCancelling(batch));
    return last.getNumber() == 0
        ? CompletableFuture.completedFuture(last)
        : access
            .acknowledge(of(step).build())
            .thenCompose(this::onceAudited)
            .thenCompose(next -> goOnCancelling(batch, next));
  }

  /** Each sending has a hash of its own, and only the first one's token is created. */
  public CompletableFuture<Outcome> createToken(TokenChange.Builder creation, Requester caller) {
    Change.Builder change =
        of(Control.newBuilder().setCreateToken(creation).setMaxHolds(MAX_HOLDS));
    TokenChange.Builder same =
        TokenChange.newBuilder().setToken(creation.getToken().toBuilder().clearSha256());
    return calls
        .send(of(Control.newBuilder().setCreateToken(same)).build(), change, caller)
        .thenCompose(this::onceAudited);
  }

  /**
   * For a control that this node finds out of order. It fails with the objection as a conflict, and
   * so do its later sendings, unless an earlier one has had another outcome.
   */
  public CompletableFuture<Outcome> refuse(
      Control.Builder control, Requester caller, String objection) {
    Change asked = of(control.setMaxHolds(MAX_HOLDS)).build();
    Change.Builder change = asked.toBuilder();
    change.getCallBuilder().setObjection(objection);
    return calls.send(asked, change, caller).thenCompose(this::onceAudited);
  }

  public CompletableFuture<Outcome> change(Control.Builder control, String by) {
    return change(control, Requester.named(by));
  }

  /**
   * For a change that spares a subject from erasure, whose loss must never pass unnoticed. It fails
   * as unavailable, with the change in force, unless it is witnessed as an erasure must be.
   */
  public CompletableFuture<Outcome> confirmed(Outcome outcome, String what) {
    return access
        .vouchFor(outcome.getMark(), what + " is in force")
        .thenApply(witnessed -> outcome);
  }

  /** Like {@link Authority#register}, for a store that the nodes' configuration lacks. */
  public CompletableFuture<Void> register(StoreSpec store, Newcomer newcomer, Requester caller) {
    Change.Builder change = Bootstrap.registration(store);
    change
        .getRegisterBuilder()
        .setNewcomer(newcomer)
        .setPrimary(Strings.nullToEmpty(store.primary()));
    return calls.send(change, caller).thenAccept(outcome -> {});
  }

  public CompletableFuture<Void> register(StoreSpec store, Newcomer newcomer, String by) {
    return register(store, newcomer, Requester.named(by));
  }

  /** Registers a store that the hubs serve. */
  public CompletableFuture<Void> host(String store, Hosting hosting, Requester caller) {
    return calls
        .send(Change.newBuilder().setRegister(Placement.ofHosted(store, hosting)), caller)
        .thenAccept(outcome -> {});
  }

  /** Registers the copies that a store lacks, and answers once the audit log shows them. */
  public CompletableFuture<Void> raise(StoreSpec store, Newcomer nodes, Requester caller) {
    Change.Builder change =
        Change.newBuilder().setAddCopies(Placement.of(store).setNewcomer(nodes));
    return calls.send(change, caller).thenCompose(this::onceAudited).thenAccept(outcome -> {});
  }

  public CompletableFuture<Void> raise(StoreSpec store, Newcomer nodes, String by) {
    return raise(store, nodes, Requester.named(by));
  }

  /** Adds or drains a node, or orders or abandons moves, and answers once that is audited. */
  public CompletableFuture<Void> move(MoveOrder order, Requester caller) {
    return calls
        .send(Change.newBuilder().setMove(order), caller)
        .thenCompose(this::onceAudited)
        .thenAccept(outcome -> {});
  }

  /** Begins a split, and answers once that is audited. */
  public CompletableFuture<Void> split(SplitStep step, Requester caller) {
    return calls
        .send(Change.newBuilder().setSplit(step), caller)
        .thenCompose(this::onceAudited)
        .thenAccept(outcome -> {});
  }

  /** Gives the number of signing keys that the first sending of a call to rotate them found. */
  public CompletableFuture<Long> rotateAfter(long keysFound, Requester caller) {
    Change asked = Change.newBuilder().setRotateAfter(0).build();
    return calls
        .send(asked, asked.toBuilder().setRotateAfter(keysFound), caller)
        .thenApply(Outcome::getNumber);
  }

  /** Gives the position at which the fence log ended when anyone first gave this key. */
  public CompletableFuture<Long> pinPosition(String key) {
    Requester anyone = new Requester("", "", key, OptionalLong.empty(), () -> {});
    return read(View::position).thenCompose(now -> remember("pin", now, anyone, Optional.empty()));
  }

  /** Completes once all that this node has applied may be called acknowledged, or fails. */
  public CompletableFuture<Void> onceWitnessed() {
    return read(view -> view.controls().saved().getMark().getNumber())
        .thenCompose(access::onceWitnessed);
  }

  /**
   * Makes a mark, and waits for the witnesses that are up. They then expose any disks from before
   * the call, though only the audit log may have changed since.
   */
  public CompletableFuture<?> markNow() {
    return access.acknowledge(of(Control.newBuilder().setAudited(0)).build());
  }

  /** The witnesses that a confirmation of the holds could stand in for now. */
  public SortedSet<String> missingWitnesses() {
    return access.missingWitnesses();
  }

  public CompletableFuture<Void> delivered(Deliveries more) {
    return access
        .commit(of(Control.newBuilder().setDelivered(more)).build())
        .thenAccept(outcome -> {});
  }

  /** Reads all that was acknowledged before the call. The reader must be quick. */
  public <T> CompletableFuture<T> read(Function<View, T> reader) {
    return access.read(reader);
  }

  /** Like {@link #read}, but it also answers from disks that are or may be old. Only for status. */
  public <T> CompletableFuture<T> readUnchecked(Function<View, T> reader) {
    return access.readUnchecked(reader);
  }

  /** They change only in a recovery, so this node's own state will do. */
  public ErasureIds ids() {
    return replica.read(View::ids).orElseThrow(UnavailableException::loadingSnapshot);
  }

  /** False after a start of the whole authority, until the store nodes have vouched for it. */
  public boolean cleared() {
    return access.cleared();
  }

  /** Reads this node's own state, which may be behind or not yet acknowledged. */
  public <T> Optional<T> peek(Function<View, T> reader) {
    return replica.read(reader);
  }

  public boolean leads() {
    return access.ready() && replica.group().leads();
  }

  /** Gives the result once every event so far is in the audit log. */
  public <T> CompletableFuture<T> onceAudited(T result) {
    EventCopier copier = audit;
    return copier == null
        ? CompletableFuture.completedFuture(result)
        : copier.copied().thenApply(done -> result);
  }

  private void planChores() {
    // This reads the state directly and not through the replica, because a node that is still
    // catching up must already schedule the check.
    boolean any = replica.state().read(view -> expiryMs(view) != 0 || unaudited(view)).orElse(true);
    if (any && !choresPlanned.getAndSet(true)) {
      loop.schedule(CHORES, this::doChores);
    }
  }

  private void doChores() {
    CompletableFuture<?> work = CompletableFuture.completedFuture(null);
    if (leads()) {
      long expiryMs = peek(Controls::expiryMs).orElse(0L);
      work =
          CompletableFuture.allOf(
              expiryMs == 0 ? work : expire(expiryMs),
              peek(this::unaudited).orElse(false) ? onceAudited(true) : work);
    }
    work.whenComplete(
        (done, failure) -> {
          choresPlanned.set(false);
          planChores();
        });
  }

  /**
   * The end of a hold or a grace period may start an erasure, so the leader's clock alone does not
   * decide it.
   */
  private CompletableFuture<?> expire(long dueMs) {
    Change.Builder change = of(Control.newBuilder().setExpire(true)).setBy("expiry");
    return clocks
        .reached(dueMs)
        .thenCompose(
            agreed ->
                agreed
                    .map(
                        atMs ->
                            clocks
                                .date(change.setAgreedAtMs(atMs))
                                .thenCompose(dated -> access.commit(dated.build())))
                    .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  private boolean unaudited(View view) {
    return audit != null
        && view.controls().saved().getAudited() < view.controls().saved().getEvents();
  }

  private static long expiryMs(View view) {
    return LongStream.of(
            view.controls().holds().nextExpiryMs(), view.controls().brakes().nextDueMs())
        .filter(atMs -> atMs != 0)
        .min()
        .orElse(0);
  }

  private static Change.Builder of(Control.Builder control) {
    return Change.newBuilder().setControl(control);
  }
}
