package dev.cenotaph.store;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.Scrubber;
import dev.cenotaph.store.data.StagedUpload;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of one shard, with its own participant, engine, log and backups. */
public final class ShardCopy implements Store, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);
  private static final Duration UPKEEP_INTERVAL = Duration.ofMillis(250);
  private static final Duration UPKEEP_RETRY = Duration.ofSeconds(30);

  private final ThreadLoop upkeep;
  private final CopyContext context;
  private final StoreSpec spec;
  private final Scrubber scrubber;
  private final NodeRole role;
  private @Nullable CompletableFuture<BackupInfo> nextBackup;

  /** It closes the role and the context's upkeep thread. */
  ShardCopy(CopyContext context, NodeRole role, ThreadLoop upkeep) {
    this.context = context;
    this.role = role;
    this.upkeep = upkeep;
    spec = context.identity().store();
    scrubber = new Scrubber(context);
    upkeep.schedule(UPKEEP_INTERVAL, this::maintain);
    upkeep.schedule(UPKEEP_INTERVAL, this::watch);
  }

  @Override
  public StoreSpec spec() {
    return spec;
  }

  @Override
  public void write(List<Write> writes, Outcomes outcomes) {
    if (!writes.isEmpty()) {
      role.writer().write(writes, outcomes);
    }
  }

  @Override
  public Upload upload(String subject, long generation) {
    return new StagedUpload(
        context.staging(),
        subject,
        generation,
        spec.kind() == StoreKind.BLOB ? Limits.BLOB_BYTES : Limits.VALUE_BYTES);
  }

  @Override
  public <T> CompletableFuture<T> read(Query<T> query) {
    String loss = role.loss();
    return loss == null ? role.incarnation().read(query) : out(loss);
  }

  @Override
  public CompletableFuture<Long> count(String subject) {
    List<Target> everyRow = List.of(new Target(subject, Long.MAX_VALUE));
    return read((engine, filter) -> engine.verifier().count(everyRow)[0]);
  }

  @Override
  public CompletableFuture<List<StoredRow>> take(
      int max, Duration visibility, Duration wait, BooleanSupplier hasRoom) {
    if (spec.kind() != StoreKind.QUEUE || spec.primary() != null) {
      return noQueue();
    }
    String loss = role.loss();
    return loss == null ? role.incarnation().take(max, visibility, wait, hasRoom) : out(loss);
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    return spec.kind() == StoreKind.QUEUE ? role.ack(jobIds) : noQueue();
  }

  private <T> CompletableFuture<T> noQueue() {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException(spec.name() + " hands out no jobs"));
  }

  private static <T> CompletableFuture<T> out(String why) {
    return CompletableFuture.failedFuture(
        new GateClosedException(GateClosedException.Kind.QUARANTINED, why));
  }

  /** Callers share a backup that has not begun yet, so at most one is ever waiting. */
  @Override
  public synchronized CompletableFuture<BackupInfo> backup() {
    if (nextBackup == null) {
      nextBackup = CompletableFuture.supplyAsync(this::takeBackup, upkeep);
    }
    return nextBackup.copy();
  }

  private BackupInfo takeBackup() {
    synchronized (this) {
      nextBackup = null;
    }
    return Io.call(role.incarnation()::backup).info();
  }

  @Override
  public CompletableFuture<List<BackupInfo>> scrub() {
    return role.incarnation().fencing().tombstones().thenCompose(scrubber::scrub);
  }

  @Override
  public CompletableFuture<RepairReport> acceptLoss(RepairOptions options) {
    return CompletableFuture.supplyAsync(() -> Io.call(() -> role.acceptLoss(options)), upkeep);
  }

  @Override
  public StoreStatus status() {
    return role.status();
  }

  private void watch() {
    if (role.incarnation().fencing().condition() == Condition.SUPERSEDED) {
      throw new IllegalStateException("Another process has started as " + context.config().name());
    }
    role.incarnation().checkpointIfDue();
    upkeep.schedule(UPKEEP_INTERVAL, this::watch);
  }

  private void maintain() {
    try {
      context.backups().prune();
      role.maintain();
      upkeep.schedule(UPKEEP_INTERVAL, this::maintain);
    } catch (IOException | UncheckedIOException e) {
      LOG.error("Cannot back up or trim the node's files; trying again in {}", UPKEEP_RETRY, e);
      upkeep.schedule(UPKEEP_RETRY, this::maintain);
    }
  }

  /** Stops with a checkpoint, so that the next start has little to replay. */
  @Override
  public void close() throws IOException {
    scrubber.close();
    upkeep.close();
    role.close();
  }
}
