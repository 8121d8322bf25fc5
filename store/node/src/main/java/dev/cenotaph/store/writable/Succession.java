package dev.cenotaph.store.writable;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.Position;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The proof that must come before a copy is deleted: another serves, has all its rows, and has just
 * read them and backed them up. An instance gives such proof for one copy. Thread-safe.
 */
final class Succession {
  /** A backup may take longer than its caller waits, so the next call gets the same one. */
  private static final long PROOF_LASTS_NANOS = Duration.ofSeconds(30).toNanos();

  private record Proof(Holding backup, long atNanos) {}

  private final CopyContext context;
  private @Nullable CompletableFuture<Proof> latest;

  Succession(CopyContext context) {
    this.context = context;
  }

  /** Why a copy that has left its shard cannot be deleted yet, or null. It blocks. */
  static @Nullable String whyUnproven(CopyContext context, CopyIncarnation own) {
    long confirmed = confirmedEnd(own);
    if (confirmed == 0 && own.holding().reaches().offset() == 0 && own.hasReadableLog()) {
      return null;
    }
    String why = whyUnproven(context, context.identity().shard(), hasAllOf(own), confirmed);
    for (int kin : kinOf(context, own)) {
      why = why == null ? whyUnproven(context, kin, hasItsPartOf(own), 0) : why;
    }
    return why;
  }

  /** What has become of the rows that a copy still holds for other shards, best first. */
  enum Heirs {
    HAVE_THEM,
    /** One has been repaired without them. */
    GAVE_THEM_UP,
    /** No copy of one shows any row, so its repair would look for them here. */
    MAY_NEED_THEM
  }

  /** For a copy that is about to be wiped or rebuilt. It blocks. */
  static Heirs askHeirs(CopyContext context, CopyIncarnation own) {
    Heirs worst = Heirs.HAVE_THEM;
    // Until the cutting ends, the primary has both halves.
    if (confirmedEnd(own) == 0 || context.ownership().portion().split() == SplitPhase.CUTTING) {
      return worst;
    }
    for (int kin : kinOf(context, own)) {
      List<Holding> withRows =
          new OtherCopies(context, kin)
              .askHolders().stream().filter(each -> each.reaches().offset() > 0).toList();
      if (withRows.isEmpty()) {
        return Heirs.MAY_NEED_THEM;
      }
      if (withRows.stream().noneMatch(hasItsPartOf(own))) {
        worst = Heirs.GAVE_THEM_UP;
      }
    }
    return worst;
  }

  private static long confirmedEnd(CopyIncarnation own) {
    return own.confirmedEnds().stream().mapToLong(LogMarker::offset).max().orElse(0);
  }

  private static Predicate<Holding> hasAllOf(CopyIncarnation own) {
    List<LogMarker> ends = own.confirmedEnds();
    LogMarker logged = own.remains().reaches();
    return other ->
        other.lineage().includes(other.reaches())
            && !other.lineage().wasRepairedWithout(logged)
            && ends.stream().allMatch(other::contains)
            && !own.isGivenUpBy(other.lineage());
  }

  /** Another shard has no record from after the cut, so it lacks rows only after a repair. */
  private static Predicate<Holding> hasItsPartOf(CopyIncarnation own) {
    long confirmed = confirmedEnd(own);
    return hasAllOf(own)
        .or(kin -> kin.reaches().offset() - confirmed < WriteLog.OFFSETS_SKIPPED / 2);
  }

  /** The other shards whose rows are in the copy's files from before a split. */
  private static int[] kinOf(CopyContext context, CopyIncarnation own) {
    int shard = context.identity().shard();
    int held =
        context.backups().restorable().stream()
            .mapToInt(backup -> Math.max(context.identity().store().shards(), backup.heldModulus()))
            .reduce(own.store().heldModulus(), Math::min);
    return IntStream.range(0, context.peers().shardMap().shards())
        .filter(kin -> kin != shard && (kin - shard) % held == 0)
        .toArray();
  }

  private static @Nullable String whyUnproven(
      CopyContext context, int shard, Predicate<Holding> hasAll, long confirmed) {
    var others = new OtherCopies(context, shard);
    List<String> nodes = new ArrayList<>(others.names());
    if (shard != context.identity().shard() && context.peers().ownShards().contains(shard)) {
      nodes.add(0, context.identity().node());
    }
    var reasons = new StringJoiner(". ");
    for (String node : nodes) {
      try {
        // The first question costs the other copy nothing.
        if (hasAll.test(others.inquire(node, Position.newBuilder()))
            && hasAll.test(others.backUp(node, confirmed))) {
          return null;
        }
        reasons.add(node + " lacks some of its rows of shard " + shard);
      } catch (StatusRuntimeException e) {
        reasons.add(
            node
                + " shows no sound backup of shard "
                + shard
                + " ("
                + e.getStatus().getDescription()
                + ")");
      }
    }
    return reasons.toString();
  }

  /** See {@code Position.backed_up}. */
  synchronized CompletableFuture<Holding> prove(CopyIncarnation own, long offset) {
    String notServing = own.notServing();
    if (notServing != null) {
      throw Status.UNAVAILABLE.withDescription(notServing).asRuntimeException();
    }
    if (latest == null
        || latest.isCompletedExceptionally()
        || (latest.isDone() && !stands(latest.join(), offset))) {
      latest = CompletableFuture.supplyAsync(() -> backUp(own), context.upkeep());
    }
    return latest.thenApply(Proof::backup);
  }

  private static boolean stands(Proof proof, long offset) {
    return proof.backup().reaches().offset() >= offset
        && System.nanoTime() - proof.atNanos() < PROOF_LASTS_NANOS;
  }

  private Proof backUp(CopyIncarnation own) {
    WriteLog log = own.log().log();
    if (log == null) {
      throw Status.UNAVAILABLE.withDescription("It is closing").asRuntimeException();
    }
    try {
      Backup taken = context.damage().isFresh() ? null : own.store().backup();
      if (taken == null || taken.isDamaged()) {
        throw new IOException("Its rows are damaged");
      }
      return new Proof(
          new Holding(context.identity().node(), taken, taken.marker(), log.lineage()),
          System.nanoTime());
    } catch (IOException | UncheckedIOException e) {
      throw Status.DATA_LOSS.withDescription(e.getMessage()).asRuntimeException();
    }
  }
}
