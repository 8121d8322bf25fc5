package dev.cenotaph.hub;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.GuestSaga;
import dev.cenotaph.participant.Host;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store on one hub. It always has a gate, and has a saga while this hub is the one to sweep it.
 * Gate loop only, except where it says otherwise.
 */
final class Tenant {
  private static final Logger LOG = LoggerFactory.getLogger(Tenant.class);
  private static final long POLL_NANOS = Duration.ofSeconds(1).toNanos();

  /** One failed poll may be a connection that the store closed at that moment. */
  private static final int FAILURES_FOR_A_FAULT = 2;

  /** What a hub's stores share. {@code threads} never makes a task wait. */
  record Commons(
      String clusterId,
      Host host,
      Gate gate,
      StoreFiles files,
      Executor threads,
      Map<String, Loop> loops) {
    Commons(String clusterId, Host host, Gate gate, StoreFiles files, Executor threads) {
      this(clusterId, host, gate, files, threads, new ConcurrentHashMap<>());
    }

    /** A store keeps its loops for good, so it holds few threads, and its calls stay in order. */
    Loop loop(String store, String name) {
      return loops.computeIfAbsent(
          store + "/" + name, first -> new SerialLoop(threads, host.loop()));
    }

    Loop engineLoop(String store) {
      return loop(store, "engine");
    }
  }

  private final Commons commons;
  private final Host host;
  private final Identity identity;
  private final Sweeper.Setting setting;
  private final Consumer<Writes<?>> gate;
  private final UndatedRows undated;
  private final StoreReads reads;
  private final ObjectCalls objects;
  private final GuardDriver guards;
  private final MarkedStore.Opener directory;
  private final @Nullable Background background;
  private volatile HostedStore listed;

  private volatile @Nullable String trouble;
  private volatile boolean sweeping;
  private volatile boolean wanted;

  /** The incarnation that has the store. Null if there is none, or if it is blind. */
  private @Nullable Tenure tenure;

  private @Nullable GuestSaga saga;
  private boolean stopping;
  private boolean calling;
  private int failures;
  private long nextPollAt;
  private long nextTakeAt;

  Tenant(Commons commons, HostedStore listed, MarkedStore.Opener directory) {
    this.directory = directory;
    this.commons = commons;
    this.listed = listed;
    host = commons.host;
    identity =
        new Identity(
            commons.clusterId, new StoreSpec(listed.getName(), StoreKind.EXTERNAL, 1, null), 0);
    MarkedStore.Opener opener = () -> commons.files.open(listed.getName(), listed.getHosting());
    LongSupplier nanos = host.loop()::nanos;
    setting =
        new Sweeper.Setting(
            host.fences(),
            host::horizon,
            this::listed,
            opener,
            new Breaker(nanos),
            new Breaker(nanos));
    undated = new UndatedRows(host.fences(), listed);
    gate = host.gateFor(identity, write -> undecided((GateCall.Asked) write));
    reads =
        new StoreReads(
            StoreLevel.of(listed.getHosting()),
            opener,
            host.fences(),
            undated::possible,
            this::loop);
    guards = new GuardDriver(commons, listed.getName());
    objects = new ObjectCalls(opener, this::judge, commons.threads);
    nextTakeAt = nanos.getAsLong();
    background =
        commons.files.worksInBackground(listed.getHosting().getKind())
            ? new Background(this, commons, opener, listed.getName())
            : null;
    background().ifPresent(Background::start);
  }

  /** No write to a store that works in the background deletes an older row. */
  private boolean undecided(GateCall.Asked write) {
    return write.writer() == UndatedRows.Writer.HAS_REFUSED
        || (background == null
            && write.generation() > Generations.FIRST
            && undated.holdBack(write.subject(), write.writer()));
  }

  void update(HostedStore now) {
    listed = now;
    undated.update(now);
  }

  /** Any thread may call this, {@link #judge} and the other accessors. */
  HostedStore listed() {
    return listed;
  }

  Identity identity() {
    return identity;
  }

