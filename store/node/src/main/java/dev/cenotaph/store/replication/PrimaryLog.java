package dev.cenotaph.store.replication;

import com.google.common.collect.Comparators;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of a shard's only copy, for the length of one start. It rolls the data forward, checks
 * the log against the authority's record, has its own epoch recorded, and only then lets the node
 * serve. If a step shows that writes are lost, the node stays out. Any thread may call.
 */
public final class PrimaryLog implements FeedSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PrimaryLog.class);

  /** A disk that is put back by less than this may go unnoticed. Each mark costs a Raft commit. */
  private static final Duration MARK_INTERVAL = Duration.ofSeconds(1);

  /** In a larger store the interval is this for each shard, which caps its marks at 20 a second. */
  private static final Duration MARK_INTERVAL_PER_SHARD = Duration.ofMillis(50);

  /** How long a clean stop waits for its mark. */
  public static final Duration LAST_MARK_PATIENCE = Duration.ofMillis(500);

  private enum Stage {
    ROLLING_FORWARD,
    AWAITING_AUTHORITY,
    SERVING
  }

  private final @Nullable WriteLog log;
  private final Loop loop;
  private final Duration markInterval;
  private final CompletableFuture<Void> lastMark = new CompletableFuture<>();
  private final CompletableFuture<Void> serving = new CompletableFuture<>();
  private volatile Stage stage = Stage.AWAITING_AUTHORITY;
  private volatile @Nullable String loss;
  private volatile boolean stopped;
  private volatile @Nullable GroupCommit writer;

  // These belong to the loop.
  private @Nullable LogReader reader;
  private @Nullable LogWitness witness;

  /**
   * @param loop reads the log and waits for the engine's checkpoints, so it must be this one's own
   * @param shards how many the store has
   */
  public PrimaryLog(Recovery.Result recovered, Loop loop, int shards) {
    this.loop = loop;
    markInterval = markInterval(shards);
    log = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    if (recovered instanceof Recovery.Lost lost) {
      stayOut(lost.why());
    }
  }

  /** How often the primary of one of this many shards has its log's end recorded. */
  public static Duration markInterval(int shards) {
    return Comparators.max(MARK_INTERVAL, MARK_INTERVAL_PER_SHARD.multipliedBy(shards));
  }

  /**
   * Begins the log's next epoch, unless its end is damaged. Call it before the participant starts,
   * so that the authority never counts more starts than the log does.
   */
  public void begin(ChangeSink sink, LogEnvironment env) throws IOException {
    if (log != null && log.tailDamage() == null) {
      writer = log.begin(sink, env);
    }
  }

  /** Null unless the log has begun. */
  public @Nullable GroupCommit writer() {
    return writer;
  }

  /** Completes, on the loop, once the log has proved to be current. */
  public CompletableFuture<Void> serving() {
    return serving;
  }

  /** Rolls the data forward and opens it, in the background. Call it once, after {@link #begin}. */
  public void start(OpenData data, LogRegistry registry) {
    if (log != null) {
      stage = Stage.ROLLING_FORWARD;
      var start = new Start(log, data, registry);
      later(start::rollForward);
    }
  }

  /** The log, unless writes are lost or the node is stopping. */
  public @Nullable WriteLog sound() {
    return loss == null && !stopped ? log : null;
  }

  @Override
  public WriteLog forReplicas() throws ReplicationException {
    WriteLog sound = sound();
    if (loss != null) {
      throw new ReplicationException(Kind.LOG_LOST, "The primary has lost its log");
    }
    if (sound == null || stage != Stage.SERVING) {
      throw new ReplicationException(Kind.AWAY, "The primary does not serve");
    }
    return sound;
  }

  /** Why the node stays out, if it does. */
  public @Nullable String loss() {
    return loss;
  }

  public boolean awaitsAuthority() {
    return stage == Stage.AWAITING_AUTHORITY;
  }

  /** Completes once the log's end is on record, or the authority proves slow. */
  public CompletableFuture<Void> stop() {
    stopped = true;
    loop.execute(
        () -> {
          closeReader();
          if (witness == null) {
            lastMark.complete(null);
          } else {
            witness.record().thenAccept(lastMark::complete);
            loop.schedule(LAST_MARK_PATIENCE, () -> lastMark.complete(null));
          }
        });
    return lastMark;
  }

  /** Closes the log's files, once its loops have finished their tasks. */
  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }

  private void later(Runnable step) {
    loop.execute(
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  private void after(CompletableFuture<?> event, Runnable step) {
    event.whenComplete((result, error) -> later(step));
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Ends its service until an operator has acted. */
  public void stayOut(String why) {
    loss =
        "Acknowledged writes may be lost: "
            + why
            + ". Put the log back and restart, or run \"cenotaph accept-loss\" (POST"
            + " /v1/accept-loss) to go on from the best surviving replica or backup";
    LOG.error("The node stays out. {}", loss);
  }

  /** The steps of a start, in order. Each runs on the loop. */
  private final class Start {
    private final WriteLog log;
    private final OpenData data;
    private final LogRegistry registry;
    private final Replayer replayer;
    private final long from;

    Start(WriteLog log, OpenData data, LogRegistry registry) {
      this.log = log;
      this.data = data;
      this.registry = registry;
      replayer = data.replayer();
      from = replayer.offset();
    }

    void rollForward() {
      // Should the log prove damaged, the data must still fit a good copy of it.
      data.follow(log.lastWrittenEpochId());
      reader = log.readAfter(from);
      replayer.replayAll(reader::read, log.valueFiles(), PrimaryLog.this::later, this::rolled);
    }

    private void rolled(@Nullable LogDamagedException met) {
      closeReader();
      LogDamagedException damage = met == null ? log.tailDamage() : met;
      if (damage == null) {
        askAuthority();
      } else {
        stayOut(String.valueOf(damage.getMessage()));
      }
    }

    /** A log that was wiped or put back looks sound, and only the authority knows better. */
    private void askAuthority() {
      LOG.info("Rolled forward from offset {} to {}", from, replayer.offset());
      stage = Stage.AWAITING_AUTHORITY;
      CompletableFuture<List<LogMark>> recorded = registry.witnessedMarks();
      after(recorded, () -> checkAgainst(recorded.join()));
    }

    private void checkAgainst(List<LogMark> recorded) {
      var marks = new LogWitness(log, registry);
      String mismatch = marks.mismatch(recorded);
      if (mismatch == null) {
        after(marks.record(), () -> serve(marks));
      } else {
        stayOut(mismatch);
      }
    }

    private void serve(LogWitness marks) {
      witness = marks;
      log.commit(log.durableOffset());
      data.followOn(log.epochId());
      data.open();
      stage = Stage.SERVING;
      keepRecording(marks);
      serving.complete(null);
    }

    private void keepRecording(LogWitness marks) {
      CompletableFuture<Void> committed = marks.record();
      loop.schedule(markInterval, () -> after(committed, () -> keepRecording(marks)));
    }
  }
}
