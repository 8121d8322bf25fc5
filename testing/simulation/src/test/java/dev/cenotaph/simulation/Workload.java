package dev.cenotaph.simulation;

import dev.cenotaph.simulation.checks.History;
import dev.cenotaph.simulation.clients.Operator;
import dev.cenotaph.simulation.clients.Resender;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.SimEngine;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Random requests on a few subjects, bunched where races are: writes go out just before an erasure,
 * and again the moment that anyone learns of it.
 */
final class Workload {
  static final List<String> ERASABLE =
      List.of("ann", "bob", "cy", "dee", "eve", SimEngine.HUGE_SUBJECT);
  static final List<String> BYSTANDERS = List.of("kim", "lee", "max", "ned");

  /** Is erased without an expected generation, so a late request may rightly erase it again. */
  private static final String UNGUARDED = "eve";

  private static final Duration WAIT = Duration.ofSeconds(5);

  private final Simulation run;
  private final World world;
  private final History history;
  private final Operator operator;
  private final List<Resender> resenders = new ArrayList<>();
  private boolean stopped;

  Workload(Simulation run) {
    this.run = run;
    world = run.world();
    history = run.history();
    operator = run.operator();
  }

  void start() {
    repeat(world.between(40, 200), () -> write(anySubject()));
    repeat(world.between(100, 400), () -> read(anySubject()));
    repeat(world.between(200, 1200), () -> erase(world.pick(ERASABLE)));
    repeat(world.between(150, 1500), () -> reopen(world.pick(ERASABLE)));
    repeat(world.between(300, 1000), this::status);
    repeat(world.between(500, 20_000), operator::purge);
    repeat(world.between(300, 5000), () -> recheck(world.pick(ERASABLE)));
    run.cluster().shard().ifPresent(this::startResenders);
  }

  void stop() {
    stopped = true;
    resenders.forEach(Resender::stop);
  }

  /** They write in bursts, so that followers sync several frames at once. */
  private void startResenders(SimShard shard) {
    Stream.generate(() -> new Resender(world, run.apps(), run.cluster()::shardOf))
        .limit(3)
        .forEach(resenders::add);
    repeat(
        world.between(60, 300),
        () ->
            resenders.stream().filter(one -> world.chance(0.5)).forEach(one -> one.write(batch())));
    if (world.chance(0.2)) {
      later(world.between(500, 5000), () -> flood(shard, 80));
    }
  }

  /** Frames come so often that reads go by their answers, and not by heartbeats. */
  private void flood(SimShard shard, int writes) {
    run.apps().write(shard.lastPrimary(), "kim", List.of(1L), verdict -> {});
    if (world.chance(0.3)) {
      run.apps().read(shard.lastPrimary(), "kim", () -> {});
    }
    if (writes > 1) {
      later(Duration.ofMillis(2), () -> flood(shard, writes - 1));
    }
  }

  private List<Row> batch() {
    String subject = world.pick(world.chance(0.5) ? ERASABLE : BYSTANDERS);
    long generation = lastLive(history.generation(subject));
    return Stream.generate(() -> new Row(world.nextId(), subject, generation))
        .limit(world.random().nextInt(1, 4))
        .toList();
  }

  private void repeat(Duration meanGap, Runnable action) {
    later(
        Duration.ofNanos(world.random().nextLong(2 * meanGap.toNanos())),
        () -> {
          action.run();
          repeat(meanGap, action);
        });
  }

  private void later(Duration delay, Runnable action) {
    world.after(
        delay,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  private String anySubject() {
    return world.pick(world.chance(0.75) ? ERASABLE : BYSTANDERS);
  }

  private void write(String subject) {
    long known = history.generation(subject);
    List<Long> generations = new ArrayList<>(List.of(lastLive(known)));
    while (world.chance(0.25)) {
      generations.add(world.random().nextLong(known + 3));
    }
    List<StoreHost> primaries =
        run.cluster().owners(subject).stream().filter(node -> node.primary() == null).toList();
    run.apps().write(world.pick(primaries), subject, generations, verdict -> {});
  }

  private void read(String subject) {
    run.apps().read(world.pick(run.cluster().owners(subject)), subject, () -> {});
  }

  /** Tries the old generation and the new one on every store. */
  private void probe(String subject) {
    long known = history.generation(subject);
    for (StoreHost node : stopped ? List.<StoreHost>of() : run.cluster().owners(subject)) {
      if (node.primary() == null) {
        run.apps().write(node, subject, List.of(lastLive(known - 1), known), verdict -> {});
      }
      run.apps().read(node, subject, () -> {});
    }
  }

  private void erase(String subject) {
    long expected = subject.equals(UNGUARDED) ? 0 : lastLive(history.generation(subject));
    withLateRetry(() -> operator.erase(List.of(subject), expected, ids -> erased(subject, ids)));
    for (int i = 0; i < 2; i++) {
      later(world.between(0.5, 30), () -> write(subject));
    }
    if (world.chance(0.3)) {
      later(world.between(1, 30), () -> operator.lookUp(subject, () -> probe(subject)));
    }
  }

  private void erased(String subject, List<Long> ids) {
    probe(subject);
    if (!ids.isEmpty()) {
      operator.awaitComplete(ids, WAIT, complete -> read(subject));
    }
  }

  private void reopen(String subject) {
    long known = history.generation(subject);
    if (known % 2 == 0) {
      withLateRetry(() -> operator.reopen(subject, known, () -> probe(subject)));
    } else {
      operator.lookUp(subject, () -> probe(subject));
    }
  }

  private void recheck(String subject) {
    operator.recheck(
        subject,
        world.between(10, 1000),
        result -> operator.status(result.erasureId(), erasure -> {}));
  }

  /** Asks after a recent erasure, or one that nobody has been told of yet. */
  private void status() {
    long last = history.erasures().isEmpty() ? 0 : history.erasures().lastKey();
    operator.status(
        Math.max(1, last + world.random().nextInt(-3, 3)),
        erasure -> {
          if (erasure.getPendingStoresCount() > 0) {
            world.note("state: erasure reported partial", erasure.getPendingStoresList());
          }
          read(erasure.getSubject());
        });
  }

  private void withLateRetry(Runnable request) {
    request.run();
    if (world.chance(0.3)) {
      later(world.between(50, 5000), request);
    }
  }

  private static long lastLive(long generation) {
    return Math.max(1, generation % 2 == 0 ? generation - 1 : generation);
  }
}
