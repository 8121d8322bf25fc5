package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Refused;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One store node over a list of rows, beside a scripted authority, in manual time. */
abstract class Scenario {
  record Row(String subject, long generation) implements Claim {}

  /** A batch of writes, and what became of them. */
  final class Batch implements Writes<Row> {
    final List<Row> writes;
    final List<Row> admitted = new ArrayList<>();
    final List<Refused> refused = new ArrayList<>();
    final List<Row> turnedAway = new ArrayList<>();
    CompletableFuture<Void> logged = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> mayLand = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> inCharge = CompletableFuture.completedFuture(null);

    Duration timeout = Duration.ofDays(1);

    Batch(Row... writes) {
      this.writes = List.of(writes);
    }

    @Override
    public List<Row> writes() {
      return writes;
    }

    @Override
    public Duration timeout() {
      return timeout;
    }

    @Override
    public long bytes() {
      return 1000L * writes.size();
    }

    @Override
    public CompletionStage<?> admit(List<Row> passed, long fencePosition) {
      admitted.addAll(passed);
      return mayLand.thenRun(() -> rows.addAll(passed));
    }

    @Override
    public CompletionStage<?> admit(List<Row> passed, long fencePosition, Runnable answered) {
      logged.thenRun(answered);
      return admit(passed, fencePosition);
    }

    @Override
    public CompletionStage<?> confirmInCharge() {
      return inCharge;
    }

    @Override
    public void refuse(Row write, Refused why) {
      refused.add(why);
    }

    @Override
    public void turnAway(List<Row> unjudged, String why) {
      turnedAway.addAll(unjudged);
    }
  }

  @TempDir Path folder;
  final List<Row> rows = new ArrayList<>();
  final Set<String> sweeperSkips = new HashSet<>();
  final Set<String> sweeperFailsOn = new HashSet<>();
  Duration failedSweepTakes = Duration.ZERO;
  int failedSweeps;
  int sweepCalls;
  int failedSweepsAtFirstCount = -1;
  Positions progress = Positions.NONE;
  Settings settings = Settings.DEFAULT;
  boolean splitting;
  StoreSpec store = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
  Custody custody;
  ScriptedAuthority authority;
  ManualLoop loop;
  Participant node;

  @BeforeEach
  void startNode() {
    authority = new ScriptedAuthority(new FenceLog(new FolderDisk(folder.resolve("a")), "test"));
    restart();
    pass(10);
  }

  void restart() {
    restartUnopened();
    node.open();
  }

  void restartUnopened() {
    loop = new ManualLoop();
    Environment env =
        new Environment(
            name -> loop,
            loop,
            new FolderDisk(folder.resolve("fences")),
            new FolderDisk(folder.resolve("spool")),
            authority,
            new Random(authority.incarnation),
            new SimpleMeterRegistry());
    Identity identity =
        new Identity("test", store, 0).holding(store.shards() / (splitting ? 2 : 1));
    node =
        Participant.start(
            identity,
            settings,
            env,
            new Participant.Storage(new ListEngine(), this::count, custody));
  }

  void pass(long millis) {
    loop.pass(Duration.ofMillis(millis));
  }

  Batch write(Row... writes) {
    Batch batch = new Batch(writes);
    node.gate().write(batch);
    pass(5);
    return batch;
  }

  private long[] count(List<Target> targets) {
    if (failedSweepsAtFirstCount < 0 && targets.stream().noneMatch(this::hasRows)) {
      failedSweepsAtFirstCount = failedSweeps;
    }
    return targets.stream()
        .mapToLong(target -> rows.stream().filter(row -> hits(target, row)).count())
        .toArray();
  }

  private boolean hasRows(Target target) {
    return rows.stream().anyMatch(row -> hits(target, row));
  }

  private static boolean hits(Target target, Row row) {
    return row.subject.equals(target.subject()) && row.generation <= target.throughGeneration();
  }

  private final class ListEngine implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) throws IOException {
      sweepCalls++;
      if (targets.stream().anyMatch(target -> sweeperFailsOn.contains(target.subject()))) {
        failedSweeps++;
        loop.spend(failedSweepTakes);
        throw new IOException("bad sector");
      }
      long[] removed = new long[targets.size()];
      for (int i = 0; i < removed.length; i++) {
        Target target = targets.get(i);
        int at = i;
        if (!sweeperSkips.contains(target.subject())) {
          rows.removeIf(row -> hits(target, row) && removed[at] < limit && ++removed[at] > 0);
        }
      }
      return removed;
    }

    @Override
    public void commit(Positions saved) {
      progress = saved;
    }

    @Override
    public Positions progress() {
      return progress;
    }
  }
}
