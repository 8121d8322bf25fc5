package dev.cenotaph.store.writable;

import dev.cenotaph.engines.LogMarker;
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
    List<LogMarker> ends = own.confirmedEnds();
    long confirmed = ends.stream().mapToLong(LogMarker::offset).max().orElse(0);
    if (confirmed == 0 && own.holding().reaches().offset() == 0 && own.hasReadableLog()) {
      return null;
    }
    Predicate<Holding> hasAll =
        other ->
            other.lineage().includes(other.reaches())
                && ends.stream().allMatch(other::contains)
                && !own.isGivenUpBy(other.lineage());
    int shard = context.identity().shard();
    String why = whyUnproven(context, shard, hasAll, confirmed);

    // Files from before a split have the other shards' rows too, though no record after the cut.
    int held =
        context.backups().restorable().stream()
            .mapToInt(backup -> Math.max(context.identity().store().shards(), backup.heldModulus()))
            .reduce(own.store().heldModulus(), Math::min);
    Predicate<Holding> hasItsPart =
        hasAll.or(kin -> kin.reaches().offset() - confirmed < WriteLog.OFFSETS_SKIPPED / 2);
    for (int kin = shard % held;
        why == null && kin < context.peers().shardMap().shards();
        kin += held) {
      why = kin == shard ? null : whyUnproven(context, kin, hasItsPart, 0);
    }
    return why;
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
