package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.audit.AuditShipper;
import dev.cenotaph.participant.calls.GuardReports;
import dev.cenotaph.participant.calls.ReceiptBatches;
import dev.cenotaph.participant.gate.Judge;
import dev.cenotaph.participant.maintenance.PatrolBudget;
import dev.cenotaph.participant.saga.PassPace;
import dev.cenotaph.protocol.v1.ActiveHolds;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.HoldsAsked;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.StartReply;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets many stores share one node's fence log, barrier, gate, witness and audit spool. Each such
 * {@link Guest} has its own incarnation, saga and receipts, which cost no thread and no copy of the
 * fences. Only for the gate's {@link #loop}, except where it says otherwise.
 *
 * <p>The guests run on a loop of their own, so that no write waits behind hundreds of sagas.
 *
 * <p>Several hosts may judge one guest's writes. So a guest's saga goes only as far as the {@link
 * #horizon}, and once it sweeps a subject, every host refuses that subject's writes.
 */
public final class Host {
  /** A guest's timers are coarse, and there may be hundreds of guests. */
  private static final int NODE_TICKS_PER_TICK = 4;

  final Loop sagas;
  final PassPace passes;
  final PatrolBudget patrols;
  final ReceiptBatches receipts;
  private final GuardReports guards;
  private final Wiring node;
  private final Environment env;
  private final Set<GuestSaga> guests = new CopyOnWriteArraySet<>();
  private Consumer<Directives> listener = directives -> {};
  private Runnable beforeSweeps = () -> {};
  private Directives directives = Directives.getDefaultInstance();
  private volatile long horizon;
  private volatile StampClock stamps = StampClock.NONE;
  private volatile boolean serving;
  private long ticks;

  /** The horizon, once the directives that came with it have been heard. */
  private volatile long offered;

  /** The same, for the sagas' loop. Whatever directives it reads afterwards are no older. */
  private long sweepsThrough;

  private final Runnable advanceGuests;
  private final Runnable tickGuests;

  Host(Wiring node, Environment env) {
    this.node = node;
    this.env = env;
    sagas = env.loops().apply("sagas");
    advanceGuests = forEachGuest(GuestSaga::advance);
    tickGuests = forEachGuest(GuestSaga::tick);
    passes = new PassPace(sagas);
    patrols = new PatrolBudget(sagas, passes);
    guards = new GuardReports(env.link(), node.calls);
    receipts = new ReceiptBatches(sagas, node.loop, env.link(), node.calls, guests::size);
    node.barrier.followMajority();
  }

  /** Any thread may call. */
  public Loop loop() {
    return node.loop;
  }

  /** Any thread may read it. */
  public FenceLog fences() {
    return node.fences;
  }

  /** How far a majority of the authority is known to have applied the log. Any thread may call. */
  public long horizon() {
    return horizon;
  }

  /** Any thread may call. */
  public StampClock stamps() {
    return stamps;
  }

  /** Sets what runs when the horizon or the directives have changed, ahead of the sagas. */
  public void beforeSweeps(Runnable task) {
    node.loop.checkOnLoop();
    beforeSweeps = task;
  }

  public void reportGuards(GuardReport.Store news) {
    node.loop.checkOnLoop();
    guards.send(news);
  }

  /** Any thread may call. It asks until a member answers, or the caller completes the result. */
  public CompletableFuture<ActiveHolds> activeHolds(HoldsAsked asked) {
    CompletableFuture<ActiveHolds> answer = new CompletableFuture<>();
    node.loop.execute(
        () ->
            node.calls.call(
                member -> env.link().activeHolds(member, asked),
                () -> !answer.isDone(),
                answer::complete));
    return answer;
  }

  /** Sets who hears the node's directives. They are heard before any request passes under them. */
  public void listen(Consumer<Directives> newListener) {
    node.loop.checkOnLoop();
    listener = newListener;
    listener.accept(directives);
  }

  /**
   * The node's {@link Gate#write}, with refusals audited under a guest's name. Any thread may use
   * the result.
   *
   * @param undecided says of a write with the right generation that it must be refused as
   *     unverified
   */
  public Consumer<Writes<?>> gateFor(Identity guest, Predicate<Claim> undecided) {
    node.loop.checkOnLoop();
    AuditShipper audit = node.auditFor(guest, env.random().nextLong(), env.link());
    return node.gate.judgedBy(new Judge(node.fences, undecided), audit);
  }

  /** Starts an incarnation of a guest whose engine has shut out earlier writers. */
  public GuestSaga sweep(Guest guest) {
    return start(guest, /* blind= */ false);
  }

  /** Starts an incarnation that only reports the faults of a guest that cannot be taken over. */
  public GuestSaga report(Guest guest) {
    return start(guest, /* blind= */ true);
  }

  private GuestSaga start(Guest guest, boolean blind) {
    node.loop.checkOnLoop();
    GuestSaga saga = new GuestSaga(this, node, env, guest, blind);
    guests.add(saga);
    saga.start();
    return saga;
  }

  boolean serving() {
    return serving;
  }

  /** Only for the sagas' loop. */
  long sweepsThrough() {
    return sweepsThrough;
  }

  /** Gives a trigger that queues the step for every guest, unless it is queued already. */
  private Runnable forEachGuest(Consumer<GuestSaga> step) {
    AtomicBoolean queued = new AtomicBoolean();
    return () -> {
      if (!queued.getAndSet(true)) {
        sagas.execute(
            () -> {
              queued.set(false);
              sweepsThrough = offered;
              guests.forEach(step);
            });
      }
    };
  }

  void forget(GuestSaga saga) {
    guests.remove(saga);
  }

  /** The guests' sagas, as the node's life cycle drives them. */
  final class Work implements NodeWork {
    /**
     * Barriers pass hundreds of times a second, so the guests hear only of those that bring news.
     */
    @Override
    public void beforeAdmitting(boolean nowServing) {
      long applied = node.barrier.appliedByMajority();
      boolean newOrders = node.barrier.directives().getVersion() != directives.getVersion();
      boolean news = newOrders || applied > horizon || nowServing != serving;
      serving = nowServing;
      horizon = Math.max(horizon, applied);
      stamps = node.barrier.stamps();
      if (newOrders) {
        directives = node.barrier.directives();
        listener.accept(directives);
      }
      if (news) {
        beforeSweeps.run();
        offered = horizon;
        advanceGuests.run();
      }
    }

    @Override
    public void tick(boolean nowServing, Directives latest) {
      if (++ticks % NODE_TICKS_PER_TICK == 0) {
        tickGuests.run();
      }
    }

    /**
     * A recovered authority may have forgotten what the guests confirmed, so each starts afresh.
     */
    @Override
    public void rejoin(StartReply record, Incarnation self) {
      guests.forEach(GuestSaga::end);
    }
  }
}
