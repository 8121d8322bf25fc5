package dev.cenotaph.participant;

import dev.cenotaph.participant.gate.ReplayEvents;
import dev.cenotaph.participant.maintenance.Maintenance;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.MirrorPage;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a copy of a shard: the gate, the saga and the audit trail, around an engine.
 * It touches the world only through its {@link Environment}; {@link LiveParticipant} gives it the
 * real one.
 *
 * <p>It serves once it has caught up with the authority and the store has called {@link #open}. A
 * store that replaces its data starts a new one.
 */
public final class Participant implements FenceSource {
  private static final String SYNC_STALLED =
      "It confirms no write, because most authority members cannot sync their disks. Mend or"
          + " replace those disks";

  static final String GATE_LOOP = "gate";

  /** A recent view of the node, for people and metrics. */
  public record Status(
      Condition condition, long incarnation, long fencePosition, long backlog, int exceptions) {}

  /**
   * How the node reaches a store's rows. A store with no custody is never patrolled, and never
   * shown as purged.
   */
  public record Storage(
      Engine engine, Verifier verifier, @Nullable Custody custody, DiskIdentity disk) {
    public Storage(Engine engine, Verifier verifier, @Nullable Custody custody) {
      this(engine, verifier, custody, DiskIdentity.NONE);
    }
  }

  private final Identity identity;
  private final LifeCycle life;
  private static final long BACKUP_REPORT_S = 5;

  private final Wiring parts;
  private final ReplayEvents replayEvents;

  /** Loads the node's fences and spool, which blocks, and starts in the background. */
  public static Participant start(
      Identity identity, Settings settings, Environment env, Engine engine, Verifier verifier) {
    return start(identity, settings, env, new Storage(engine, verifier, null));
  }

  /** The same, for a store that can be patrolled and purged too. */
  public static Participant start(
      Identity identity, Settings settings, Environment env, Storage storage) {
    return begin(identity, settings, env, storage, LifeCycle::takeOver);
  }

  /**
   * The same, but until {@link #takeOver} it only follows the fence log and ships its spool. It
   * does not call the engine, or disturb the process that is in charge.
   */
  public static Participant standBy(
      Identity identity, Settings settings, Environment env, Storage storage) {
    return begin(identity, settings, env, storage, life -> life.parts.follower.start());
  }

  private static Participant begin(
      Identity identity,
      Settings settings,
      Environment env,
      Storage storage,
      Consumer<LifeCycle> then) {
    LifeCycle life = new LifeCycle(identity, settings, env, storage);
    life.parts.loop.execute(
        () -> {
          life.begin();
          then.accept(life);
        });
    return new Participant(identity, life);
  }

  private Participant(Identity identity, LifeCycle life) {
    this.identity = identity;
    this.life = life;
    parts = life.parts;
    replayEvents = new ReplayEvents(parts.fences, ~parts.bootId);
  }

  /**
   * Makes a standby its node's next incarnation. Call it once.
   *
   * @param lineage gives, once earlier writers are shut out, a name for a mirrored engine's data
   *     that changes with any restart, restore or failover; or else the empty string
   */
  public void takeOver(Supplier<String> lineage) {
    parts.loop.execute(
        () -> {
          parts.lease.keptIn(lineage);
          life.takeOver();
        });
  }

  /** Completes once earlier writers are shut out, and fails if the first attempt at that does. */
  public CompletableFuture<Void> ownsStore() {
    return parts.ownership.firstAttempt().copy();
  }

  /**
   * How long ago a majority of the authority last agreed with the node's fences. Empty if none has,
   * since the start or the takeover.
   */
  public Optional<Duration> silence() {
    return parts.contact.silence();
  }

  /** Whether the authority has said that this process can witness a change for its node. */
  public boolean isWitness() {
    return parts.witness.counts();
  }

  @Override
  public Identity identity() {
    return identity;
  }

  public ShardChannel shard() {
    return parts.shard;
  }

  /** Only for a node that {@link LiveParticipant#host} started. */
  public Host host() {
    return Objects.requireNonNull(life.host, "The node has rows of its own");
  }

  public Gate gate() {
    return parts.gate;
  }

  /** Null unless the engine is a {@link MirroredEngine}. */
  public @Nullable Mirror mirror() {
    return parts.mirror;
  }

  /**
   * Takes over refusals that the engine has recorded itself. The result is true once they are
   * durable, and false if the spool is full. Handing them over twice is safe.
   */
  public CompletableFuture<Boolean> audit(RefusalBatch recorded) {
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    if (life.spoolFull()) {
      saved.complete(false);
    } else {
      parts.loop.execute(() -> parts.audit.adopt(recorded, saved));
    }
    return saved;
  }

  /** As {@link #audit}, for erased subjects' log records that a repair leaves out. */
  public CompletableFuture<Boolean> auditReplay(List<Claim> leftOut) {
    return CompletableFuture.supplyAsync(
            () -> replayEvents.of(leftOut, parts.loop.epochMillis()), parts.loop)
        .thenCompose(this::audit);
  }

  /** Says that the store has rolled forward. Until then only {@link Gate#replay} passes. */
  public void open() {
    parts.loop.execute(life::open);
  }

  /**
   * Lets operators see why the store does not serve, or with null that it has no trouble of its
   * own. It changes nothing else.
   */
  public void reportTrouble(@Nullable String why) {
    parts.seat.tell(why != null ? why : parts.barrier.marks().syncStalled() ? SYNC_STALLED : "");
  }

  /**
   * Ends the sweeps before a clean stop. The result completes once the authority has their counts
   * of rows, which may be never.
   */
  CompletableFuture<Void> stopSweeping() {
    CompletableFuture<Void> reported = new CompletableFuture<>();
    parts.loop.execute(() -> life.stopSweeping(() -> reported.complete(null)));
    return reported;
  }

  /**
   * Completes once certificates name the backups that there are now, or that has taken too long.
   */
  public CompletableFuture<Void> reportBackups() {
    CompletableFuture<Void> reported = new CompletableFuture<>();
    parts.loop.execute(() -> life.reportBackups().thenRun(() -> reported.complete(null)));
    return reported.completeOnTimeout(null, BACKUP_REPORT_S, TimeUnit.SECONDS);
  }

  /**
   * The tombstones that the node holds, which may lack the newest. Empty if the authority has
   * disowned them or the node.
   */
  public Optional<Tombstones> heldTombstones() {
    return switch (condition()) {
      case SERVING, STARTING, QUARANTINED -> Optional.of(Tombstones.of(parts.fences));
      default -> Optional.empty();
    };
  }

  /** See {@link NodeParts#crowded}. */
  public boolean crowded() {
    return parts.crowded.getAsBoolean();
  }

  public Condition condition() {
    return life.condition();
  }

  /** Whether it has been without the authority for so long that it can only refuse. */
  public boolean cutOff() {
    return parts.contact.lost();
  }

  /** If the node is {@link Condition#MISCONFIGURED}, what is wrong. */
  public @Nullable String misconfiguration() {
    return life.misconfiguration();
  }

  /** Completes with the authority's time of day, in milliseconds, as that answers the start. */
  public CompletableFuture<Long> authorityTime() {
    return life.authorityTime.copy();
  }

  /** Sends the authority what it could not keep at the feature level that it had before. */
  public void levelChanged() {
    parts.loop.execute(parts.ownership.history::repeat);
  }

  public LogMarks logMarks() {
    return parts.logMarks;
  }

  public Status status() {
    return life.status();
  }

  @Override
  public FenceCopyReply fenceCopy(long after, long limit) {
    FenceCopyReply.Builder reply = FenceSource.page(parts.fences, after, limit);
    if (parts.mirror != null && !parts.mirror.read()) {
      reply.setReading(FenceCopyReply.Reading.PENDING);
    }
    Optional.ofNullable(parts.mirror).map(Mirror::unmatched).ifPresent(reply::setMirrored);
    return reply
        .setFrom(identity.incarnation().setNumber(status().incarnation()))
        .setKnown(parts.shard.known())
        .setOrders(parts.orders.known())
        .setBootId(parts.bootId)
        .setMark(parts.witness.mark())
        .setLeaseMs(parts.lease.longestMs())
        .build();
  }

  @Override
  public CompletableFuture<MirrorPage> listMirrored(String cursor) {
    return parts.mirror == null
        ? FenceSource.super.listMirrored(cursor)
        : parts.mirror.list(cursor);
  }

  /** The node's maintenance, or empty until the node has its incarnation. */
  Optional<Maintenance> maintenance() {
    return life.maintenance();
  }

  long heldBytes() {
    return parts.gate.heldBytes();
  }

  public long spoolBytes() {
    return parts.spool.bytes();
  }

  /** Answers what is left in the gate. Call it only once the loops have stopped. */
  void closeGate() {
    parts.gate.stop();
  }

  /** Call it only once the loops have stopped. */
  void closeFiles() {
    parts.seat.leave();
    parts.fences.close();
    if (parts.ownSpool != null) {
      parts.ownSpool.close();
    }
  }
}
