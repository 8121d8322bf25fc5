package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.participant.calls.ClosableLoop;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.maintenance.FreshFences;
import dev.cenotaph.participant.maintenance.Maintenance;
import dev.cenotaph.participant.saga.ProgressMark;
import dev.cenotaph.participant.saga.SweepPass;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a {@link Guest}. It commits its start under the guest's own name, and then
 * runs the same saga and maintenance as any node, on the host's fences. Any thread may call its
 * public methods, and the rest are for the sagas' loop.
 *
 * <p>An incarnation whose store could not be taken over is <em>blind</em>. It does not know the
 * store's progress, so it takes the authority's word for it, and can only report failures.
 */
public final class GuestSaga {

  private final Host host;
  private final Wiring node;
  private final Environment env;
  private final Guest guest;
  private final SweepPass.Tools tools;
  private final ClosableLoop loop;

  /** Where it uses the link and the barrier. */
  private final ClosableLoop gate;

  private final AuthorityCalls calls;
  private final KeptHistory history;
  private final long bootId;
  private final boolean blind;
  private final List<CompletableFuture<?>> announcements = new ArrayList<>();
  private @Nullable CopySaga work;

  GuestSaga(Host host, Wiring node, Environment env, Guest guest, boolean blind) {
    this.host = host;
    this.node = node;
    this.env = env;
    this.guest = guest;
    this.blind = blind;
    bootId = env.random().nextLong();
    var storage = new Participant.Storage(guest.engine(), guest.verifier(), null);
    loop = new ClosableLoop(host.sagas);
    gate = new ClosableLoop(node.loop);
    history = new KeptHistory(loop);
    int members = env.link().members();
    calls = new AuthorityCalls(gate, env.link(), env.random().nextInt(members));
    tools =
        node.toolsFor(
            guest.identity(),
            storage,
            new Worker(guest.engineLoop(), loop),
            guest::newLoop,
            guest.keepsNewerRows());
  }

  void start() {
    guest.announceWith(this::announce);
    loop.execute(this::introduce);
  }

  private void introduce() {
    if (!readsProgress()) {
      incarnate(introduction().setBlind(true).build());
    } else {
      tools
          .engineWorker()
          .call(
              guest.engine()::progress,
              own -> incarnate(introduction().setSealed(true).setProgress(own.toMessage()).build()),
              error -> end());
    }
  }

  private boolean readsProgress() {
    return !blind && guest.keepsProgress();
  }

  /** It is called on the store's own loops. */
  private Set<Long> announce(StoreCalls said) throws IOException {
    CompletableFuture<ReceiptReply> reply = new CompletableFuture<>();
    host.sagas.execute(
        () -> {
          if (work == null || ended()) {
            reply.cancel(false);
            return;
          }
          announcements.add(reply);
          work.receipts()
              .ask(
                  Observation.newBuilder().setCalls(said),
                  answer -> {
                    reply.complete(answer);
                    announcements.removeIf(CompletableFuture::isDone);
                  });
        });
    try {
      return Set.copyOf(reply.join().getSparedList());
    } catch (CancellationException e) {
      throw new IOException("This hub no longer sweeps the store", e);
    }
  }

  /** Whether the incarnation is over, because it was ended, replaced or refused. */
  public boolean ended() {
    return loop.closed();
  }

  /**
   * Ends it once the authority has its counts of rows, so that the next incarnation can use them.
   */
  public void stop() {
    loop.execute(
        () -> {
          if (work == null || blind) {
            end();
          } else {
            work.saga().stop(this::end);
          }
        });
  }

  /** Ends it now. A call to the store that is under way goes on, and its result is dropped. */
  public void end() {
    loop.close();
    gate.close();
    host.sagas.execute(() -> announcements.forEach(waiting -> waiting.cancel(false)));
    host.forget(this);
  }

  private StartRequest.Builder introduction() {
    Identity identity = guest.identity();
    return StartRequest.newBuilder()
        .setClusterId(identity.clusterId())
        .setNode(identity.node())
        .setShards(identity.heldModulus())
        .setShard(identity.shard())
        .setLevel(guest.level().text())
        .setBootId(bootId);
  }

  private void incarnate(StartRequest request) {
    gate.execute(
        () ->
            calls.call(
                member -> env.link().start(member, request),
                reply -> loop.execute(() -> started(request, reply))));
  }

  private void started(StartRequest request, StartReply reply) {
    switch (reply.getStanding()) {
      case CURRENT -> inherit(reply, () -> resume(request, reply));
      case SUPERSEDED -> replace(request.toBuilder().setReplaces(reply.getIncarnation()).build());
      default -> end();
    }
  }

  /** One that has lost the store must not depose its successor, and show older progress than it. */
  private void replace(StartRequest request) {
    if (blind) {
      incarnate(request);
    } else {
      tools.engineWorker().run(guest::checkHeld, () -> incarnate(request), error -> end());
    }
  }

  private void inherit(StartReply record, Runnable then) {
    RememberedEngine remembered = guest.engine().asRemembered().orElse(null);
    if (!blind && remembered != null) {
      tools
          .engineWorker()
          .run(
              () -> remembered.inherit(record.getCustody().getHistory(), history),
              then,
              error -> end());
    } else {
      then.run();
    }
  }

  private void resume(StartRequest request, StartReply record) {

    Positions saved =
        record.getForeignProgress() ? Positions.NONE : Positions.from(request.getProgress());
    Positions confirmed = Positions.from(record.getConfirmed());
    Positions own = readsProgress() ? saved : confirmed;
    if (own.isEmpty() && confirmed.isEmpty()) {
      // Earlier incarnations may all have been blind, so a store with no progress has lost nothing.
      own = ProgressMark.OWNER.with(own, 1);
    }
    var setting =
        new CopySaga.Setting(
            guest.identity(),
            tools,
            (receipt, answered) -> host.receipts.send(loop, receipt.get(), answered),
            new Maintenance.Upkeep(guest.scan(), null, guest::faults),
            guest::newLoop,
            this::answered,
            this::advance);
    tools.counts().opened();
    work = CopySaga.resume(node.fences, this::withFreshFences, env, setting, own, record);
    history.begin(work.receipts());
    work.maintenance().share(host.patrols);
    work.saga()
        .limit(
            () -> Math.min(host.sweepsThrough(), guest.horizon()), host.passes, guest.joinedAt());
    if (guest.horizon() < Long.MAX_VALUE) {
      // It may need days for the erasures from before it joined, and must be patrolled meanwhile.
      work.saga().excuse(work.saga().quarantine().minus(confirmed));
    }
    // Its owner ends it on that loop, so it cannot begin after its end.
    gate.execute(() -> guest.begin(ProgressMark.withoutAny(confirmed)));
    tick();
  }

  private void withFreshFences(Runnable task) {
    gate.execute(() -> new FreshFences(node.barrier, gate).execute(() -> loop.execute(task)));
  }

  private void answered(Standing standing) {
    if (standing != Standing.CURRENT) {
      end();
    }
    advance();
  }

  void advance() {
    if (work != null && !ended() && !blind && host.serving()) {
      work.saga().advance(guest.directives());
    }
  }

  void tick() {
    if (work == null || ended() || !host.serving()) {
      return;
    }
    if (work.receipts().turnedAway()) {
      end();
      return;
    }
    work.maintenance().survey();
    advance();
    if (!blind && !work.saga().quarantined()) {
      work.maintenance().tick(guest.directives());
    }
  }
}
