package dev.cenotaph.bench.hubs;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.bench.measure.Latencies;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.KeyRing;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Sends erasures and writes, and checks each answer. Times count from when a call was due. */
final class Traffic implements AutoCloseable {
  /** The times of some erasures, and how often one was turned away and sent again. */
  record Times(Latencies acknowledged, Latencies complete, LongAdder turnedAway) {
    Times() {
      this(new Latencies(), new Latencies(), new LongAdder());
    }
  }

  record Write(String subject, long generation) {}

  private static final int CALLS_AT_ONCE = 512;

  private final Stage stage;
  private final Services services;
  private final People people;
  private final Consumer<String> violation;
  private final CenotaphClient client;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          CALLS_AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());

  Traffic(Stage stage, Services services, People people, Consumer<String> violation) {
    this.stage = stage;
    this.services = services;
    this.people = people;
    this.violation = violation;
    client = new CenotaphClient(stage.file, stage.file.tokens().operator());
  }

  /** Begins calls at an even pace, however slow the answers are, and waits for them all. */
  static void atRate(double perS, double seconds, LongFunction<CompletableFuture<?>> call) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    long start = System.nanoTime();
    for (int i = 0; i < Math.max(1, Math.round(perS * seconds)); i++) {
      long due = start + (long) (i * 1e9 / perS);
      Uninterruptibles.sleepUninterruptibly(due - System.nanoTime(), NANOSECONDS);
      calls.add(call.apply(due));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .orTimeout(Stage.PATIENCE.toNanos(), NANOSECONDS)
        .join();
  }

  CompletableFuture<Void> inBackground(Runnable work) {
    return CompletableFuture.runAsync(work, threads);
  }

  /** Erases the next person with a call of their own, and ends when that is complete. */
  CompletableFuture<Void> eraseOne(long due, Times times) {
    int person = people.take(1);
    return CompletableFuture.supplyAsync(() -> acknowledge(person, times), threads)
        .thenCompose(erasure -> follow(person, erasure, due, times));
  }

  /** One that is turned away goes again as a batch, so that an overloaded run still ends. */
  private JsonNode acknowledge(int person, Times times) {
    try {
      return Stage.parse(stage.operate("/v1/erasures", Map.of("subject", People.id(person))));
    } catch (Stage.TurnedAwayException first) {
      while (true) {
        times.turnedAway.increment();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        try {
          return acknowledge(person, 1).path(0);
        } catch (Stage.TurnedAwayException again) {
          // The caller's patience ends this.
        }
      }
    }
  }

  CompletableFuture<Void> eraseMany(int count, long due, Times times) {
    int first = people.take(count);
    return CompletableFuture.supplyAsync(() -> acknowledge(first, count), threads)
        .thenCompose(
            items ->
                CompletableFuture.allOf(
                    IntStream.range(0, count)
                        .mapToObj(i -> follow(first + i, items.path(i), due, times))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns each person's result at the acknowledgement. */
  JsonNode acknowledge(int first, int count) {
    List<String> ids = IntStream.range(first, first + count).mapToObj(People::id).toList();
    return Stage.parse(stage.operate("/v1/erasures/batch", Map.of("subjects", ids))).path("items");
  }

  private CompletableFuture<Void> follow(int person, JsonNode erasure, long due, Times times) {
    times.acknowledged.add(microsSince(due));
    if (!erasure.path("subject").asText().equals(People.id(person))
        || erasure.path("generation").asLong() != 2) {
      violation.accept("The erasure of " + People.id(person) + " was answered with " + erasure);
    }
    return client
        .authority()
        .awaitComplete(erasure.path("id").asLong())
        .thenRun(
            () -> {
              times.complete.add(microsSince(due));
              checkErased(person);
            });
  }

  void checkErased(int person) {
    if (!services.haveErased(person)) {
      violation.accept(People.id(person) + " is complete, but has rows or no guard in a service");
    }
  }

  void writeLive(String hub) {
    write(hub, new int[] {anyoneLive()});
  }

  void writeLive(HubGate gate) {
    var write = new HubGate.Write(People.id(anyoneLive()), 1);
    HubGate.Verdict verdict = gate.judge(List.of(write), List.of()).writes().get(0);
    if (!verdict.accepted()) {
      violation.accept("The library judged " + write + " as " + verdict);
    }
  }

  private int anyoneLive() {
    return ThreadLocalRandom.current().nextInt(people.size() / 2, people.size());
  }

  /** Only for people who are live for good, or whose erasure has been acknowledged. */
  void write(String hub, int[] persons) {
    List<Write> writes = IntStream.of(persons).mapToObj(p -> new Write(People.id(p), 1)).toList();
    int service = ThreadLocalRandom.current().nextInt(services.size());
    JsonNode verdicts = stage.gate(hub, service, Map.of("writes", writes)).path("writes");
    for (int i = 0; i < persons.length; i++) {
      JsonNode verdict = verdicts.path(i);
      if (persons[i] < people.asked()
          ? !verdict.path("reason").asText().equals("erased")
          : !verdict.path("accepted").asBoolean()) {
        violation.accept(hub + " judged a write of " + writes.get(i) + " as " + verdict);
      }
    }
  }

  /** A complete erasure's certificate must verify, and have each service's own evidence. */
  void checkCertificate(long erasure) {
    KeyRing keys =
        KeyRing.fromPem(new String(stage.operate("/v1/public-key", null), StandardCharsets.UTF_8));
    byte[] signed = stage.operate("/v1/erasures/" + erasure + "/certificate", null);
    JsonNode certificate = keys.verify(signed, DocumentType.CERTIFICATE);
    int person = People.numberOf(certificate.path("subject").asText());
    for (int n = 0; n < services.size(); n++) {
      String name = Service.name(n);
      int rows = People.rows(person, n);
      JsonNode store = certificate.path("stores").path(name);
      long removed = store.path("rows_removed").asLong(-1);
      if (store.at("/verified/incarnation").asLong() == 0
          || (store.path("count_exact").asBoolean() ? removed != rows : removed > rows)) {
        violation.accept("The certificate of erasure " + erasure + " is wrong about " + name);
      }
    }
  }

  static long microsSince(long nanos) {
    return NANOSECONDS.toMicros(System.nanoTime() - nanos);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    client.close();
  }
}
