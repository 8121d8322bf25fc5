package dev.cenotaph.hub.check;

import static dev.cenotaph.hub.check.Deployment.TOMBSTONE;
import static dev.cenotaph.hub.check.Deployment.require;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The checks in which writes overlap a sweep. */
record RaceChecks(Deployment target) {
  private static final int RACES = 300;
  private static final int WRITERS = 4;
  private static final int TRIES = 3;

  /** Time for a write that has its verdict to reach its pause. */
  private static final Duration TO_BEGIN = Duration.ofMillis(300);

  /** Shorter than the 2 s for which a sweep waits for a lock, and much longer. */
  private static final int HOLD_MS = 1800;

  private static final int LONG_HOLD_MS = 6000;

  void heldVerdicts() throws StoreFailure {
    for (PlayedGate.Subject subject : List.of(target.newSubject(), target.knownSubject())) {
      subject.release = new CompletableFuture<>();
      CompletableFuture<Integer> write = target.startAcceptedWrite(subject, 0);
      target.erase(subject);
      subject.release.complete(null);
      int status = write.join();
      target.requireErased(subject, "from a write that got its verdict late");
      require(
          status == 409, "a write that met a higher guard was answered " + status + ", not 409");
      require(
          subject.refused.get() > 0,
          "a write that met a higher guard did not ask the gate again, so its refusal is not on record");
    }
  }

  void openTransactions() throws StoreFailure {
    for (boolean known : List.of(false, true)) {
      // A write that the sweep has overtaken was not open during it, and shows nothing.
      boolean committed = false;
      for (int i = 0; i < TRIES && !committed; i++) {
        PlayedGate.Subject subject = known ? target.knownSubject() : target.newSubject();
        CompletableFuture<Integer> write = open(subject, HOLD_MS);
        target.erase(subject);
        committed = write.join() == 200;
        target.requireErased(subject, "from a transaction that was open during the sweep");
      }
    }
  }

  void lockTimeout() throws StoreFailure {
    PlayedGate.Subject subject = target.knownSubject();
    GuardedStore.Erase call = target.nextCall(1000, TOMBSTONE, subject);
    CompletableFuture<Integer> write = open(subject, LONG_HOLD_MS);
    Stopwatch waited = Stopwatch.createStarted();
    boolean swept = succeeds(call);
    boolean inTime = waited.elapsed().toMillis() < LONG_HOLD_MS - 1000;
    write.join();
    require(inTime || !swept, "/erase waited for an open write for longer than 2 s");
    require(
        swept || target.service.state().mark().equals(call.expect()),
        "a call that failed still changed the mark");
  }

  /** A sweep that waits for one subject has deleted another's rows, and holds their locks. */
  void neighbours() throws StoreFailure {
    boolean oneWriterAtATime = true;
    for (int i = 0; i < TRIES && oneWriterAtATime; i++) {
      oneWriterAtATime = !neighbourPasses(/* sweeping= */ false);
    }
    // One write may pass only because its sweep was late.
    int passed = 0;
    for (int i = 0; i < TRIES + 2 && !oneWriterAtATime; i++) {
      if (neighbourPasses(/* sweeping= */ true) && ++passed == 2) {
        return;
      }
    }
    require(
        oneWriterAtATime,
        "a sweep blocks the writes of another subject. In MySQL, sweep at READ COMMITTED");
  }

  private boolean neighbourPasses(boolean sweeping) throws StoreFailure {
    PlayedGate.Subject stem = target.newSubject();
    PlayedGate.Subject swept = target.beside(stem, "a");
    PlayedGate.Subject busy = target.beside(stem, "b");
    target.store(swept, 1);
    target.store(busy, 1);
    GuardedStore.Erase call = target.nextCall(1000, TOMBSTONE, swept, busy);
    CompletableFuture<Integer> write = open(busy, HOLD_MS);
    CompletableFuture<Boolean> sweep = target.aside(() -> sweeping && succeeds(call));
    // A sweep has more statements to run than a write before it holds its locks.
    Uninterruptibles.sleepUninterruptibly(TO_BEGIN.multipliedBy(2));
    CompletableFuture<Integer> neighbour = target.startWrite(target.beside(stem, "a0"), 0);
    neighbour.join();
    // A write that had to wait ends at about the same moment as the one that it waited for.
    Uninterruptibles.sleepUninterruptibly(TO_BEGIN);
    boolean passed = !write.isDone();
    write.join();
    sweep.join();
    return passed;
  }

  void races() throws StoreFailure {
    RaceTiming timing = new RaceTiming(new Random());
    for (int race = 0; race < RACES; race++) {
      PlayedGate.Subject subject = race % 2 == 0 ? target.newSubject() : target.knownSubject();

      subject.release = new CompletableFuture<>();
      List<CompletableFuture<Integer>> writes = new ArrayList<>();
      for (int i = 0; i < WRITERS; i++) {
        writes.add(target.startAcceptedWrite(subject, i % 2));
      }
      subject.release.completeOnTimeout(null, timing.nextDelayNanos(), TimeUnit.NANOSECONDS);
      Stopwatch sweeping = Stopwatch.createStarted();
      target.erase(subject);
      Duration sweep = sweeping.elapsed();
      timing.ended(writes.stream().map(CompletableFuture::join).toList().contains(200), sweep);
      target.requireErased(subject, "after a race with its writers. Lock the guard with an upsert");
    }
  }

  private CompletableFuture<Integer> open(PlayedGate.Subject subject, int holdMs)
      throws StoreFailure {
    CompletableFuture<Integer> write = target.startAcceptedWrite(subject, holdMs);
    Uninterruptibles.sleepUninterruptibly(TO_BEGIN);
    return write;
  }

  private boolean succeeds(GuardedStore.Erase call) {
    try {
      target.send(call);
      return true;
    } catch (StoreFailure e) {
      return false;
    }
  }
}
