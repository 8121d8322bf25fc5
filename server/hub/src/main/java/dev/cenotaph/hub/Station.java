package dev.cenotaph.hub;

import com.google.common.base.Throwables;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Post;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.StampClock;
import dev.cenotaph.protocol.Ids;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A hub, as one run of a {@link BackgroundStore}'s task sees it. Thread-safe. */
class Station implements Post {
  private static final Set<String> NO_VERDICT = Set.of("unverified", "audit_pending");

  private final Background background;
  private final BackgroundStore store;
  private final FenceLog log;
  private final Semaphore wakes = new Semaphore(0);
  private volatile boolean open = true;

  Station(Background background, BackgroundStore store) {
    this.background = background;
    this.store = store;
    log = background.host().fences();
  }

  final BackgroundStore store() {
    return store;
  }

  /** It is called every second while the task runs. */
  void tick() {}

  void close() {
    open = false;
    wake();
  }

  final void wake() {
    wakes.release();
  }

  @Override
  public String name() {
    return background.tenant().listed().getName();
  }

  @Override
  public boolean open() {
    return open;
  }

  @Override
  public void rest(Duration time) throws InterruptedException {
    if (open && wakes.tryAcquire(time.toMillis(), TimeUnit.MILLISECONDS)) {
      wakes.drainPermits();
    }
    if (!open) {
      throw new InterruptedException();
    }
  }

  @Override
  public Fences horizon() {
    return through(background.host().horizon());
  }

  @Override
  public Optional<Fences> at(FencePoint point) {
    return point.liesOn(log) ? Optional.of(through(point.position())) : Optional.empty();
  }

  @Override
  public Fences barrier() throws StoreFailure {
    await(background.gate().read(CompletableFuture::completedFuture));
    return through(log.position());
  }

  @Override
  public Stamps stamps() {
    StampClock clock = background.host().stamps();
    return new Stamps(clock.stampMs(), through(clock.position()).point(), clock.lastStampMs());
  }

  @Override
  public List<Boolean> judge(List<Write> writes) throws StoreFailure {
    List<GateCall.Asked> asked = new ArrayList<>();
    for (Write write : writes) {
      asked.add(
          new GateCall.Asked(
              asked.size(),
              Ids.subject(write.subject()),
              write.generation(),
              UndatedRows.Writer.SPARES));
    }
    List<GateCall.Verdict> verdicts = await(background.tenant().judge(asked));
    if (verdicts.stream().anyMatch(one -> !one.accepted() && NO_VERDICT.contains(one.reason()))) {
      throw new StoreFailure("the hub cannot reach the authority");
    }
    return verdicts.stream().map(GateCall.Verdict::accepted).toList();
  }

  /** A tombstone that was acted on must outlast even the loss of the authority. */
  final Fences through(long position) {
    log.syncThrough(position);
    FencePoint point = FencePoint.at(position, log);
    return new FenceView(
        log, point, background.tenant().listed().getHosting(), this::mayRemoveUndated);
  }

  boolean mayRemoveUndated(long erasure) {
    return false;
  }

  private static <T> T await(CompletableFuture<T> answer) throws StoreFailure {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new StoreFailure(
          "the hub's gate gave no answer: " + Throwables.getRootCause(e).getMessage());
    }
  }
}
