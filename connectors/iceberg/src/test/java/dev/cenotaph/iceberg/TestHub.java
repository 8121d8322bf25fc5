package dev.cenotaph.iceberg;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One job on a lake, which a test moves on turn by turn. */
final class TestHub implements Job, AutoCloseable {
  volatile boolean open = true;
  volatile boolean paused;
  volatile Report report;

  /** How many more times the authority answers. */
  int leaves = Integer.MAX_VALUE;

  String name = "lake";
  final Set<Owner> everFound = new HashSet<>();
  private final TestLake lake;
  private final Tables tables;
  private final Workers workers = new Workers(2);
  private final Rounds rounds;

  TestHub(TestLake lake, LakeSettings settings, Storage storage) {
    this.lake = lake;
    tables = new Tables(settings, storage);
    rounds = new Rounds(settings, tables, workers, this);
  }

  Report turn() throws InterruptedException {
    rounds.turn();
    return report;
  }

  /** As {@code store round} does. */
  Report round() throws InterruptedException {
    lake.asked.incrementAndGet();
    while (rounds.turn().isZero()) {
      // An earlier round had to end first.
    }
    return report;
  }

  @Override
  public void report(Report next) {
    report = next;
    if (next.faults().isEmpty()) {
      everFound.addAll(next.found().keySet());
    }
    if (open && next.faults().isEmpty() && at(next.clean()).isPresent()) {
      lake.confirmed.accumulateAndGet((int) next.clean().position(), Math::max);
    }
  }

  @Override
  public Fences horizon() {
    return lake.fences();
  }

  @Override
  public Fences confirmed() {
    return new TestFences(List.copyOf(lake.log).subList(0, lake.confirmed.get()), lake.calledOld);
  }

  @Override
  public Optional<Fences> at(FencePoint point) {
    return Optional.of(List.copyOf(lake.log))
        .filter(log -> point.position() <= log.size())
        .<Fences>map(log -> new TestFences(log.subList(0, (int) point.position()), lake.calledOld))
        .filter(fences -> fences.point().equals(point));
  }

  @Override
  public long roundsAsked() {
    return lake.asked.get();
  }

  @Override
  public boolean paused() {
    return paused;
  }

  @Override
  public Set<String> held() {
    return Set.of();
  }

  @Override
  public void requireLeave() throws InterruptedException {
    if (!open) {
      throw new InterruptedException();
    }
    if (paused) {
      throw new NoLeave("store resume");
    }
    if (leaves-- <= 0) {
      throw new NoLeave("the hub to reach the authority");
    }
  }

  @Override
  public boolean open() {
    return open;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void rest(Duration time) {
    throw new AssertionError("The test gives the turns");
  }

  @Override
  public Fences barrier() {
    throw new AssertionError("A round needs no barrier");
  }

  @Override
  public Stamps stamps() {
    throw new AssertionError("A round needs no stamps");
  }

  @Override
  public List<Boolean> judge(List<Write> writes) {
    throw new AssertionError("A round judges no write");
  }

  @Override
  public void close() throws IOException {
    workers.close();
    tables.close();
  }
}
