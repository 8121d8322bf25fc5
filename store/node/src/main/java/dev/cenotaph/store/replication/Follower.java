package dev.cenotaph.store.replication;

import com.google.common.collect.Comparators;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a replica's data from its primary. It reads no faster than the engine applies, and opens
 * the data once it has all that the primary had when they connected. If the log no longer reaches
 * back far enough, it fetches a backup and ends. Any thread may call.
 */
public final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration SLOW_RETRY = Duration.ofSeconds(5);
  private static final Duration SLOWEST_RETRY = Duration.ofMinutes(5);

  /** The primary sends something twice a second. */
  private static final Duration TOO_SILENT = Duration.ofSeconds(5);

  private static final String DIVERGED =
      "It holds records that its primary's log does not, and keeps them. Read from it what you need,"
          + " or repair the primary from it; \"cenotaph accept-loss\" on this node gives them up";

  private static final String DAMAGED_SEED =
      "Its primary's backup is damaged (%s), so it does not take it. Mend the primary's rows if"
          + " need be, and back it up again. \"cenotaph accept-loss\" on this node sets its rows"
          + " aside, and takes the backup as it is";

  private final Loop loop;
  private final PrimaryLink link;
  private final OpenData data;
  private final Replayer replayer;
  private final ValueFiles files;
  private final ServedMark served;
  private final Replayer.Journal journal;
  private final Consumer<Lineage> keepLineage;
  private final Lag lag;
  private volatile boolean stopped;
  private volatile boolean seeded;
  private volatile boolean givenUp;
  private volatile boolean mendIsDue;
  private volatile boolean refusesSeed;
  private volatile boolean primaryChanged;
  private volatile @Nullable String obstacle;
  private volatile long heardNanos;
  private volatile long receivedNanos;
  private volatile boolean storing;
  private volatile long storedNanos;
  private volatile @Nullable String trouble = "It has not reached its primary yet";

  /** Stands for the pause before the next connection, if one is under way. On the loop. */
  private @Nullable Object pausing;

  /** Grows with each damaged backup, since the next is likely to be the same. On the loop. */
  private Duration seedPause = SLOW_RETRY;

  /**
   * @param loop writes large values and waits for checkpoints, so it must be this follower's own
   * @param files for large values on their way into the engine
   * @param keepLineage durably stores the primary's lineage beside the data
   */
  public Follower(
      Loop loop,
      PrimaryLink link,
      OpenData data,
      ValueFiles files,
      ServedMark served,
      Replayer.Journal journal,
      Consumer<Lineage> keepLineage) {
    this.served = served;
    this.journal = journal;
    this.loop = loop;
    this.link = link;
    this.data = data;
    this.files = files;
    this.keepLineage = keepLineage;
    replayer = data.replayer();
    lag = new Lag(loop::nanos);
    heardNanos = loop.nanos();
    receivedNanos = heardNanos;
    storedNanos = heardNanos;
  }

  public void start() {
    later(this::connect);
  }

  /** No step begins after this. The caller closes the link and the loop. */
  public void stop() {
    stopped = true;
  }

  public Lag lag() {
    return lag;
  }

  /** Why the replica is not following just now, or null if it is. */
  public @Nullable String trouble() {
    return trouble == null && silence().compareTo(TOO_SILENT) > 0
        ? "It has read nothing from its primary for " + silence().toSeconds() + " s"
        : trouble;
  }

  /** Why the replica could not follow when its primary last served, or null if it could. */
  public @Nullable String obstacle() {
    return obstacle;
  }

  public boolean diverged() {
    return DIVERGED.equals(obstacle);
  }

  /** Whether it needs a backup, and keeps its rows because the last that it fetched was damaged. */
  public boolean refusesSeed() {
    return refusesSeed;
  }

  /** Has the replica seed itself, whatever it holds and whatever the backup's state. */
  public void giveUpData() {
    givenUp = true;
    if (refusesSeed) {
      cutPauseShort();
    }
  }

  /** Has the replica try once to replace its damaged rows, when it next hears from its primary. */
  public void mend() {
    mendIsDue = true;
  }

  /** Cuts short the pause after a failure, which was the former primary's. */
  public void primaryChanged() {
    primaryChanged = true;
    cutPauseShort();
  }

  private void cutPauseShort() {
    later(
        () -> {
          if (pausing != null) {
            retryAfter(RETRY);
          }
        });
  }

  /** Whether a backup has been fetched, and waits to be swapped in. */
  public boolean seeded() {
    return seeded;
  }

  /** For how long the primary has sent nothing. */
  public Duration silence() {
    return Duration.ofNanos(loop.nanos() - heardNanos);
  }

  /** The part of the silence since the last piece was stored. None is asked for until then. */
  Duration waiting() {
    return storing
        ? Duration.ZERO
        : Comparators.min(silence(), Duration.ofNanos(loop.nanos() - storedNanos));
  }

  /** For how long the primary has sent no record. */
  Duration idleness() {
    return Duration.ofNanos(loop.nanos() - receivedNanos);
  }

  private void later(Runnable step) {
    loop.execute(
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  private void retryAfter(Duration pause) {
    Object mine = new Object();
    pausing = mine;
    Runnable resume =
        () -> {
          if (mine.equals(pausing)) {
            connect();
          }
        };
    loop.schedule(primaryChanged ? RETRY : pause, () -> later(resume));
  }

  private void connect() {
    pausing = null;
    primaryChanged = false;
    if (givenUp) {
      link.seed(LogMarker.NONE, new Seeding());
      return;
    }
    try {
      // A stream that broke may have left part of a value, which the next one sends again.
      files.deleteAfter(replayer.offset());
      new Stream().open();
    } catch (UncheckedIOException e) {
      failed(e, RETRY);
    }
  }

  private LogMarker position() {
    return new LogMarker(data.epochId(), replayer.offset());
  }

  private void seedBecause(String why) {
    if (!refusesSeed) {
      reportObstacle(why + ". Seeding from a backup");
    }
    link.seed(position(), new Seeding());
  }

  private void primaryLostItsLog(String why) {
    // If the rows were given up, that was for a copy that is now lost itself.
    givenUp = false;
    report(why);
  }

  private void offerCopy(String why) {
    primaryLostItsLog(why);
    try {
      link.offer();
      retryAfter(RETRY);
    } catch (IOException e) {
      failed(e, RETRY);
    }
  }

  /** Reports a failure, and connects again after a pause that is longer for a local one. */
  private void failed(Exception failure, Duration pause) {
    if (!(failure instanceof ReplicationException remote)) {
      reportObstacle(failure.toString());
      retryAfter(SLOW_RETRY);
      return;
    }
    switch (remote.kind()) {
      case AWAY -> report(remote.why());
      case LOG_LOST -> primaryLostItsLog(remote.why());
      case DIVERGED -> reportObstacle(DIVERGED);
      case NEEDS_SEED, REFUSED -> reportObstacle(remote.why());
    }
    retryAfter(pause);
  }

  private void reportObstacle(String why) {
    obstacle = why;
    report(why);
  }

  private void report(String why) {
    if (!why.equals(trouble) && !stopped) {
      LOG.warn("Not following the primary. {}", why);
    }
    trouble = why;
  }

  /** One connection to the primary's feed. */
  private final class Stream implements PrimaryLink.Receiver {
    private static final long UNKNOWN = -1;

    private PrimaryLink.@Nullable Subscription subscription;

    /** The offset at which the replica has caught up. */
    private long target = UNKNOWN;

    void open() {
      subscription = link.follow(position(), this);
      subscription.request();
    }

    @Override
    public void onPiece(LogPiece piece) {
      whileOpen(
          open -> {
            if (mendIsDue) {
              mendIsDue = false;
              close(open);
              seedBecause("Its rows are damaged");
              return;
            }
            storing = true;
            try {
              receive(piece);
              replayer.room().thenRun(() -> whileOpen(PrimaryLink.Subscription::request));
            } catch (LogDamagedException e) {
              close(open);
              seedBecause("A value from the primary's log is damaged");
            } catch (IOException | UncheckedIOException e) {
              close(open);
              failed(e, RETRY);
            } finally {
              storedNanos = loop.nanos();
              storing = false;
            }
          });
    }

    @Override
    public void onEnd(ReplicationException why) {
      whileOpen(
          open -> {
            close(open);
            switch (why.kind()) {
              case NEEDS_SEED -> seedBecause(why.why());
              case LOG_LOST -> offerCopy(why.why());
              default -> failed(why, RETRY);
            }
          });
    }

    private void whileOpen(Consumer<PrimaryLink.Subscription> step) {
      later(
          () -> {
            if (subscription != null) {
              step.accept(subscription);
            }
          });
    }

    private void close(PrimaryLink.Subscription open) {
      subscription = null;
      open.cancel();
    }

    private void receive(LogPiece piece) throws IOException {
      heardNanos = loop.nanos();
      if (target == UNKNOWN) {
        LOG.info("Following the primary from offset {}", replayer.offset());
        keepLineage.accept(Lineage.from(piece.getLineageList()));
        data.follow(piece.getEpochId());
        target = piece.getDurableOffset();
      }
      lag.heard(piece.getDurableOffset());
      if (piece.getValueOffset() != 0 || piece.getFramesCount() > 0) {
        data.requireRoom();
      }
      if (piece.getValueOffset() != 0) {
        files.receive(piece.getValueOffset(), piece.getValue());
      }
      if (piece.getFramesCount() > 0) {
        receivedNanos = heardNanos;
        served.receiving(piece.getFrames(piece.getFramesCount() - 1).getLast());
        replayer.replay(piece.getFramesList().stream().map(Frame::from).toList(), files, journal);
      }
      trouble = null;
      // A heartbeat clears no obstacle while records wait, since the next of them may fail again.
      if (piece.getFramesCount() > 0 || replayer.offset() >= piece.getDurableOffset()) {
        obstacle = null;
        refusesSeed = false;
        seedPause = SLOW_RETRY;
      }
      if (replayer.offset() >= target) {
        replayer.applied().thenRun(data::open);
        target = Long.MAX_VALUE;
      }
    }
  }

  /** One attempt to fetch a backup. */
  private final class Seeding implements PrimaryLink.SeedListener {
    @Override
    public void onProgress() {
      heardNanos = loop.nanos();
    }

    @Override
    public boolean takesDamaged() {
      return givenUp;
    }

    @Override
    public void onFetched() {
      seeded = true;
    }

    /** The pause is long, because each attempt may cost the primary a backup. */
    @Override
    public void onFailure(IOException why) {
      later(() -> failed(why, SLOW_RETRY));
    }

    @Override
    public void onDamaged(String damage) {
      later(
          () -> {
            refusesSeed = true;
            reportObstacle(DAMAGED_SEED.formatted(damage));
            retryAfter(givenUp ? RETRY : seedPause);
            seedPause = Comparators.min(seedPause.multipliedBy(2), SLOWEST_RETRY);
          });
    }
  }
}
