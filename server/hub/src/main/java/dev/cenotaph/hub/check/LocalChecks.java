package dev.cenotaph.hub.check;

import static dev.cenotaph.hub.check.Deployment.TOMBSTONE;
import static dev.cenotaph.hub.check.Deployment.require;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.FenceModes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** The checks of a service that offers a local fence. They run in order, and end at the gate. */
final class LocalChecks {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration TO_BEGIN = Duration.ofMillis(300);
  private static final int HOLD_MS = 1200;
  private static final int RACES = 100;
  private static final int WRITERS = 4;
  private static final int TRIES = 3;

  /**
   * Far longer than the gap between a writer's calls, and shorter than a sweep waits for a lock.
   */
  private static final List<Integer> BUSY_HOLDS_MS = List.of(610, 730, 870, 1010, 1130, 1270);

  private final Deployment target;
  private long epoch;
  private long guarded;

  LocalChecks(Deployment target) {
    this.target = target;
  }

  /** An earlier run may have been cut short. */
  void beginAtTheGate() throws StoreFailure {
    GuardedStore.Local found = target.service.state().local();
    if (found != null) {
      epoch = found.epoch();
      guarded = found.guarded();
      if (FenceModes.isLocal(epoch)) {
        changeMode();
      }
    }
  }

  Map<String, Io.Action> all() {
    Map<String, Io.Action> checks = new LinkedHashMap<>();
    if (epoch != 0) {
      checks.put("local fence: vouching", this::vouching);
      checks.put("local fence: dead gate", this::deadGate);
      checks.put("local fence: reopening", this::reopening);
      checks.put("local fence: open transactions", this::openTransactions);
      checks.put("local fence: busy subject", this::busySubject);
      checks.put("local fence: races", this::races);
      checks.put("local fence: restoring", this::restoring);
      checks.put("local fence: back to the gate", this::backToTheGate);
    }
    return checks;
  }

  private void vouching() throws IOException {
    changeMode();
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
    require(asksGate(), "a write skipped the gate before a hub had vouched for the database");
    target.gate.needs = guarded;
    soon(() -> !asksGate(), "writes still ask the gate after a hub has vouched for the database");
  }

  private void deadGate() throws IOException {
    PlayedGate.Subject subject = target.newSubject();
    subject.status = 503;
    require(target.write(subject, 1, 0) == 200, "a write failed for want of the gate");
    require(target.shown(subject) > 0, "a read showed nothing for want of the gate");
    subject.generation = TOMBSTONE;
    target.send(target.nextCall(0, TOMBSTONE, subject));
    require(target.shown(subject) == 0, "rows under a tombstone's guard are shown");
    for (long generation : List.of(1L, TOMBSTONE)) {
      require(target.write(subject, generation, 0) == 409, "the guard did not refuse a write");
    }
    soon(() -> subject.handedIn.get() >= 2, "the guard's refusals are not handed in");
  }

  /** The subject has no rows, since kept ones would rightly stop its reopening. */
  private void reopening() throws IOException {
    PlayedGate.Subject subject = target.newSubject();
    target.erase(subject);
    require(target.write(subject, 3, 0) == 409, "a write raised the guard without the gate");
    subject.generation = 3;
    require(target.write(subject, 3, 0) == 200, "a reopened subject's write was refused");
    subject.status = 503;
    require(target.write(subject, 3, 0) == 200, "a reopened subject's writes all need the gate");
    require(target.write(subject, 1, 0) == 409, "a write from before the erasure was not refused");
  }

  private void openTransactions() throws StoreFailure {
    for (PlayedGate.Subject subject : List.of(target.newSubject(), written())) {
      CompletableFuture<Integer> write = target.startWrite(subject, HOLD_MS);
      Uninterruptibles.sleepUninterruptibly(TO_BEGIN);
      target.erase(subject);
      write.join();
      target.requireErased(subject, "from a transaction that was open during the sweep");
    }
  }

  /** One sweep may get through by luck, if the service stalls and its writers all end together. */
  private void busySubject() throws StoreFailure {
    if (sharesGuard(written())) {
      sweepAmongWriters(written());
      sweepAmongWriters(written());
    }
  }

