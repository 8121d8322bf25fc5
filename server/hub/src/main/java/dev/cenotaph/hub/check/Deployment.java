package dev.cenotaph.hub.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.service.ServiceCalls;
import dev.cenotaph.hub.service.ServiceClient;
import dev.cenotaph.protocol.Generations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The service under test, and the steps that the checks share. */
final class Deployment implements AutoCloseable {
  static final long TOMBSTONE = 2;

  /** A library may go on asking a dead gate for a while. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Some databases fail a conflict at once, so this outlasts any open write. */
  private static final Duration RETRY_FOR = Duration.ofSeconds(15);

  private static final int LIMIT = 1000;

  final ServiceClient service;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build());
  final PlayedGate gate;

  /** Each run has subjects of its own, so that a deployment can be checked again. */
  private final String run = "check-" + UUID.randomUUID().toString().substring(0, 8);

  private int subjects;

  /** What each call gives the service to keep, once the checks of the local fence have begun. */
  volatile GuardedStore.@Nullable Local local;

  Deployment(ServiceClient service, int gatePort) throws IOException {
    gate = new PlayedGate(gatePort, threads);
    this.service = service;
  }

  static void require(boolean holds, String otherwise) throws StoreFailure {
    if (!holds) {
      throw new StoreFailure(otherwise);
    }
  }

  PlayedGate.Subject newSubject() {
    return gate.subject(run + "-" + ++subjects + "-");
  }

  /** A subject whose id begins with another's. */
  PlayedGate.Subject beside(PlayedGate.Subject stem, String ending) {
    return gate.subject(stem.id + ending);
  }

  /** A new subject that has rows. */
  PlayedGate.Subject knownSubject() throws StoreFailure {
    PlayedGate.Subject subject = newSubject();
    store(subject, Generations.FIRST);
    return subject;
  }

  void store(PlayedGate.Subject subject, long generation) throws StoreFailure {
    int status = write(subject, generation, 0);
    require(status == 200, "a live subject's write was answered " + status);
    require(subject.accepted.drainPermits() > 0, "a write did not ask the gate at --gate-port");
    require(rows(subject) > 0, "a write left no row that /count sees");
  }

  int write(PlayedGate.Subject subject, long generation, int holdMs) throws StoreFailure {
    return test("write", Map.of("subject", subject.id, "generation", generation, "hold_ms", holdMs))
        .status();
  }

  CompletableFuture<Integer> startWrite(PlayedGate.Subject subject, int holdMs) {
    return CompletableFuture.supplyAsync(
        () -> Io.call(() -> write(subject, Generations.FIRST, holdMs)), threads);
  }

  /** Returns once the gate has accepted the write. */
  CompletableFuture<Integer> startAcceptedWrite(PlayedGate.Subject subject, int holdMs)
      throws StoreFailure {
    CompletableFuture<Integer> write = startWrite(subject, holdMs);
    while (!Uninterruptibles.tryAcquireUninterruptibly(subject.accepted, Duration.ofMillis(50))) {
      require(
          !write.isDone() || subject.accepted.availablePermits() > 0,
          "a write did not ask the gate");
    }
    return write;
  }

  <T> CompletableFuture<T> aside(Io.Call<T> call) {
    return CompletableFuture.supplyAsync(() -> Io.call(call), threads);
  }

  ServiceCalls.Answer test(String route, Object body) throws StoreFailure {
    return service.calls().send(service.address(), "/test/" + route, body, PATIENCE);
  }

  /** The rows that the service's own read shows. */
  long shown(PlayedGate.Subject subject) throws StoreFailure {
    JsonNode rows = test("read", Map.of("subject", subject.id)).json().path("rows");
    require(rows.isIntegralNumber(), "/test/read gave no number of rows");
    return rows.longValue();
  }

  ReadableStore.Count count(PlayedGate.Subject subject) throws StoreFailure {
    return service.count(List.of(subject.id)).get(0);
  }

  long rows(PlayedGate.Subject subject) throws StoreFailure {
    return count(subject).rows();
  }

  /** A call that follows the service's present mark. */
  GuardedStore.Erase nextCall(int limit, long generation, PlayedGate.Subject... targets)
      throws StoreFailure {
    String mark = UUID.randomUUID().toString();
    return new GuardedStore.Erase(
        service.state().mark(),
        mark,
        "after " + mark,
        limit,
        Stream.of(targets).map(one -> new GuardedStore.Target(one.id, generation)).toList(),
        local);
  }

  List<GuardedStore.Removal> send(GuardedStore.Erase call) throws StoreFailure {
    return service
        .erase(call)
        .orElseThrow(() -> new StoreFailure("/erase refused the mark that /state had shown"));
  }

  /** Fences the subject, and sweeps it as a hub would. A call may fail while a write is open. */
  void erase(PlayedGate.Subject subject) throws StoreFailure {
    subject.generation = TOMBSTONE;
    Stopwatch waited = Stopwatch.createStarted();
    while (true) {
      try {
        require(
            send(nextCall(LIMIT, TOMBSTONE, subject)).get(0).done(), "/erase never answers done");
        return;
      } catch (StoreFailure e) {
        if (waited.elapsed().compareTo(RETRY_FOR) > 0) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  void requireErased(PlayedGate.Subject subject, String when) throws StoreFailure {
    ReadableStore.Count count = count(subject);
    require(count.rows() == 0, "an erased subject has " + count.rows() + " rows " + when);
    require(
        count.generation() == TOMBSTONE,
        "an erased subject's guard is " + count.generation() + " " + when);
  }

  @Override
  public void close() {
    gate.close();
    threads.shutdownNow();
  }
}
