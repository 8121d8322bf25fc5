package dev.cenotaph.store.primary;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.Replayer;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's session together with its log. It rolls forward and then opens, or else finds that
 * writes are lost and stays out. Even then it sweeps and confirms erasures.
 */
final class PrimaryIncarnation implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryIncarnation.class);
  private static final Duration POLL = Duration.ofMillis(5);

  /** A disk that is put back by less than this may go unnoticed. Each mark costs a Raft commit. */
  private static final Duration MARK_INTERVAL = Duration.ofSeconds(1);

  /** In a larger store the interval is this for each shard, which caps its marks at 20 a second. */
  private static final Duration MARK_INTERVAL_PER_SHARD = Duration.ofMillis(50);

  private static final Duration LAST_MARK_PATIENCE = Duration.ofMillis(500);

  private final Parts parts;
  private final StoreIncarnation session;
  private final @Nullable WriteLog log;
  private final LogThreads threads = new LogThreads();
  private final Thread roller = new Thread(this::rollForward, "roll-forward");
  private final CountDownLatch closing = new CountDownLatch(1);
  private volatile boolean awaitingAuthority;
  private volatile @Nullable String loss;

  PrimaryIncarnation(Parts parts) throws IOException {
    this.parts = parts;
    Recovery.Result recovered = Recovery.recover(parts);
    log = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    if (recovered instanceof Recovery.Lost lost) {
      stayOut(lost.why());
    }
    // The log counts this start before the authority can. One with a damaged end is left as it is.
    if (log != null && log.tailDamage() == null) {
      log.begin(
          this::apply, threads.environment(parts.tuning().segmentBytes(), parts.logSyncNanos()));
    }
    session = new StoreIncarnation(parts, new LogTrail(parts, this::soundLog));
    if (log != null) {
      parts.data().keep(log.lineage());
      session.nameJobs(new JobIds(log.lineage()));
      roller.setDaemon(true);
      roller.start();
    }
  }

  private CompletableFuture<Void> apply(List<Change> changes, long through) {
    return session.applier().apply(changes, through);
  }

  StoreIncarnation session() {
    return session;
  }

  /** The log, unless writes are lost or the term is over. */
  @Nullable WriteLog soundLog() {
    return loss == null && closing.getCount() > 0 ? log : null;
  }

  @Nullable String loss() {
    return loss;
  }

  @Nullable String notServing() {
    if (loss != null) {
      return loss;
    }
    return awaitingAuthority && session.fencing().condition() == Condition.STARTING
        ? StoreStatus.AWAITING_AUTHORITY
        : session.notServing();
  }

  /** How far the authority knows this node's log to have reached before this start. */
  long recordedOffset() {
    CompletableFuture<Optional<LogMark>> recorded = session.fencing().recordedLog();
    checkState(
        recorded.isDone(),
        "The node has yet to hear from the authority what it has lost; try again");
    return recorded.join().map(LogMark::getOffset).orElse(0L);
  }

  private void rollForward() {
    try {
      if (log != null) {
        // Should the log prove damaged, the data must still fit a good copy of it.
        session.follow(log.lastWrittenEpochId());
        replay(log);
        log.checkTail();
        serveUnlessReplaced(log);
      }
    } catch (LogDamagedException e) {
      stayOut(String.valueOf(e.getMessage()));
    } catch (CancellationException e) {
      LOG.debug("Stopped while rolling forward");
    } catch (IOException | UncheckedIOException e) {
      Fatal.halt("Cannot read the log", e);
    }
  }

  private void replay(WriteLog source) throws IOException {
    Replayer replayer = session.replayer();
    long from = replayer.offset();
    try (LogReader reader = source.readAfter(from)) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        replayer.replay(frames, source.valueFiles());
      }
    } finally {
      await(replayer.applied()::isDone);
    }
    LOG.info("Rolled forward from offset {} to {}", from, replayer.offset());
  }

  /** A log that was wiped or put back looks sound, and only the authority knows better. */
  private void serveUnlessReplaced(WriteLog source) {
    awaitingAuthority = true;
    CompletableFuture<Optional<LogMark>> recorded = session.fencing().recordedLog();
    await(recorded::isDone);
    var witness = new LogWitness(source, session.fencing());
    String mismatch = witness.mismatch(recorded.join());
    if (mismatch != null) {
      stayOut(mismatch);
      return;
    }
    await(witness.record()::isDone);
    session.followOn(source.epochId());
    session.open();
    awaitingAuthority = false;
    keepRecording(witness);
  }

  /** Returns when the node stops, once the log's end is on record or the authority proves slow. */
  private void keepRecording(LogWitness witness) {
    Duration interval =
        Comparators.max(
            MARK_INTERVAL, MARK_INTERVAL_PER_SHARD.multipliedBy(parts.identity().store().shards()));
    CompletableFuture<Void> last = witness.record();
    while (!Uninterruptibles.awaitUninterruptibly(closing, interval)) {
      last = last.isDone() ? witness.record() : last;
    }
    witness
        .record()
        .completeOnTimeout(null, LAST_MARK_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void await(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      if (closing.getCount() == 0) {
        throw new CancellationException();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void stayOut(String why) {
    loss =
        "Acknowledged writes may be lost: "
            + why
            + ". Put the log back and restart, or run \"cenotaph accept-loss\" (POST"
            + " /v1/accept-loss) to go on from the best surviving replica or backup";
    LOG.error("The node stays out. {}", loss);
  }

  @Override
  public void close() throws IOException {
    closing.countDown();
    session.replayer().cancel();
    Uninterruptibles.joinUninterruptibly(roller);
    try (log;
        threads) {
      session.close();
    }
  }
}
