package dev.cenotaph.store.copies;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.FeedSource;
import dev.cenotaph.store.replication.LogRegistry;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.replication.OpenData;
import dev.cenotaph.store.replication.PrimaryLog;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.v1.CopyMessage;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's log for the length of one start. The authority says how it may prove itself. If it is
 * alone in the in-sync set, it does so against the authority's record of its log ({@link
 * PrimaryLog}). Otherwise it does so against the other copies ({@link CopyRole}). A shard that is
 * raised to several copies passes from the first way to the second. So does an only copy that
 * moves, and its successor returns to the first at its next start. Any thread may call.
 */
public final class CopyLog implements FeedSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyLog.class);

  /** The world around a copy, once its data is open. */
  public record Links(
      OpenData data, LogRegistry registry, ShardChannel authority, CopyLink peers, CopyHost host) {}

  private final Identity identity;
  private final Recovery.Result recovered;
  private final @Nullable WriteLog log;
  private final CopyLoops loops;
  private final Loop loop;
  private final ChangeSink sink;

  /**
   * Completes once the authority has said that the copy is alone, and fails if it says otherwise.
   */
  private final CompletableFuture<Void> knownAlone = new CompletableFuture<>();

  private final CompletableFuture<Void> aloneEnded = new CompletableFuture<>();
  private volatile @Nullable PrimaryLog sole;
  private volatile @Nullable CopyRole role;
  private volatile boolean stopped;

  // These belong to the control loop.
  private ShardState state = ShardState.getDefaultInstance();
  private boolean startedAlone;
  private boolean joining;
  private boolean acceptsLoss;

  /** Call it before the participant starts. See {@link PrimaryLog#begin}. */
  public CopyLog(Identity identity, Recovery.Result recovered, CopyLoops loops, ChangeSink sink)
      throws IOException {
    this.identity = identity;
    this.recovered = recovered;
    this.loops = loops;
    this.sink = sink;
    loop = loops.control();
    log = recovered instanceof Recovery.Ready ready ? ready.log() : null;
    if (identity.store().copies() == 1 && (log == null || log.epochNumber() == 0)) {
      // Writes can then wait at the gate for the authority, which is likely to say the same.
      beginAlone();
    } else if (log != null && log.tailDamage() == null) {
      log.prepare(loops.log());
    }
  }

  private PrimaryLog beginAlone() throws IOException {
    var alone = new PrimaryLog(recovered, loops.apply(), identity.store().shards());
    alone.begin(sink, loops.log());
    sole = alone;
    return alone;
  }

  /** Rolls the data forward and opens it, in the background. Call it once. */
  public void start(Links links) {
    links.authority().listen(newer -> loop.execute(() -> heard(newer, links)));
  }

  private void heard(ShardState newer, Links links) {
    if (stopped) {
      return;
    }
    state = newer;
    links.host().heard(newer);
    boolean alone =
        newer.getInSyncCount() == 1 && newer.getInSync(0).getNode().equals(identity.node());
    if (!alone) {
      endAlone();
    } else if (!startedAlone && !joining) {
      startedAlone = true;
      knownAlone.complete(null);
      PrimaryLog begun = sole == null ? Io.call(this::beginAlone) : sole;
      WriteLog sound = begun.sound();
      if (sound != null) {
        links.host().follow(sound.lineage());
      }
      begun.start(links.data(), links.registry());
    }
    if (role != null) {
      role.heard(newer);
    } else if (!joining && (!alone || newer.getCopiesCount() > 1 || newer.getPrimary().isEmpty())) {
      joining = true;
      join(links);
    }
  }

  /** The authority's record of the log is kept up for as long as it is the only witness. */
  private void endAlone() {
    knownAlone.completeExceptionally(new NotPrimaryException());
    PrimaryLog ended = sole;
    if (ended != null) {
      sole = null;
      closeWriter(ended);
      ended.stop().thenAccept(aloneEnded::complete);
    }
  }

  private static void closeWriter(PrimaryLog alone) {
    GroupCommit writer = alone.writer();
    if (writer != null) {
      writer.close();
    }
  }

  private void join(Links links) {
    PrimaryLog alone = sole;
    CompletableFuture<Void> free = CompletableFuture.completedFuture(null);
    if (alone != null) {
      Replayer replayer = links.data().replayer();
      free =
          alone
              .serving()
              .runAfterEitherAsync(aloneEnded, () -> closeWriter(alone), loop)
              // The writer's last frame is committed when its loop runs this.
              .thenApplyAsync(
                  closed -> log == null ? 0 : log.committedOffset(), loops.log().writer())
              .thenAcceptAsync(
                  end -> replayer.skipTo(Math.max(end, replayer.offset())), loops.apply());
    }
    free.thenCompose(ready -> links.authority().knownTombstones())
        .thenAcceptBoth(
            links.registry().recordedLog(),
            (tombstones, recorded) -> loop.execute(() -> takeRole(links, tombstones, recorded)));
  }

  private void takeRole(Links links, Tombstones tombstones, Optional<LogMark> recorded) {
    if (stopped) {
      return;
    }
    WriteLog usable = log();
    if (usable == null) {
      LOG.warn("This copy of shard {} must be rebuilt: {}", identity.shard(), whyUnusable());
    }
    CopyProcess self =
        CopyProcess.newBuilder()
            .setNode(identity.node())
            .setBootId(links.authority().bootId())
            .setLogId(usable == null ? 0 : usable.id())
            .build();
    var context =
        new CopyRole.Context(
            new Messenger(identity.shard(), self, links.peers()),
            usable,
            loops,
            links.authority(),
            new LogApplier.Target(links.data(), sink, links.host()),
            tombstones,
            new CommitMarks(
                links.registry(),
                recorded.orElse(LogMark.getDefaultInstance()),
                PrimaryLog.markInterval(identity.store().shards()),
                loop.nanos()));
    var taken = new CopyRole(context, state);
    if (acceptsLoss) {
      taken.election().acceptLoss();
    } else if (sole != null) {
      taken.election().claim();
    }
    role = taken;
  }

  private String whyUnusable() {
    return recovered instanceof Recovery.Lost lost
        ? lost.why()
        : String.valueOf(Objects.requireNonNull(log).tailDamage());
  }

  private WriteLog sound() {
    return Objects.requireNonNull(log);
  }

  /** The log, unless it is lost or damaged, or the copy is stopping. */
  public @Nullable WriteLog log() {
    return log == null || log.tailDamage() != null || loss() != null || stopped ? null : log;
  }

  /** What takes writes until this copy stops leading, or null if it does not lead. */
  public @Nullable GroupCommit writer() {
    CopyRole now = role;
    if (now == null) {
      PrimaryLog alone = sole;
      return alone == null || log() == null ? null : alone.writer();
    }
    LeaderTerm term = now.serving();
    return term == null ? null : term.writer();
  }

  /** Completes once this copy serves, or is not trying to take over. */
  public CompletableFuture<Void> takeoverEnded() {
    CopyRole now = role;
    return now == null ? CompletableFuture.completedFuture(null) : now.takeoverEnded();
  }

  /** See {@link ReadRounds}. It fails with {@link NotPrimaryException}. */
  public CompletableFuture<Void> confirmPrimary() {
    CopyRole now = role;
    LeaderTerm term = now == null ? null : now.serving();
    if (term != null) {
      return term.confirm();
    }
    return now == null && sole != null
        ? knownAlone.copy()
        : CompletableFuture.failedFuture(new NotPrimaryException());
  }

  /** The same, but an only copy does not wait for the authority, whose silence it must report. */
  public CompletableFuture<Void> confirmUnlessAlone() {
    return isAlone() ? CompletableFuture.completedFuture(null) : confirmPrimary();
  }

  /** The node that leads, as far as this copy can tell. */
  public @Nullable String primary() {
    CopyRole now = role;
    if (now == null) {
      return sole == null ? null : identity.node();
    }
    return now.primary();
  }

  public FollowersRoom followersRoom() {
    CopyRole now = role;
    LeaderTerm term = now == null ? null : now.serving();
    return term == null ? FollowersRoom.NO_FOLLOWER : term.room();
  }

  /** Whether another copy of the in-sync set could vouch for this one's log after a crash. */
  public boolean hasCompany() {
    CopyRole now = role;
    return now != null && now.state().getInSyncCount() > 1;
  }

  /** Whether its own sync commits a write. */
  public boolean isAlone() {
    return role == null && sole != null;
  }

  /** Why a shard's only copy stays out, if it does. */
  public @Nullable String loss() {
    PrimaryLog alone = sole;
    return alone == null ? null : alone.loss();
  }

  /** Why none of a shard's several copies can take over, if that is so. */
  public @Nullable String gap() {
    CopyRole now = role;
    return now == null ? null : now.gap();
  }

  public boolean awaitsAuthority() {
    PrimaryLog alone = sole;
    return role == null && (alone == null || alone.awaitsAuthority());
  }

  /** See {@link LogKeeper#tailApplied}. */
  public BooleanSupplier tailApplied() {
    CopyRole now = role;
    return now == null ? () -> true : now.tailApplied();
  }

  @Override
  public WriteLog forReplicas() throws ReplicationException {
    CopyRole now = role;
    PrimaryLog alone = sole;
    if (now == null && alone != null) {
      return alone.forReplicas();
    }
    if (now == null || now.serving() == null) {
      throw new ReplicationException(ReplicationException.Kind.AWAY, "The node is not the primary");
    }
    return sound();
  }

  public void receive(CopyMessage message) {
    CopyRole now = role;
    if (now != null) {
      now.receive(message);
    }
  }

  /** Says that the connection to a node has broken, which is quicker news than its silence. */
  public void disconnected(String node) {
    CopyRole now = role;
    if (now != null) {
      loop.execute(() -> now.disconnected(node));
    }
  }

  /** Asks a follower to take over, if this copy leads and one is fit to. */
  public void giveWay(String why) {
    loop.execute(
        () -> {
          LeaderTerm term = role == null ? null : role.serving();
          if (term != null) {
            term.giveWay(why);
          }
        });
  }

  /** Has a shard's only copy stay out. Several copies go by {@link CopyHost#lostEnd}. */
  public void stayOut(String why) {
    PrimaryLog alone = sole;
    if (alone != null && alone.loss() == null) {
      alone.stayOut(why);
    }
  }

  /** Has this copy take over as soon as another answers, though writes may be missing. */
  public void acceptLoss() {
    loop.execute(
        () -> {
          acceptsLoss = true;
          if (role != null) {
            role.election().acceptLoss();
          }
        });
  }

  /**
   * The id that a log may keep when it is rebuilt from a primary's backup, which ends at this
   * offset. It keeps its own if following that primary would have led to the same place. Under a
   * new one the copy counts as a lost disk, and one more crash could stop the shard. Call it once
   * the log has stopped moving.
   */
  public OptionalLong idAfterSeed(Lineage primary, long end) {
    if (log == null || log.tailDamage() != null || log.epochNumber() > primary.newest().number()) {
      return OptionalLong.empty();
    }
    Fork fork = Fork.of(log.epochs(), log.durableOffset(), primary.spans());
    return fork != null && fork.end() < end ? OptionalLong.of(log.id()) : OptionalLong.empty();
  }

  /** Hands the shard over if it leads, and never leads it again. It goes on as a follower. */
  public CompletableFuture<Void> leave() {
    CompletableFuture<Void> none = CompletableFuture.completedFuture(null);
    return none.thenComposeAsync(now -> role == null ? none : role.leave(), loop);
  }

  /** Does {@link #leave}. Once this completes, it starts no task on any loop. */
  public CompletableFuture<Void> stop() {
    CompletableFuture<Void> none = CompletableFuture.completedFuture(null);
    return leave()
        .thenComposeAsync(
            left -> {
              stopped = true;
              if (sole != null) {
                closeWriter(sole);
              }
              CompletableFuture<Void> marked = sole == null ? none : sole.stop();
              if (role == null) {
                return marked;
              }
              role.stop();
              // Frames that are being logged still need the fences, which close next.
              return marked.thenRunAsync(() -> {}, loops.log().writer());
            },
            loop);
  }

  /** Closes the log's files, once its loops have finished their tasks. */
  @Override
  public void close() {
    if (log != null) {
      log.close();
    }
  }
}