  CompletableFuture<List<GateCall.Verdict>> judge(List<GateCall.Asked> writes) {
    if (writes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    GateCall call = new GateCall(writes, undated::possible);
    gate.accept(call);
    return call.judged();
  }

  Optional<Background> background() {
    return Optional.ofNullable(background);
  }

  UndatedRows undated() {
    return undated;
  }

  /** Fails unless the store answers as one of this level. */
  CompletableFuture<?> tryLevel(StoreLevel level) {
    Hosting raised = listed.getHosting().toBuilder().setLevel(level.text()).build();
    return CompletableFuture.runAsync(
        () -> Io.run(() -> commons.files.open(listed.getName(), raised).reach(level)),
        loop("reach"));
  }

  /** False only if the store answers, and keeps no numbers for a local fence. */
  CompletableFuture<Boolean> mayFenceLocally() {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return setting.opener().open().as(GuardedStore.class).state().local() != null;
          } catch (StoreFailure notUpYet) {
            return true;
          }
        },
        loop("reach"));
  }

  GuardDriver guards() {
    return guards;
  }

  /** Opens whichever store is the directory. */
  MarkedStore.Opener directory() {
    return directory;
  }

  StoreReads reads() {
    return reads;
  }

  ObjectCalls objects() {
    return objects;
  }

  boolean sweeping() {
    return sweeping;
  }

  /** Whether this hub is still the one to sweep the store. */
  boolean responsible() {
    return wanted;
  }

  Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  Loop engineLoop() {
    return commons.engineLoop(listed.getName());
  }

  Loop loop(String name) {
    return commons.loop(listed.getName(), name);
  }

  /** Whether it has no saga left. */
  boolean idle() {
    return saga == null || saga.ended();
  }

  /** {@code responsible} says whether this hub is now the one to sweep the store. */
  void tick(boolean responsible) {
    wanted = responsible;
    if (saga != null && (saga.ended() || (tenure != null && !tenure.engine().held()))) {
      end();
    }
    long now = host.loop().nanos();
    if (!responsible) {
      handOver();
    } else if (calling || stopping) {
      return;
    } else if (tenure == null && now - nextTakeAt >= 0) {
      nextTakeAt = now + POLL_NANOS;
      take();
    } else if (tenure != null && now - nextPollAt >= 0) {
      nextPollAt = now + POLL_NANOS;
      poll(tenure);
    }
  }

  /** The store is retired, or another tenant takes this one's place. */
  void close() {
    tick(/* responsible= */ false);
    end();
    background().ifPresent(Background::end);
  }

  private void end() {
    if (saga != null) {
      saga.end();
    }
    if (tenure != null) {
      tenure.engine().end();
    }
    saga = null;
    guards.follow(null);
    tenure = null;
    stopping = false;
    sweeping = false;
  }

  private void handOver() {
    trouble = null;
    failures = 0;
    if (saga != null && !stopping) {
      stopping = true;
      saga.stop();
    }
  }

  private void poll(Tenure held) {
    call(
        () -> {
          held.checkHeld();
          return held;
        },
        still -> guards.advance());
  }

  private void take() {
    call(
        () -> {
          Tenure next = Tenure.of(this, setting);
          next.engine().shutOutEarlierWriters();
          return next;
        },
        next -> {
          end();
          LOG.info("This hub now sweeps {}", listed.getName());
          tenure = next;
          guards.follow(next.guards());
          saga = host.sweep(next);
          sweeping = true;
          // Stores that are taken together would otherwise all be polled in one tick.
          nextPollAt = host.loop().nanos() + ThreadLocalRandom.current().nextLong(POLL_NANOS);
        });
  }

  private void call(Io.Call<Tenure> action, Consumer<Tenure> succeeded) {
    calling = true;
    engineLoop()
        .execute(
            () -> {
              Runnable then = attempt(action, succeeded);
              host.loop()
                  .execute(
                      () -> {
                        calling = false;
                        if (wanted) {
                          then.run();
                        }
                      });
            });
  }

  private Runnable attempt(Io.Call<Tenure> action, Consumer<Tenure> succeeded) {
    try {
      Tenure result = action.call();
      return () -> {
        failures = 0;
        trouble = null;
        succeeded.accept(result);
      };
    } catch (IOException e) {
      return () -> failed(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      LOG.error("The connector of {} failed", listed.getName(), e);
      return () -> failed("its connector failed; see the hub's log");
    }
  }

  private void failed(String why) {
    if (++failures < FAILURES_FOR_A_FAULT) {
      return;
    }
    if (!why.equals(trouble)) {
      LOG.warn("Cannot use {}: {}", listed.getName(), why);
    }
    trouble = why;
    if (saga == null) {
      saga = host.report(Tenure.blind(this, setting));
    }
  }
}