  /** The writers' transactions overlap, so there is no moment at which none has the guard. */
  private void sweepAmongWriters(PlayedGate.Subject subject) throws StoreFailure {
    AtomicBoolean over = new AtomicBoolean();
    List<CompletableFuture<?>> writers = new ArrayList<>();
    for (int holdMs : BUSY_HOLDS_MS) {
      writers.add(target.aside(() -> keepWriting(subject, holdMs, over)));
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(HOLD_MS));
    try {
      target.erase(subject);
    } catch (StoreFailure e) {
      throw new StoreFailure("a sweep starves behind the writers that share a guard");
    } finally {
      over.set(true);
      writers.forEach(CompletableFuture::join);
    }
    target.requireErased(subject, "from its busy writers");
  }

  /** Two writes that take turns need both their pauses, so no delay makes them seem to share. */
  private boolean sharesGuard(PlayedGate.Subject subject) throws StoreFailure {
    for (int i = 0; i < TRIES; i++) {
      Stopwatch both = Stopwatch.createStarted();
      CompletableFuture<Integer> other = target.startWrite(subject, HOLD_MS);
      List<Integer> statuses = List.of(target.write(subject, 1, HOLD_MS), other.join());
      if (statuses.equals(List.of(200, 200)) && both.elapsed().toMillis() < 1.9 * HOLD_MS) {
        return true;
      }
    }
    return false;
  }

  private boolean keepWriting(PlayedGate.Subject subject, int holdMs, AtomicBoolean over)
      throws StoreFailure {
    while (!over.get() && target.write(subject, 1, holdMs) == 200) {
      // Each write is its own pause.
    }
    return true;
  }

  private void races() throws StoreFailure {
    RaceTiming timing = new RaceTiming(new Random());
    for (int race = 0; race < RACES; race++) {
      PlayedGate.Subject subject = race % 2 == 0 ? target.newSubject() : written();
      List<CompletableFuture<Integer>> writes = new ArrayList<>();
      for (int i = 0; i < WRITERS; i++) {
        long delayNanos = timing.nextDelayNanos();
        int holdMs = i % 2;
        writes.add(
            target.aside(
                () -> {
                  LockSupport.parkNanos(delayNanos);
                  return target.write(subject, 1, holdMs);
                }));
      }
      Stopwatch sweeping = Stopwatch.createStarted();
      target.erase(subject);
      Duration sweep = sweeping.elapsed();
      timing.ended(writes.stream().map(CompletableFuture::join).toList().contains(200), sweep);
      target.requireErased(subject, "after a race with writers that share its guard");
    }
  }

  private void restoring() throws IOException {
    require(target.test("backup", Map.of()).status() == 200, "/test/backup failed");
    guarded++;
    save();
    target.gate.needs = guarded;
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    require(target.test("restore", Map.of()).status() == 200, "/test/restore failed");
    soon(this::asksGate, "the guards are trusted after their progress has gone back");
    save();
    soon(() -> !asksGate(), "the guards are not trusted again after a hub has vouched for them");
  }

  private void backToTheGate() throws StoreFailure {
    changeMode();
    require(asksGate(), "a write skipped the gate after the epoch had changed");
  }

  private void changeMode() throws StoreFailure {
    epoch++;
    save();
  }

  private void save() throws StoreFailure {
    target.local = new GuardedStore.Local(epoch, guarded);
    target.send(target.nextCall(0, TOMBSTONE));
    GuardedStore.Local shown = target.service.state().local();
    require(
        shown != null && shown.epoch() == epoch && shown.guarded() == guarded,
        "/state does not show the local fence's numbers that /erase was given");
  }

  private PlayedGate.Subject written() throws StoreFailure {
    PlayedGate.Subject subject = target.newSubject();
    int status = target.write(subject, 1, 0);
    require(status == 200, "a live subject's write was answered " + status);
    return subject;
  }

  private boolean asksGate() throws StoreFailure {
    return written().accepted.availablePermits() > 0;
  }

  private static void soon(Io.Call<Boolean> holds, String otherwise) throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    while (!holds.call()) {
      require(waited.elapsed().compareTo(PATIENCE) < 0, otherwise);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }
}
