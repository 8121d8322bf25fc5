package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.TurnedAway;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkersTest {
  private final FakeCluster cluster = new FakeCluster();
  private final Map<Long, Job.Result> results = new ConcurrentHashMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<Long> acknowledged = new CopyOnWriteArrayList<>();
  private Duration visibility = Duration.ofMinutes(1);
  private FakeRows queue;
  private FakeRows ledger;
  private CenotaphClient client;

  @BeforeEach
  void start() throws IOException {
    queue = cluster.store("queue", StoreKind.QUEUE, new FakeRows());
    ledger = cluster.store("ledger", StoreKind.KEY_VALUE, new FakeRows());
    client = cluster.client(ClientOptions.DEFAULT);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void thousandsOfJobsRunAtOnceAndNoMore() {
    enqueue(6000);
    AtomicInteger started = new AtomicInteger();
    CompletableFuture<Void> release = new CompletableFuture<>();
    Workers workers =
        start(
            5000,
            job -> {
              started.incrementAndGet();
              return release.thenCompose(go -> writeResult(job));
            });
    await().until(() -> started.get() == 5000);
    assertThat(queue.jobs).hasSize(1000);
    assertThat(queue.takes).hasValue(5);

    release.complete(null);
    await().atMost(Duration.ofSeconds(40)).until(queue.jobs::isEmpty);
    workers.close();

    assertThat(queue.acked).hasSize(6000);
    assertThat(ledger.writes).hasSize(6000).allMatch(sent -> sent.write().getGeneration() == 3);
  }

  @Test
  void afterAPageThatCameTooLateTheyAskForFewerJobs() {
    enqueue(100);
    queue.mostJobsInTime = 40;

    Workers workers = start(5000, this::writeResult);
    await().atMost(Duration.ofSeconds(40)).until(() -> queue.acked.size() == 100);
    workers.close();
  }

  @Test
  void retriesKeepTheJobsGeneration() {
    ledger.script =
        write -> {
          switch (ledger.writes.size()) {
            case 1 -> write.refuse(Reason.UNVERIFIED, false);
            case 2 -> write.turnAway(TurnedAway.Cause.OVERLOADED);
            default -> write.accept();
          }
        };
    assertThat(runOneJob(this::writeResult)).isEqualTo(Job.Result.DONE);
    assertThat(ledger.writes).hasSize(3).allMatch(sent -> sent.write().getGeneration() == 3);
    assertThat(queue.acked).containsExactly(1L);
  }

  @Test
  void anErasedSubjectsJobIsDroppedAndAcknowledged() {
    ledger.script = write -> write.refuse(Reason.ERASED, false);
    assertThat(runOneJob(this::writeResult)).isEqualTo(Job.Result.DROPPED);
    assertThat(failures).isEmpty();
    assertThat(ledger.writes).hasSize(1);
    assertThat(queue.acked).containsExactly(1L);
    assertThat(acknowledged).containsExactly(1L);
  }

  @Test
  void anUnknownWriteIsNotMadeAnewAndItsJobStaysQueued() {
    ledger.script = write -> write.turnAway(TurnedAway.Cause.OUTCOME_UNKNOWN);
    assertThat(runOneJob(job -> writeResult(job).exceptionally(swallowed -> null)))
        .isEqualTo(Job.Result.FAILED);
    assertThat(ledger.writes).extracting(FakeRows.Received::id).containsOnly(1L);
    assertThat(queue.acked).isEmpty();
  }

  @Test
  void aHandlerThatThrowsLeavesItsJobQueued() {
    Workers.Handler broken =
        job -> {
          throw new IllegalStateException("broken");
        };
    assertThat(runOneJob(broken)).isEqualTo(Job.Result.FAILED);
    assertThat(failures).map(Throwable::getMessage).containsExactly("broken");
    assertThat(queue.acked).isEmpty();
  }

  @Test
  void aHandlersExceptionIsLoggedAndGivenToTheListenerEvenIfItsJobIsDropped() {
    List<Throwable> logged = new CopyOnWriteArrayList<>();
    Handler log =
        new StreamHandler() {
          @Override
          public synchronized void publish(LogRecord entry) {
            logged.add(entry.getThrown());
          }
        };
    // These tests have no SLF4J provider, like many a small app.
    Logger logger = Logger.getLogger(ShardWorker.class.getName());
    logger.addHandler(log);
    ledger.script = write -> write.refuse(Reason.ERASED, false);
    RuntimeException bug = new IllegalStateException("broken");
    Job.Result result =
        runOneJob(
            job ->
                writeResult(job)
                    .exceptionallyCompose(refused -> CompletableFuture.failedFuture(bug)));
    logger.removeHandler(log);

    assertThat(result).isEqualTo(Job.Result.DROPPED);
    assertThat(failures).containsExactly(bug);
    assertThat(logged).containsExactly(bug);
  }

  @Test
  void workersOutliveARestartOfTheQueue() throws Exception {
    cluster.kill("queue-0");
    Workers workers = start(10, this::writeResult);
    queue = new FakeRows();
    enqueue(20);
    cluster.restart("queue-0", queue);
    await().until(() -> queue.acked.size() == 20);
    workers.close();
  }

  @Test
  void anAckThatTheShardDoesNotKnowFailsItsCallerButStopsNoWorker() {
    queue.unknownJobs.add(1L);
    assertThatThrownBy(() -> client.store("queue").ack(0, List.of(1L)).get())
        .hasMessageContaining("NOT_FOUND: Shard 0 of queue never handed out 1 of these jobs");

    enqueue(20);
    Workers workers = start(1, this::writeResult);
    await().until(() -> queue.acked.size() == 20);
    workers.close();
  }

  @Test
  void aRetriedWriteIsNotPassedByALaterOneToItsRow() {
    assertThat(acceptedAfterARetry("ledger", ledger, "k", "k")).containsExactly("0", "1");
  }

  @Test
  void aRetriedWriteIsNotPassedByAnyLaterOneToAQueue() {
    assertThat(acceptedAfterARetry("queue", queue, "a", "b")).containsExactly("0", "1");
  }

  private List<String> acceptedAfterARetry(String store, FakeRows rows, String... keys) {
    List<String> accepted = new CopyOnWriteArrayList<>();
    rows.script =
        write -> {
          if (rows.writes.size() == 1) {
            write.turnAway(TurnedAway.Cause.OVERLOADED);
          } else {
            accepted.add(write.write().getValue().toStringUtf8());
            write.accept();
          }
        };
    assertThat(runOneJob(job -> putAll(job, store, keys))).isEqualTo(Job.Result.DONE);
    return accepted;
  }

  @Test
  void aWriteThatMayStillLandKeepsLaterOnesToItsRowUnsent() {
    ledger.script = write -> write.turnAway(TurnedAway.Cause.OUTCOME_UNKNOWN);
    assertThat(runOneJob(job -> putAll(job, "ledger", "k", "k"))).isEqualTo(Job.Result.FAILED);
    assertThat(ledger.writes).allMatch(sent -> sent.write().getValue().toStringUtf8().equals("0"));
  }

  @Test
  void theWritesThatWaitInALineShareBatchesAndKeepTheirOrder() {
    String[] keys = IntStream.range(0, 2000).mapToObj(i -> "k" + i).toArray(String[]::new);
    CompletableFuture<Void> allCalled = new CompletableFuture<>();
    queue.script = write -> allCalled.thenRun(write::accept);

    Job.Result result =
        runOneJob(
            job -> {
              CompletableFuture<?> written = putAll(job, "queue", keys);
              allCalled.complete(null);
              return written;
            });

    assertThat(result).isEqualTo(Job.Result.DONE);
    assertThat(queue.keys()).containsExactly(keys);
    assertThat(queue.batches).hasValueLessThan(20);
  }

  @Test
  void aWriteIsNotRetriedBehindALaterOneThatWasStored() {
    CompletableFuture<Void> allCalled = new CompletableFuture<>();
    queue.script =
        write -> {
          if (write.write().getKey().equals("b")) {
            write.turnAway(TurnedAway.Cause.OVERLOADED);
          } else {
            allCalled.thenRun(write::accept);
          }
        };

    Job.Result result =
        runOneJob(
            job -> {
              CompletableFuture<?> written = putAll(job, "queue", "a", "b", "c");
              allCalled.complete(null);
              return written;
            });

    assertThat(result).isEqualTo(Job.Result.FAILED);
    assertThat(queue.keys()).startsWith("a", "b", "c");
  }

  @Test
  void aJobOutlastsATakeoverThatSplitsItsBatch() {
    String[] keys = IntStream.range(0, 100).mapToObj(i -> "k" + i).toArray(String[]::new);
    CompletableFuture<Void> allCalled = new CompletableFuture<>();
    AtomicInteger firstResentBatch = new AtomicInteger();
    // The first write goes alone. The others share a batch, which meets the takeover.
    queue.script =
        write -> {
          if (write.id() == 1) {
            allCalled.thenRun(write::accept);
          } else if (write.id() <= keys.length && !write.sender().getResent()) {
            write.notPrimary("");
          } else if (firstResentBatch.compareAndSet(0, queue.batches.get())
              || firstResentBatch.get() == queue.batches.get()) {
            write.turnAway(TurnedAway.Cause.OVERLOADED);
          } else {
            write.accept();
          }
        };

    Job.Result result =
        runOneJob(
            job -> {
              CompletableFuture<?> written = putAll(job, "queue", keys);
              allCalled.complete(null);
              return written;
            });

    assertThat(result).isEqualTo(Job.Result.DONE);
  }

  private CompletableFuture<?> putAll(Job job, String store, String... keys) {
    return Futures.all(
        IntStream.range(0, keys.length).boxed().toList(),
        i -> job.put(client.store(store), keys[i], ByteString.copyFromUtf8("" + i)));
  }

  @Test
  void handlersMayBlockEveryThreadOfTheirExecutor() {
    enqueue(20);
    ExecutorService threads = Executors.newFixedThreadPool(2);
    Workers workers =
        Workers.start(
            client.store("queue"),
            new WorkerOptions(2, Duration.ofMinutes(1), threads, new WorkerListener() {}),
            job -> CompletableFuture.completedFuture(writeResult(job).join()));
    await().atMost(Duration.ofSeconds(40)).until(() -> queue.acked.size() == 20);
    workers.close();
    threads.shutdown();
  }

  @Test
  void aJobThatHangsGivesUpItsSlotAndIsAcknowledgedIfItEverSucceeds() {
    visibility = Duration.ofMillis(300);
    enqueue(3);
    CompletableFuture<Void> hung = new CompletableFuture<>();
    Workers workers =
        start(1, job -> job.id() == 1 ? hung : CompletableFuture.completedFuture(null));

    await().untilAsserted(() -> assertThat(queue.acked).containsExactlyInAnyOrder(2L, 3L));
    assertThat(failures).isNotEmpty().allMatch(TimeoutException.class::isInstance);

    hung.complete(null);
    await().until(() -> queue.acked.contains(1L));
    workers.close();
  }

  @Test
  void aJobThatWaitsForTheExecutorKeepsItsSlot() {
    enqueue(3);
    BlockingQueue<Runnable> waiting = new LinkedBlockingQueue<>();
    Workers workers =
        Workers.start(
            client.store("queue"),
            new WorkerOptions(1, Duration.ofMillis(20), waiting::add, new WorkerListener() {}),
            job -> CompletableFuture.completedFuture(null));

    await().during(Duration.ofMillis(500)).until(() -> waiting.size() == 1);

    for (int job = 0; job < 3; job++) {
      await().until(waiting::poll, Objects::nonNull).run();
    }
    await().until(() -> queue.acked.size() == 3);
    workers.close();
  }

  @Test
  void anInterruptEndsTheWaitForJobsInProgress() {
    visibility = Duration.ofHours(1);
    enqueue(1);
    CompletableFuture<Void> begun = new CompletableFuture<>();
    Workers workers =
        start(
            1,
            job -> {
              begun.complete(null);
              return new CompletableFuture<>();
            });
    begun.join();

    Thread closer = new Thread(workers::close);
    closer.setDaemon(true);
    closer.start();
    closer.interrupt();
    await().until(() -> !closer.isAlive());
  }

  private Job.Result runOneJob(Workers.Handler handler) {
    enqueue(1);
    Workers workers = start(1, handler);
    await().until(() -> !results.isEmpty());
    workers.close();
    return results.get(1L);
  }

  private CompletableFuture<Void> writeResult(Job job) {
    return job.put(client.store("ledger"), job.key(), job.value());
  }

  private Workers start(int concurrency, Workers.Handler handler) {
    WorkerListener listener =
        new WorkerListener() {
          @Override
          public void failed(Job job, Throwable cause) {
            failures.add(cause);
          }

          @Override
          public void acknowledged(Job job) {
            acknowledged.add(job.id());
          }

          @Override
          public void finished(Job job, Job.Result result) {
            results.put(job.id(), result);
          }
        };
    WorkerOptions options =
        new WorkerOptions(concurrency, visibility, ForkJoinPool.commonPool(), listener);
    return Workers.start(client.store("queue"), options, handler);
  }

  private void enqueue(int jobs) {
    for (int id = 1; id <= jobs; id++) {
      queue.jobs.add(
          Row.newBuilder().setOffset(id).setSubject("s" + id).setGeneration(3).setKey("k").build());
    }
  }

  @Test
  void aStageThatBlocksOnAnotherWriteHoldsUpNothing() {
    Workers.Handler blocking = job -> writeResult(job).thenRun(() -> writeResult(job).join());
    assertThat(runOneJob(blocking)).isEqualTo(Job.Result.DONE);
  }
}
