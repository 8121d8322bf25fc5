package dev.cenotaph.store.split;

import static dev.cenotaph.protocol.v1.SplitPhase.CUTTING;
import static dev.cenotaph.protocol.v1.SplitPhase.NOT_SPLITTING;
import static dev.cenotaph.protocol.v1.SplitPhase.PREPARING;
import static java.util.function.Predicate.not;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.DutyCycle;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.protocol.v1.PlaceReport;
import dev.cenotaph.protocol.v1.PlaceRuling;
import dev.cenotaph.protocol.v1.SplitNews;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.NodeRole;
import dev.cenotaph.store.data.RowDamage;
import dev.cenotaph.store.data.StoreIncarnation;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's part in its store's splits. Each step works out what is left from the shard's state
 * and the copy's files, so there is nothing to resume after a crash. It has a thread of its own,
 * which starts only once there is work.
 */
public final class CopySplit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CopySplit.class);

  /** The child's writes wait while its parent's copy reaches the cut. */
  private static final Duration NEAR_CUT = Duration.ofMillis(5);

  private static final Duration ASK_AGAIN = Duration.ofSeconds(1);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** A repeated report ends a phase that waited only for a node which has been written off. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final double CLEANING_SHARE = 0.5;
  private static final long IDLE_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  private final CopyContext context;
  private final NodeRole role;
  private final SplitHost host;
  private final Births births;
  private final ThreadLoop loop = new ThreadLoop("split");
  private final AtomicBoolean due = new AtomicBoolean();
  private final Runnable stopListening;
  private final Set<Path> namedAside = ConcurrentHashMap.newKeySet();

  /** The last situation in which nothing was left to do. */
  private volatile @Nullable Situation settled;

  private volatile boolean involved;
  private volatile boolean closed;

  // These belong to the loop.
  private @Nullable Situation allowed;
  private @Nullable Situation done;
  private @Nullable SplitNews told;
  private long toldAtNanos;
  private long restUntilNanos = loop.nanos();

  private record Situation(Portion portion, StoreIncarnation store) {}

  public CopySplit(CopyContext context, NodeRole role, SplitHost host) {
    this.context = context;
    this.role = role;
    this.host = host;
    births = new Births(context, host, () -> report(SplitNews.getDefaultInstance()));
    stopListening = context.peers().listen(this::prompt);
  }

  /** To be called often. Any thread may call. */
  public void prompt() {
    Situation now = situation();
    if (now.portion().hasSplit() || now.portion().split() != NOT_SPLITTING) {
      involved = true;
    }
    if (involved && !now.equals(settled)) {
      stepAfter(Duration.ZERO);
    }
  }

  private Situation situation() {
    return new Situation(context.ownership().portion(), role.incarnation());
  }

  private void stepAfter(Duration pause) {
    if (!due.getAndSet(true)) {
      loop.schedule(pause, this::tryStep);
    }
  }

  private void tryStep() {
    due.set(false);
    try {
      Io.checked(() -> step(situation()));
    } catch (StatusRuntimeException | CancellationException e) {
      LOG.debug("A step of the split is put off: {}", e.toString());
    } catch (IOException | CompletionException | GateClosedException e) {
      LOG.warn(
          "Shard {} cannot go on with its split, and will try again: {}",
          context.identity().shard(),
          e.toString());
      restUntilNanos = loop.nanos() + AFTER_FAILURE.toNanos();
    }
  }

  private void step(Situation now) throws IOException {
    Portion portion = now.portion();
    if (loop.nanos() - restUntilNanos < 0) {
      return;
    }
    // A copy in quarantine would hand erased rows on to its child.
    boolean serves = now.store().fencing().condition() == Condition.SERVING;
    if (!now.equals(done) && !(serves && doPart(now))) {
      return;
    }
    done = now;
    if (portion.split() == NOT_SPLITTING) {
      settled = now;
    } else {
      tell(news(now).setDone(portion.split()));
    }
  }

  /** Says whether the copy has done all that the phase asks of it. */
  private boolean doPart(Situation now) throws IOException {
    Portion portion = now.portion();
    StoreIncarnation store = now.store();
    if (portion.split() == CUTTING) {
      return cut(now);
    }
    if (portion.hasSplit() && !clean(now)) {
      return false;
    }
    int nextChild = portion.shard() + portion.modulus();
    if (portion.split() == PREPARING) {
      // A replica that cannot follow would never reach the cut, and the split could not be
      // abandoned.
      if (role.status().notFollowing() != null) {
        return false;
      }
      // The cleaning takes the child's rows from the log and the backups that could mend them.
      String damage = store.awaitDamage();
      if (damage != null) {
        throw new RowDamage.Refusal(damage);
      }
      births.prepare(nextChild);
      // The child's snapshot will have only the later writes to flush, and its writes wait for
      // that.
      try (var unused = DiskBudget.node().hurry()) {
        store.checkpoint();
      }
    } else {
      births.abandon(nextChild);
    }
    return true;
  }

  private boolean cut(Situation now) throws IOException {
    Portion portion = now.portion();
    if (portion.isChild()) {
      // Its log does not reach back to its first rows, so a lost data folder needs this.
      if (context.identity().store().primary() == null && context.backups().newest().isEmpty()) {
        onUpkeep(now.store()::backup);
      }
      return true;
    }
    if (portion.cut() == null) {
      role.cut()
          .ifPresent(
              cut -> {
                LOG.info("Cut shard {} at offset {}", portion.shard(), cut.getOffset());
                report(news(now).setCut(cut).build());
              });
      return false;
    }
    if (!hasReachedCut(now)) {
      stepAfter(NEAR_CUT);
      return false;
    }
    births.makeIfMissing(portion, now.store());
    return true;
  }

  /** The node's map must have got as far too, since that says which children it is to hold. */
  private boolean hasReachedCut(Situation now) {
    Cut cut = now.portion().cut();
    return context.peers().shardMap().shards() >= now.portion().modulus()
        && (cut == null || now.store().applier().offset() >= cut.getOffset());
  }

  /** Rids the data, the log and then the backups of the other half's rows. */
  private boolean clean(Situation now) throws IOException {
    if (now.store().heldModulus() < now.portion().modulus()) {
      if (!hasReachedCut(now) || !mayDropRows(now) || !host.cleaning().tryAcquire()) {
        return false;
      }
      try {
        var pace = new DutyCycle(System::nanoTime, cleaningShare(now.store()));
        now.store().keepOnly(now.portion(), pace.after(this::checkOpen));
      } finally {
        host.cleaning().release();
      }
      LOG.info("Shard {} has dropped the other half's rows", now.portion().shard());
    }
    return onUpkeep(() -> replaceOldBackups(now));
  }

  /** A cleaning rests only while the copy has writes to protect. */
  private static DoubleSupplier cleaningShare(StoreIncarnation store) {
    var lastOffset = new AtomicLong(-1);
    var lastWriteNanos = new AtomicLong();
    return () -> {
      long offset = store.applier().offset();
      if (lastOffset.getAndSet(offset) != offset) {
        lastWriteNanos.set(System.nanoTime());
      }
      return System.nanoTime() - lastWriteNanos.get() < IDLE_AFTER_NANOS ? CLEANING_SHARE : 1;
    };
  }

  /**
   * After a restore these may be the last of a child's rows, which its repair will need. A copy
   * that began empty reopens no split, and has only what another copy has had.
   */
  private boolean mayDropRows(Situation now) {
    if (now.portion().split() == NOT_SPLITTING
        || now.equals(allowed)
        || report(news(now).setServes(true).build()).getAllServe()) {
      allowed = now;
      return true;
    }
    restUntilNanos = loop.nanos() + ASK_AGAIN.toNanos();
    return false;
  }

  /** Newer backups displace the old ones. One that is set aside goes only when it expires. */
  private boolean replaceOldBackups(Situation now) throws IOException {
    Backups backups = context.backups();
    Predicate<Backup> old = backup -> backup.heldModulus() < now.portion().modulus();
    List<Backup> displaced = backups.displaced();
    if (backups.restorable().stream().filter(old).anyMatch(not(displaced::contains))) {
      now.store().backup();
    }
    List<Path> aside =
        Stream.concat(
                backups.all().stream()
                    .filter(old)
                    .filter(not(backups.restorable()::contains))
                    .map(Backup::folder),
                now.portion().split() == NOT_SPLITTING
                    ? Stream.empty()
                    : backups.lostLogs().folders().stream())
            .toList();
    for (Path folder : aside) {
      if (namedAside.add(folder)) {
        LOG.warn(
            "The split waits until {} expires, which is set aside. To go on sooner, stop the node and move it away",
            folder);
      }
    }
    return aside.isEmpty()
        && backups.all().stream().noneMatch(old)
        && !backups.isDeleting()
        && !context.data().isBeingReplaced();
  }

  private <T> T onUpkeep(Io.Call<T> work) {
    return CompletableFuture.supplyAsync(() -> Io.call(work), context.upkeep()).join();
  }

  private void checkOpen() {
    if (closed) {
      throw new CancellationException("The copy is closing");
    }
  }

  private static SplitNews.Builder news(Situation now) {
    return SplitNews.newBuilder()
        .setShards(now.portion().modulus())
        .setIncarnation(now.store().fencing().incarnation());
  }

  private void tell(SplitNews.Builder news) {
    if (!Objects.equals(news.build(), told) || loop.nanos() - toldAtNanos > REPEAT_NANOS) {
      report(news.build());
      told = news.build();
      toldAtNanos = loop.nanos();
    }
  }

  private PlaceRuling report(SplitNews news) {
    return host.report(
        PlaceReport.newBuilder()
            .setNode(context.identity().node())
            .setShard(context.identity().shard())
            .setSplit(news)
            .build());
  }

  /** Call it before the copy's upkeep thread is closed. */
  @Override
  public void close() {
    closed = true;
    stopListening.run();
    loop.close();
  }
}
