package dev.cenotaph.simulation.store;

import com.google.common.collect.Lists;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Environment;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.simulation.authority.SimLink;
import dev.cenotaph.simulation.store.StoreDisks.Logged;
import dev.cenotaph.simulation.world.Endpoint;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/**
 * The production {@link Participant} in a stand-in store. A write is answered once its log record
 * is synced and is applied later; a start replays the log; a replica replays its primary's.
 */
public final class StoreProcess implements Endpoint {
  private static final Duration UPKEEP = Duration.ofMillis(250);
  private static final Duration FOLLOW = Duration.ofMillis(100);

  private final World world;
  private final StoreHost host;
  private final Identity identity;
  private final StoreDisks disks;
  private final SimLoop inbox;
  private final SimLoop logLoop;
  private final SimLoop engineLoop;
  private final SimLoop readLoop;
  private final SimEngine engine;
  private Participant participant;
  private Condition lastCondition = Condition.STARTING;
  private CompletableFuture<Void> newestApplied = CompletableFuture.completedFuture(null);
  private int replayed;
  private boolean opening;

  StoreProcess(World world, StoreHost host, SimProcess process) {
    this.world = world;
    this.host = host;
    identity = host.identity();
    disks = host.disks();
    inbox = process.loop("network");
    logLoop = process.loop("log");
    engineLoop = process.loop("engine");
    readLoop = process.loop("reads");
    engine = new SimEngine(world, disks, host.ailments(), host.removedByPatrol());
    replayed = engine.applied();
    inbox.execute(this::start);
  }

  @Override
  public SimLoop inbox() {
    return inbox;
  }

  public StoreHost host() {
    return host;
  }

  public StoreDisks disks() {
    return disks;
  }

  public SimEngine engine() {
    return engine;
  }

  public Condition condition() {
    return participant == null ? Condition.STARTING : participant.condition();
  }

  long incarnation() {
    return participant == null ? 0 : participant.status().incarnation();
  }

  /** Whether a copy of its machine has taken its name while it still ran. */
  public boolean abandoned() {
    return host.abandoned().contains(this);
  }

  /** {@code served} runs at the moment that the gate lets any of the writes in. */
  public CompletableFuture<List<Verdict>> write(List<Row> writes, Runnable served) {
    Batch batch = new Batch(writes, served);
    participant.gate().write(batch);
    return batch.answer;
  }

  /** {@code served} runs at the moment that the gate lets the read in. */
  public CompletableFuture<List<Row>> read(String subject, Runnable served) {
    return participant
        .gate()
        .read(
            filter -> {
              served.run();
              return newestApplied.thenApplyAsync(
                  caughtUp ->
                      engine.rows().get(subject).stream()
                          .filter(row -> filter.shows(subject, row.generation()))
                          .toList(),
                  readLoop);
            });
  }

  /** Answers another node's barrier. */
  public void relay(BarrierRequest request, SimLoop caller, Consumer<BarrierReply> stream) {
    participant.relay(
        request,
        reply -> {
          world.count("state: relay answers" + (reply.getFencesCount() > 0 ? " with fences" : ""));
          world.network().reply(inbox, caller, () -> stream.accept(reply));
        });
  }

  private void start() {
    Environment env =
        new Environment(
            inbox.process()::loop,
            engineLoop,
            disks.fences,
            disks.spool,
            new SimLink(world.network(), inbox, host.authorities(), host.relay()),
            world.random(),
            new CompositeMeterRegistry());
    Custody custody = new SimCustody(world, engine, host).custody();
    participant =
        Participant.start(
            identity, host.settings(), env, new Participant.Storage(engine, engine, custody));
    engineLoop.every(UPKEEP, this::upkeep);
    if (host.primary() == null) {
      replay(replayed, logAfter(replayed));
    } else {
      logLoop.every(FOLLOW, this::follow);
    }
  }

  private void upkeep() {
    if (world.chance(0.2)) {
      engine.checkpoint();
    }
    if (condition() == Condition.SUPERSEDED && world.chance(0.5)) {
      inbox.process().kill();
    }
  }

  void noteCondition() {
    if (condition() != lastCondition) {
      lastCondition = condition();
      world.note("state: node is " + lastCondition, host, participant.status());
    }
  }

  private List<Logged> logAfter(int offset) {
    return List.copyOf(disks.log.subList(offset, disks.synced));
  }

  private void follow() {
    int offset = replayed;
    Network network = world.network();
    network.send(
        inbox,
        host.primary().address(),
        primary -> {
          // A real replica tells a log that was left behind by its epoch.
          if (!primary.abandoned()) {
            List<Logged> records = primary.logAfter(offset);
            network.reply(primary.inbox, inbox, () -> replay(offset, records));
          }
        });
  }

  private void replay(int offset, List<Logged> records) {
    if (offset != replayed) {
      return;
    }
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<Logged> part : Lists.partition(records, world.random().nextInt(1, 20))) {
      replayed += part.size();
      int through = replayed;
      done =
          participant
              .gate()
              .replay(
                  part.stream().map(Logged::row).toList(),
                  part.stream().mapToLong(Logged::fencePosition).max().orElseThrow(),
                  live -> {
                    if (live.size() < part.size()) {
                      world.count("state: replay refuses records");
                    }
                    return apply(live, through);
                  });
    }
    if (!opening) {
      opening = true;
      done.thenRun(participant::open);
    }
  }

  private CompletableFuture<Void> apply(List<Row> rows, int through) {
    newestApplied = CompletableFuture.runAsync(() -> engine.apply(rows, through), engineLoop);
    return newestApplied;
  }

  private final class Batch implements Writes<Row> {
    private final List<Row> writes;
    private final Runnable served;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final CompletableFuture<List<Verdict>> answer = new CompletableFuture<>();

    Batch(List<Row> writes, Runnable served) {
      this.writes = writes;
      this.served = served;
    }

    @Override
    public List<Row> writes() {
      return writes;
    }

    @Override
    public long bytes() {
      return 100L * writes.size();
    }

    @Override
    public CompletionStage<?> admit(List<Row> admitted, long fencePosition) {
      served.run();
      CompletableFuture<Void> stored = new CompletableFuture<>();
      logLoop.execute(
          () -> {
            admitted.forEach(row -> disks.log.add(new Logged(row, fencePosition)));
            int through = disks.log.size();
            logLoop.pause(world.between(0.2, 20));
            logLoop.execute(
                () -> {
                  disks.synced = through;
                  apply(admitted, through).thenAccept(stored::complete);
                  admitted.forEach(row -> give(new Verdict.Accepted(row, !abandoned())));
                });
          });
      return stored;
    }

    @Override
    public void refuse(Row write, Refused refused) {
      give(new Verdict.Declined(write, refused, StoreProcess.this));
    }

    @Override
    public void turnAway(List<Row> unjudged, String why) {
      world.count("state: write turned away: " + why);
      unjudged.forEach(row -> give(new Verdict.TurnedAway(row)));
    }

    private void give(Verdict verdict) {
      verdicts.add(verdict);
      if (verdicts.size() == writes.size()) {
        answer.complete(verdicts);
      }
    }
  }
}
