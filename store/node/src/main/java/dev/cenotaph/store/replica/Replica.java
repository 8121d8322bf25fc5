package dev.cenotaph.store.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.replication.Follower;
import dev.cenotaph.store.replication.ServedMark;
import dev.cenotaph.store.writable.ConfirmedBackup;
import dev.cenotaph.store.writable.OtherCopies;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read-only copy of a primary. After a start it serves once it has caught up. If its primary is
 * silent it serves what it has, unless it may once have served more. One that cannot follow a
 * primary that serves is not ready. It still answers reads, because it may hold the last copy of
 * some rows.
 */
public final class Replica implements NodeRole {
  /** Each attempt costs the primary a backup, and the replica follows nothing meanwhile. */
  private static final Duration BETWEEN_MENDINGS = Duration.ofSeconds(30);

  private final CopyContext context;
  private final ServedMark served;
  private volatile ReplicaIncarnation current;
  private volatile long ledSinceNanos = System.nanoTime();
  private long mendAtNanos = System.nanoTime();
  private boolean hindered;
  private long hinderedSinceNanos;

  public Replica(CopyContext context) throws IOException {
    this.context = context;
    served = new ServedMark(new FolderDisk(context.layout().log()));
    current = new ReplicaIncarnation(context, served);
  }

  private void swapInSeed() {
    try {
      current.close();
      context.data().swapIn();
      current = new ReplicaIncarnation(context, served);
    } catch (IOException | RuntimeException e) {
      Fatal.halt("Cannot replace the data folder", e);
    }
  }

  @Override
  public StoreIncarnation incarnation() {
    return current.store();
  }

  @Override
  public @Nullable String loss() {
    return null;
  }

  @Override
  public CompletableFuture<Void> confirmPrimary() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public String primary() {
    return context.identity().node();
  }

  @Override
  public ShardWriter writer() {
    return this::write;
  }

  private void write(List<Write> writes, Outcomes outcomes) {
    new Answers(outcomes).turnAway(writes, TurnedAway.Cause.READ_ONLY, readOnly());
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    return CompletableFuture.failedFuture(new IllegalArgumentException(readOnly()));
  }

  private String readOnly() {
    return "This store is a replica; write to " + context.identity().store().primary();
  }

  @Override
  public RepairReport acceptLoss(RepairOptions options) throws IOException {
    checkArgument(options.equals(RepairOptions.NONE), "A replica can only seed from its primary");
    checkState(
        current.follower().diverged() || current.follower().refusesSeed(),
        "This replica holds nothing that its primary is known to lack");
    Backup aside = current.store().setAside();
    // The older backups are of the rows that it gives up, and one may go further than the data.
    context.backups().setAside(backup -> true);
    current.follower().giveUpData();
    return new RepairReport(null, List.of(), List.of(), 0, aside.folder().toString(), List.of());
  }

  /** The checkpoint lets a replica that crashes next serve as much as its backup holds. */
  @Override
  public Backup backup() throws IOException {
    StoreIncarnation store = current.store();
    Backup backup = ConfirmedBackup.take(store, context.backups(), this::confirmedEnd);
    store.checkpoint();
    served.maintain(store, current.follower());
    return backup;
  }

  /** The primary's offsets say nothing of a replica that cannot follow it. */
  private OptionalLong confirmedEnd() {
    return current.follower().trouble() == null
        ? new OtherCopies(context).endOf(current.link().target())
        : OptionalLong.empty();
  }

  @Override
  public void maintain() throws IOException {
    if (current.follower().seeded()) {
      swapInSeed();
      if (context.damage().found() != null) {
        current.store().damage();
      }
    }
    mendIfDue();
    current.tidy();
    served.maintain(current.store(), current.follower());
    watchFollowing();
  }

  private void mendIfDue() {
    if (context.damage().found() != null && System.nanoTime() - mendAtNanos >= 0) {
      mendAtNanos = System.nanoTime() + BETWEEN_MENDINGS.toNanos();
      current.follower().mend();
    }
  }

  /** A fetch of a backup raises no alert however long it takes, and clears none until it ends. */
  private void watchFollowing() {
    long now = System.nanoTime();
    if (!current.link().primaryIsUp()) {
      ledSinceNanos = now;
    }
    String obstacle = obstacle(current);
    if (!hindered) {
      hinderedSinceNanos = now;
    }
    hindered = obstacle != null;
    if (obstacle == null) {
      context.warnings().set(List.of());
    } else if (now - hinderedSinceNanos >= context.tuning().replicaPatience().toNanos()
        && !current.link().seeding()) {
      StoreFault.Builder fault = StoreFault.newBuilder().setKind(StoreFault.Kind.NOT_FOLLOWING);
      fault
          .setName(Objects.requireNonNull(context.identity().store().primary()))
          .setDetail(obstacle);
      context.warnings().set(List.of(fault.build()));
    }
  }

  /**
   * A primary may simply be down, and its replica then serves what it has. The silence of one that
   * is up is the replica's trouble.
   */
  private @Nullable String obstacle(ReplicaIncarnation now) {
    String obstacle = now.follower().obstacle();
    Duration patience = context.tuning().replicaPatience();
    boolean cutOff =
        now.follower().silence().compareTo(patience) >= 0
            && now.link().primaryIsUp()
            && System.nanoTime() - ledSinceNanos >= patience.toNanos();
    return obstacle == null && cutOff ? "It hears nothing from the copy that leads" : obstacle;
  }

  @Override
  public @Nullable String whyIrreplaceable() {
    String trouble = current.follower().trouble();
    return trouble == null || current.store().applier().offset() == 0
        ? null
        : "It does not follow its primary: " + trouble;
  }

  @Override
  public StoreStatus status() {
    ReplicaIncarnation now = current;
    Follower follower = now.follower();
    long applied = now.store().applier().offset();
    String obstacle = obstacle(now);
    return new StoreStatus(
        obstacle == null ? now.store().notServing() : "It cannot follow its primary. " + obstacle,
        follower.trouble(),
        Math.max(applied, follower.lag().durableOffset()),
        applied,
        0,
        follower.lag().millis(applied),
        context.counts().replayed().get(),
        context.counts().refused().get());
  }

  @Override
  public void close() throws IOException {
    current.close();
  }
}
