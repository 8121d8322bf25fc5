package dev.cenotaph.cli.demo;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Job;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.WorkerListener;
import dev.cenotaph.client.WorkerOptions;
import dev.cenotaph.client.Workers;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Quillmark's apps and payment workers, which go on writing while customers are erased. */
final class Business implements AutoCloseable {
  static final int CUSTOMERS = 200;

  private static final int WRITES_PER_S = 200;
  private static final int PAYMENT_WORKERS = 8;
  private static final Duration JOB_VISIBILITY = Duration.ofHours(1);
  private static final long RETRY_MS = 250;

  private final CenotaphClient client;
  private final List<StoreSpec> primaries;
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger serial = new AtomicInteger();
  private final Set<String> storesKilled = ConcurrentHashMap.newKeySet();
  private final LongAdder unanswered = new LongAdder();
  private final LongAdder accepted = new LongAdder();
  private final CompletableFuture<String> firstFailure = new CompletableFuture<>();
  private volatile boolean open = true;

  /** A worker that has taken a job, and stalls with it until it is woken. */
  record StalledWorker(
      CompletableFuture<Job> job,
      CompletableFuture<Void> wake,
      CompletableFuture<Outcome> outcome) {}

  Business(CenotaphClient client, List<StoreSpec> stores) {
    this.client = client;
    primaries = stores.stream().filter(store -> store.primary() == null).toList();
  }

  StoreClient store(String name) {
    return client.store(name);
  }

  /** Gives a customer rows in every store that takes writes, and one job in each queue. */
  void serve(Customer customer, int rowsPerStore) {
    for (StoreSpec store : primaries) {
      for (int i = 0; i < (store.kind() == StoreKind.QUEUE ? 1 : rowsPerStore); i++) {
        write(store, customer);
      }
    }
  }

  /** Gives a customer more rows in one store. */
  void serve(Customer customer, String storeName, int rows) {
    for (int i = 0; i < rows; i++) {
      write(spec(storeName), customer);
    }
  }

  /** Starts writing to one store as fast as it confirms, for each customer in turn. */
  Rush startRush(String storeName, List<Customer> customers) {
    return Rush.start(
        store(storeName),
        () -> {
          int number = serial.incrementAndGet();
          return customers.get(number % customers.size()).row(spec(storeName), number);
        });
  }

  private StoreSpec spec(String store) {
    return primaries.stream().filter(s -> s.name().equals(store)).findFirst().orElseThrow();
  }

  void startTraffic(List<Customer> customers) {
    Random random = new Random(1);
    clock.scheduleWithFixedDelay(
        () -> {
          if (open) {
            write(
                primaries.get(random.nextInt(primaries.size())),
                customers.get(random.nextInt(customers.size())));
          }
        },
        0,
        1_000_000 / WRITES_PER_S,
        TimeUnit.MICROSECONDS);
  }

  /** Starts the payment workers. The one that takes this customer's job stalls. */
  StalledWorker startWorkers(Customer stallOn) {
    StalledWorker stalled =
        new StalledWorker(
            new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    WorkerListener listener =
        new WorkerListener() {
          @Override
          public Consumer<Outcome> sending(String store, Write write) {
            return write.subject().equals(stallOn.id())
                ? stalled.outcome()::complete
                : outcome -> {};
          }
        };
    Workers.start(
        store("queue-payments"),
        new WorkerOptions(PAYMENT_WORKERS, JOB_VISIBILITY, ForkJoinPool.commonPool(), listener),
        job -> {
          if (!job.subject().equals(stallOn.id())) {
            return settle(job);
          }
          stalled.job().complete(job);
          return stalled.wake().thenCompose(awake -> settle(job));
        });
    return stalled;
  }

  private CompletableFuture<Void> settle(Job job) {
    String key = "payment/" + job.id();
    return job.put(store("ledger"), key, job.value())
        .thenCompose(paid -> job.put(store("worker-payments"), key, job.value()));
  }

  /** From now on, a write that this store leaves unanswered is sent again instead of failing. */
  void expectOutage(String store) {
    storesKilled.add(store);
  }

  void stopTraffic() {
    open = false;
  }

  /** Whether every write so far has been accepted. Throws if one has failed. */
  boolean settled() {
    if (firstFailure.isDone()) {
      throw new Failure(Failure.Kind.FAILED, "The demo failed: " + firstFailure.join());
    }
    return unanswered.sum() == 0;
  }

  long accepted() {
    return accepted.sum();
  }

  private void write(StoreSpec store, Customer customer) {
    unanswered.increment();
    send(store.name(), customer.row(store, serial.incrementAndGet()));
  }

  private void send(String store, Write write) {
    store(store)
        .tryWrite(
            write,
            outcome -> {
              if (outcome instanceof Outcome.Accepted) {
                accepted.increment();
                unanswered.decrement();
              } else if (mayRetry(store, outcome) && !clock.isShutdown()) {
                clock.schedule(() -> send(store, write), RETRY_MS, TimeUnit.MILLISECONDS);
              } else {
                firstFailure.complete(write + " to " + store + " ended as " + outcome);
              }
            });
  }

  private boolean mayRetry(String store, Outcome outcome) {
    return storesKilled.contains(store)
        && (outcome.retryable() || outcome instanceof Outcome.Unknown);
  }

  @Override
  public void close() {
    clock.shutdownNow();
  }
}
