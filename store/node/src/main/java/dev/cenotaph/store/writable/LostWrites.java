package dev.cenotaph.store.writable;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.log.Lineage;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Compares a copy's log with the marks that others have of confirmed writes, for one start. A copy
 * confirms nothing in an epoch until it is {@link #cleared}. A loss that a member or a copy knows
 * of stops the shard, until an operator repairs it. See journal/marks-of-commits.md. Thread-safe.
 */
final class LostWrites {
  private final CopyContext context;
  private final Fencing fencing;
  private final Lineage atStart;
  private final KnownLoss known;
  private final Consumer<String> stop;
  private final Set<LogMark> found = new HashSet<>();
  private CompletableFuture<Void> reported = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Void> compared;
  private long epochId;

  /** Whether a loss is known, and not only feared. */
  private boolean sure;

  private volatile @Nullable LogMark lost;

  /**
   * @param atStart the lineage before this start has added to it
   * @param stop hears why the shard must stop
   */
  LostWrites(CopyContext context, Fencing fencing, Lineage atStart, Consumer<String> stop) {
    this.context = context;
    this.fencing = fencing;
    this.atStart = atStart;
    this.stop = stop;
    known = new KnownLoss(context.layout().auditSpool(), context.identity().shard());
  }

  /** Takes up a loss that an earlier start found, unless the log has been repaired or put right. */
  void recall(Lineage lineage) {
    if (known.read().isPresent()) {
      context.warnings().set(List.of());
    }
    known.read().ifPresent(mark -> compare(lineage, mark, "This copy"));
  }

  /** The end of the confirmed writes whose loss stops the shard. */
  Optional<LogMark> lost() {
    return Optional.ofNullable(lost);
  }

  /**
   * Completes once the lineage has been compared with the marks that a majority of the members had
   * after its newest epoch began, and every loss that is known by then is on record. Call it only
   * for a log that has been let in, because one that stays out may yet be put right.
   */
  synchronized CompletableFuture<Void> cleared(Lineage lineage) {
    if (compared == null || epochId != lineage.newest().epochId()) {
      epochId = lineage.newest().epochId();
      compared = fencing.gatherMarks().thenRun(() -> compareWithMembers(lineage));
    }
    return compared.thenCompose(done -> reported());
  }

  private synchronized CompletableFuture<Void> reported() {
    return reported;
  }

  /** Call it now and then, for the members that answer late. */
  void compareWithMembers(Lineage lineage) {
    List<LogMark> marks = fencing.membersMarks();
    marks.stream().filter(lineage::dropped).forEach(mark -> report(mark, "The authority"));
    marks.stream().filter(lineage::mayHaveDropped).forEach(this::reportDoubt);
  }

  /** For a witness that keeps no mark for others, so that one report is enough. */
  synchronized void compare(Lineage lineage, LogMark mark, String witness) {
    if (lost == null && lineage.dropped(mark)) {
      report(mark, witness);
    }
  }

  /**
   * An app's mark may be of another cluster, and no app may stop a shard. So it only raises the
   * alert.
   */
  synchronized void compareWithWriter(Lineage lineage, LogMark told) {
    if (!sure && lineage.dropped(told)) {
      sure = true;
      alert(
          describe(told, "A writer")
              + ". Have the apps repeat their writes from just before that, and restart this node to end the alert");
      record(told);
    }
  }

  private synchronized void report(LogMark mark, String witness) {
    if (lost == null) {
      sure = true;
      lost = mark;
      stop.accept(describe(mark, witness));
      alert(
          describe(mark, witness)
              + ". Run \"cenotaph accept-loss\", and have the apps repeat their writes from just before that");
      save(mark);
    }
    record(mark);
  }

  private void save(LogMark mark) {
    try {
      known.write(mark);
    } catch (UncheckedIOException e) {
      Fatal.halt("Cannot note the loss of confirmed writes", e);
    }
  }

  private static String describe(LogMark mark, String witness) {
    return String.format(
        Locale.ROOT,
        "%s knows of confirmed writes up to offset %d, and the shard has gone on without the last of them. Its disks were put back",
        witness,
        mark.getOffset());
  }

  private synchronized void reportDoubt(LogMark written) {
    if (found.isEmpty()) {
      alert(
          String.format(
              Locale.ROOT,
              ("The authority knows of writes up to offset %d that may have been confirmed, and the"
                  + " shard has gone on without the last of them. If its primary lost power while"
                  + " another copy stopped too, and no disk was put back, none of those was confirmed. Otherwise have"
                  + " the apps repeat their last writes. Restart this node to end the alert"),
              written.getWritten()));
    }
    record(written);
  }

  private void alert(String detail) {
    LoggerFactory.getLogger(LostWrites.class)
        .error("Writes {} lost. {}", sure ? "are" : "may be", detail);
    StoreFault.Builder fault = StoreFault.newBuilder().setKind(StoreFault.Kind.WRITES_LOST);
    fault.setName("shard " + context.identity().shard()).setDetail(detail);
    context.warnings().set(List.of(fault.build()));
  }

  private void record(LogMark mark) {
    if (found.add(mark)) {
      boolean before = atStart.dropped(mark) || atStart.mayHaveDropped(mark);
      reported = CompletableFuture.allOf(reported, fencing.reportLoss(mark, before));
    }
  }
}
