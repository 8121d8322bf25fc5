package dev.cenotaph.store.primary;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.engines.Change;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.Replayer;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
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

  private final StoreIncarnation session;
  private final @Nullable WriteLog log;
  private final Thread roller = new Thread(this::rollForward, "roll-forward");
  private volatile @Nullable String loss;
  private volatile boolean closed;

  PrimaryIncarnation(Parts parts) throws IOException {
    Recovery.Result recovered = Recovery.recover(parts);
    log = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    if (recovered instanceof Recovery.Lost lost) {
      stayOut(lost.why());
    }
    // The log counts this start before the authority can. One with a damaged end is left as it is.
    if (log != null && log.tailDamage() == null) {
      log.timeSyncs(parts.logSyncNanos());
      log.begin(this::apply, parts.tuning().segmentBytes());
    }
    session = new StoreIncarnation(parts, new LogTrail(parts, this::soundLog));
    if (log != null) {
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
    return loss == null && !closed ? log : null;
  }

  @Nullable String loss() {
    return loss;
  }

  private void rollForward() {
    try {
      if (log != null) {
        // Should the log prove damaged, the data must still fit a good copy of it.
        session.follow(log.lastWrittenEpochId());
        replay(log);
        log.checkTail();
        openUnlessReplaced(log);
      }
    } catch (LogDamagedException e) {
      stayOut(String.valueOf(e.getMessage()));
    } catch (CancellationException e) {
      LOG.debug("Stopped while rolling forward");
    } catch (IOException e) {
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

  /**
   * A node that has lost all its folders looks new, and only the authority knows better: it has
   * seen more starts than the log has.
   */
  private void openUnlessReplaced(WriteLog source) {
    if (source.durableOffset() == 0) {
      await(() -> session.fencing().incarnation() > 0);
      if (session.fencing().incarnation() > source.starts()) {
        stayOut("this node has run before, but not with this log, which is empty");
        return;
      }
    }
    session.followOn(source.epochId());
    session.open();
  }

  private void await(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      if (closed) {
        throw new CancellationException();
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void stayOut(String why) {
    loss =
        "Acknowledged writes may be lost: "
            + why
            + ". Put the log back and restart, or accept the loss with POST /v1/accept-loss,"
            + " after which the replicas drop whatever only they still hold";
    LOG.error("The node stays out. {}", loss);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    session.replayer().cancel();
    Uninterruptibles.joinUninterruptibly(roller);
    try (log) {
      session.close();
    }
  }
}
