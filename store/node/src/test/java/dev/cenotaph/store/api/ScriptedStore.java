package dev.cenotaph.store.api;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.store.BackupInfo;
import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Upload;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.split.Portion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A real engine with no log, behind a gate whose verdicts the test chooses. */
final class ScriptedStore implements Store {
  volatile LogMark recalled = LogMark.getDefaultInstance();
  volatile LogMark confirmed = LogMark.getDefaultInstance();
  private static final ReadFilter SHOW_ALL = subject -> 0;

  final AtomicInteger writesSeen = new AtomicInteger();

  /** While this is set, each batch waits in {@link #held} for its acceptance to be run. */
  volatile boolean holding;

  final List<Runnable> held = new CopyOnWriteArrayList<>();
  final AtomicInteger openUploads = new AtomicInteger();
  volatile Function<Write, Rejection> verdict = write -> null;
  volatile boolean leads = true;
  volatile int splits;
  volatile BooleanSupplier wanted = () -> true;
  volatile RuntimeException readFailure;
  volatile RuntimeException backupFailure;
  volatile Runnable beforeRead = () -> {};
  volatile Runnable afterRead = () -> {};

  private final StoreSpec spec;
  private final int shard;
  private final RowEngine engine;
  private long offset;

  ScriptedStore(StoreSpec spec, int shard, RowEngine engine) {
    this.shard = shard;
    this.spec = spec;
    this.engine = engine;
  }

  @Override
  public Portion portion() {
    return new Portion(
        shard, spec.shards(), spec.shards() << splits, SplitPhase.NOT_SPLITTING, null);
  }

  @Override
  public List<Long> inherited(List<Long> jobIds) {
    return List.of();
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public boolean leads() {
    return leads;
  }

  @Override
  public void recall(LogMark told) {
    recalled = told;
  }

  @Override
  public LogMark confirmed() {
    return confirmed;
  }

  @Override
  public ShardWriter writer() {
    return leads ? this::write : (writes, outcomes) -> new Answers(outcomes).notPrimary(writes);
  }

  private synchronized void write(List<Write> writes, Outcomes outcomes) {
    if (holding) {
      held.add(() -> outcomes.accepted(writes));
      return;
    }
    for (Write write : writes) {
      writesSeen.incrementAndGet();
      Rejection rejection = verdict.apply(write);
      if (rejection == null) {
        apply(
            write.value() == null
                ? new Change.Delete(++offset, write.subject(), write.generation(), write.key())
                : new Change.Put(
                    ++offset, write.subject(), write.generation(), write.key(), write.value()));
        outcomes.accepted(List.of(write));
      } else if (rejection.hasRefused()) {
        outcomes.refused(write, rejection.getRefused());
      } else {
        outcomes.turnedAway(List.of(write), rejection.getTurnedAway());
      }
    }
  }

  @Override
  public Upload upload(String subject, long generation) {
    openUploads.incrementAndGet();
    int limit = spec.kind() == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES;
    return new Upload() {
      private ByteString bytes = ByteString.EMPTY;

      @Override
      public boolean append(ByteString piece) {
        bytes = bytes.concat(piece);
        return bytes.size() <= limit;
      }

      @Override
      public Value finish() {
        return new Value.InMemory(bytes);
      }

      @Override
      public void close() {
        openUploads.decrementAndGet();
      }
    };
  }

  @Override
  public <T> CompletableFuture<T> read(Query<T> query, BooleanSupplier wanted) {
    this.wanted = wanted;
    return leads
        ? run(query)
        : CompletableFuture.failedFuture(MisdirectedException.notPrimary(shard, ApiFixture.OTHER));
  }

  private <T> CompletableFuture<T> run(Query<T> query) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (readFailure != null) {
            throw readFailure;
          }
          beforeRead.run();
          T result = Io.call(() -> query.run(engine, SHOW_ALL, WorkBudget.unlimited()));
          afterRead.run();
          return result;
        });
  }

  @Override
  public CompletableFuture<long[]> count(List<String> subjects, BooleanSupplier wanted) {
    this.wanted = wanted;
    List<Target> all = subjects.stream().map(name -> new Target(name, Long.MAX_VALUE)).toList();
    return run((rows, filter, budget) -> rows.verifier().count(all));
  }

  @Override
  public CompletableFuture<List<StoredRow>> take(
      int max, Duration visibility, Duration wait, BooleanSupplier hasRoom) {
    return read(
        (queue, filter, budget) ->
            hasRoom.getAsBoolean() ? ((JobQueue) queue).take(max, visibility, filter) : List.of(),
        () -> true);
  }

  @Override
  public CompletableFuture<?> passGate() {
    return read((rows, filter, budget) -> true, () -> true);
  }

  @Override
  public synchronized CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    List<Long> unknown = jobIds.stream().filter(id -> id > offset).toList();
    jobIds.forEach(id -> apply(new Change.Ack(++offset, id)));
    return CompletableFuture.completedFuture(unknown);
  }

  @Override
  public CompletableFuture<BackupInfo> backup() {
    if (backupFailure != null) {
      return CompletableFuture.failedFuture(backupFailure);
    }
    return CompletableFuture.completedFuture(
        new BackupInfo("/backups/" + (shard + 1), 7, 0, 1, 0, 0));
  }

  @Override
  public CompletableFuture<List<BackupInfo>> scrub() {
    return backup().thenApply(List::of);
  }

  @Override
  public CompletableFuture<RepairReport> acceptLoss(RepairOptions options) {
    return CompletableFuture.failedFuture(new IllegalStateException("Nothing is lost"));
  }

  @Override
  public StoreStatus status() {
    return new StoreStatus(null, null, 7, 7, 1, 0, 0, 0);
  }

  void deleteReplacedFiles() {
    Tombstones none =
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return 0;
          }

          @Override
          public long position() {
            return 0;
          }
        };
    Io.run(() -> engine.purge(new Purge(0, none, Throttle.NONE)));
  }

  void apply(Change change) {
    Io.run(() -> engine.apply(List.of(change)));
  }
}
