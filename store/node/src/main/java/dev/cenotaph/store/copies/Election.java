package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Stance;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy's attempts to take over. It first canvasses the others, which changes nothing, so a copy
 * that is cut off or behind disturbs nobody. If it would win, it claims an epoch and seals them,
 * and only those answers count for safety. No log is fetched: a copy that finds a better one hands
 * over to it. Control loop only.
 */
final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);
  private static final Comparator<Stance> BY_LOG =
      Comparator.comparingLong(Stance::getLogEpoch).thenComparingLong(Stance::getLogEnd);

  private static final long STANCE_LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  /** A follower answers a seal only after its disk has finished, which may be slow. */
  private static final long SEAL_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long the third copy's seal is awaited, if the shard would otherwise go back. */
  private static final long THIRD_SEAL_NANOS = Duration.ofMillis(200).toNanos();

  /** How long a gap must last before it is reported. The copies of a restart come up apart. */
  private static final long STOPPED_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  /** The copy around an election. */
  interface Owner {
    ShardState state();

    /** The latest epoch that the copy has heard of. */
    long epoch();

    Stance stance();

    /** The copy's stance once its log has stopped moving, on the control loop. */
    CompletableFuture<Stance> settledStance();

    /** Completes on the control loop, once {@link #state} shows the outcome. */
    CompletableFuture<Void> change(ShardChange.Builder change);

    void won(Win win);

    /** Says that the copy has begun to take over, or to serve. */
    void reviewTakeover();
  }

  /** See {@link Coverage#isVouchedFor}. */
  record Win(long epoch, boolean vouched) {}

  private record Answer(CopyProcess from, Stance stance, long atNanos) {}

  private enum Stage {
    IDLE,
    CLAIMING,
    SEALING
  }

  private final Loop loop;
  private final Messenger peers;
  private final Owner owner;
  private final Map<String, Answer> stances = new TreeMap<>();
  private final Map<String, Answer> seals = new TreeMap<>();
  private Stage stage = Stage.IDLE;
  private long claimed;
  private long claimedAtNanos;
  private String formerPrimary = "";

  /**
   * The version of the state in which this copy last won. While the state stays that, no set has
   * been accepted and nothing committed, so the copy may win again though its witnesses have
   * restarted.
   */
  private long wonAtVersion;

  /** Whether that win was vouched for. */
  private boolean vouched;

  private boolean acceptsLoss;
  private boolean reporting;

  /** The last of its own reasons that this copy has seen in the state. */
  private @Nullable String reported;

  private long gapSinceNanos;
  private volatile @Nullable String gap;

  Election(Loop loop, Messenger peers, Owner owner) {
    this.loop = loop;
    this.peers = peers;
    this.owner = owner;
  }

  /** Why no copy that this one hears could take over, or null. Any thread may call. */
  @Nullable String gap() {
    return gap;
  }

  boolean underWay() {
    return stage != Stage.IDLE;
  }

  /** Says that the shard has a primary. */
  void rest() {
    stances.clear();
    gap = null;
    reported = null;
    acceptsLoss = false;
  }

  void canvass() {
    CopyMessage.Builder canvass = CopyMessage.newBuilder().setCanvass(owner.stance());
    peers.others(owner.state()).forEach(node -> peers.send(node, owner.epoch(), canvass));
  }

  void heard(CopyProcess from, Stance stance) {
    stances.put(from.getNode(), new Answer(from, stance, loop.nanos()));
  }

  /** Claims the shard if the stances so far say that this copy would win. */
  void consider() {
    if (underWay()) {
      return;
    }
    stances.values().removeIf(answer -> loop.nanos() - answer.atNanos() > STANCE_LASTS_NANOS);
    Answer own = new Answer(peers.self(), owner.stance(), loop.nanos());
    List<Answer> leaderless =
        Stream.concat(Stream.of(own), stances.values().stream())
            .filter(answer -> !answer.stance().getHearsPrimary())
            .toList();
    boolean alone =
        leaderless.size() < 2
            && !peers.isOnly(owner.state().getInSyncList())
            && !new Swap(owner.state(), peers.self().getNode()).canStandAlone();
    if (!alone && peers.self().getLogId() != 0 && wins(own, leaderless)) {
      claim();
    } else if (leaderless.size() > stances.size()) {
      noteGap(gapAmong(leaderless), alone);
    }
  }

  /** Lets this copy win whatever may be missing, until the shard has a primary. */
  void acceptLoss() {
    acceptsLoss = true;
  }

  private static Optional<Answer> best(Collection<Answer> answers) {
    return answers.stream().max(Comparator.comparing(Answer::stance, BY_LOG));
  }

  void claim() {
    if (underWay() || peers.self().getLogId() == 0) {
      return;
    }
    stage = Stage.CLAIMING;
    owner.reviewTakeover();
    ShardState before = owner.state();
    var claim = ShardChange.Claim.newBuilder().setBy(peers.self());
    owner.change(ShardChange.newBuilder().setClaim(claim)).thenRun(() -> claimed(before));
  }

  private void claimed(ShardState before) {
    ShardState state = owner.state();
    stage = Stage.IDLE;
    if (state.getEpoch() > before.getEpoch()
        && state.getEpoch() == owner.epoch()
        && state.getClaimant().equals(peers.self())) {
      LOG.info("Claimed epoch {} of shard {}", state.getEpoch(), peers.shard());
      if (wonAtVersion == before.getVersion() && state.getVersion() == wonAtVersion + 1) {
        wonAtVersion++;
      }
      stage = Stage.SEALING;
      claimed = state.getEpoch();
      claimedAtNanos = loop.nanos();
      formerPrimary = before.getInSyncCount() == 0 ? "" : before.getInSync(0).getNode();
      seals.clear();
      owner.settledStance().thenAccept(own -> sealed(peers.self(), state.getEpoch(), own));
      tick();
    }
  }

  /** Asks again for the seals, or gives up. */
  void tick() {
    if (stage != Stage.SEALING) {
      return;
    }
    if (owner.epoch() != claimed || loop.nanos() - claimedAtNanos > SEAL_PATIENCE_NANOS) {
      stage = Stage.IDLE;
      stances.clear();
      return;
    }
    repeatSeals();
    handOverIfBeaten();
  }

  /**
   * Until a claimant sends heartbeats, its seals show that it is alive. Without them the others
   * would claim in their turn whenever its disk took longer than their patience.
   */
  void repeatSeals() {
    if (loop.nanos() - claimedAtNanos <= SEAL_PATIENCE_NANOS) {
      var seal = CopyMessage.newBuilder().setSeal(CopyMessage.Empty.getDefaultInstance());
      peers.others(owner.state()).forEach(node -> peers.send(node, claimed, seal));
    }
  }

  void sealed(CopyProcess from, long epoch, Stance stance) {
    if (stage != Stage.SEALING || epoch != claimed || epoch != owner.epoch()) {
      return;
    }
    seals.put(from.getNode(), new Answer(from, stance, loop.nanos()));
    Answer own = seals.get(peers.self().getNode());
    if (own == null) {
      return;
    }
    if (wins(own, seals.values())) {
      stage = Stage.IDLE;
      rest();
      boolean stillVouched = vouched && wonAtVersion == owner.state().getVersion();
      vouched = stillVouched || coverage(noBetterThan(own, seals.values())).isVouchedFor();
      wonAtVersion = owner.state().getVersion();
      owner.won(new Win(claimed, vouched));
    } else {
      handOverIfBeaten();
    }
  }

  /**
   * The former primary often has the longest log, by frames that were never confirmed. It was left
   * for a reason, so it gets the shard back only if the others cannot do without it.
   */
  private void handOverIfBeaten() {
    if (!seals.containsKey(peers.self().getNode()) || gapAmong(seals.values()) != null) {
      return;
    }
    List<Answer> others =
        seals.values().stream()
            .filter(each -> !each.from().getNode().equals(formerPrimary))
            .toList();
    Answer best =
        best(others)
            .filter(other -> !other.from().equals(peers.self()) && holdsAll(other, seals.values()))
            .orElse(best(seals.values()).orElseThrow());
    if (best.from().getNode().equals(formerPrimary)
        && seals.size() < owner.state().getCopiesCount()
        && loop.nanos() - claimedAtNanos < THIRD_SEAL_NANOS) {
      return;
    }
    stage = Stage.IDLE;
    stances.clear();
    var handOver = CopyMessage.newBuilder().setHandOver(CopyMessage.Empty.getDefaultInstance());
    peers.send(best.from().getNode(), claimed, handOver);
  }

  private boolean wins(Answer own, Collection<Answer> answers) {
    boolean wonBefore = wonAtVersion == owner.state().getVersion();
    return acceptsLoss || wonBefore || (mayLead() && holdsAll(own, answers));
  }

  /** Whether a copy's log is as good as those of enough others to hold all that is committed. */
  private boolean holdsAll(Answer own, Collection<Answer> answers) {
    return coverage(noBetterThan(own, answers)).isComplete() && shortfall(own, answers) == null;
  }

  private static List<Answer> noBetterThan(Answer own, Collection<Answer> answers) {
    return answers.stream()
        .filter(each -> BY_LOG.compare(each.stance(), own.stance()) <= 0)
        .toList();
  }

  /**
   * A copy that is alone in the set serves after a restart without asking the others, so no other
   * may win behind its back. That costs nothing, since none could win without its answer.
   */
  private boolean mayLead() {
    List<CopyProcess> set = owner.state().getInSyncList();
    return set.size() != 1 || peers.isOnly(set);
  }

  private @Nullable String gapAmong(Collection<Answer> answers) {
    String uncovered = coverage(answers).gap();
    return uncovered == null ? shortfall(best(answers).orElseThrow(), answers) : uncovered;
  }

  /** How a log is known to lack committed writes, or null. See {@link CommitMarks}. */
  private static @Nullable String shortfall(Answer log, Collection<Answer> answers) {
    for (Answer each : answers) {
      long lostEnd = each.stance().getLostEnd();
      if (lostEnd > 0 && log.stance().getLogEnd() - lostEnd < WriteLog.OFFSETS_SKIPPED / 2) {
        return String.format(
            Locale.ROOT,
            "%s knows of confirmed writes up to offset %d, and the shard has gone on without the last of them. Its disks were put back",
            each.from().getNode(),
            lostEnd);
      }
      Stance led =
          Stance.newBuilder()
              .setLogEpoch(each.stance().getLedEpoch())
              .setLogEnd(each.stance().getLedEnd())
              .build();
      if (BY_LOG.compare(log.stance(), led) < 0 && !isRepairOf(led, log.stance())) {
        return String.format(
            Locale.ROOT,
            "%s had confirmed writes up to offset %d, and no copy that answers has them all. Their disks may have been put back",
            each.from().getNode(),
            led.getLogEnd());
      }
    }
    return null;
  }

  /**
   * An accepted loss starts a log that has no epoch yet, far beyond every write that it gave up.
   */
  private static boolean isRepairOf(Stance lost, Stance log) {
    return log.getLogEpoch() == 0
        && log.getLogEnd() - lost.getLogEnd() > WriteLog.OFFSETS_SKIPPED / 2;
  }

  private Coverage coverage(Collection<Answer> answers) {
    return new Coverage(owner.state(), answers.stream().map(Answer::from).toList());
  }

  /** A copy that hears nobody may be the one that is cut off, so it does not stop the shard. */
  private void noteGap(@Nullable String now, boolean alone) {
    String reason = now == null && alone ? "No other copy of the shard answers" : now;
    if (gap == null
        || now == null
        || (!now.equals(gap) && !owner.state().getStoppedBecause().isEmpty())) {
      gapSinceNanos = loop.nanos();
    }
    gap = reason;
    ShardState state = owner.state();
    boolean speaksForShard = !alone || state.getPrimary().equals(peers.self().getNode());
    if (gap != null
        && speaksForShard
        && !reporting
        && isNews(gap, state)
        && loop.nanos() - gapSinceNanos > STOPPED_AFTER_NANOS) {
      LOG.error("Shard {} has stopped. {}", peers.shard(), gap);
      reporting = true;
      owner
          .change(ShardChange.newBuilder().setStoppedBecause(gap))
          .thenRun(() -> reporting = false);
    }
  }

  /** A copy gives each reason once, so two that hear different nodes do not take turns for ever. */
  private boolean isNews(String reason, ShardState state) {
    String standing = state.getStoppedBecause();
    reported = standing.equals(reason) ? reason : reported;
    return standing.isEmpty() || !reason.equals(reported);
  }
}
