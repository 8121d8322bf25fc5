package dev.cenotaph.hub;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A fenced service's verifier. It also reports the rows that the service keeps. For the directory,
 * it reports the same person's other subjects that are not erased, which keep an erasure partial as
 * another spelling of its id does.
 */
record ServiceInspector(
    Sweeper sweeper,
    Sweeper.Setting setting,
    LongSupplier epochMillis,
    Supplier<List<StoreFault>> faults)
    implements Inspector {
  /** The authority then asks for another look, in case the rows went between two incarnations. */
  private static final Duration LOOK_AGAIN = Duration.ofHours(1);

  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    return sweeper.count(targets);
  }

  @Override
  public boolean hasFindings() {
    HostedStore listed = setting.listed().get();
    return listed.getHosting().getDirectory()
        || listed.getDirectives().hasOverdue()
        || sweeper.hasSeenKeptRows();
  }

  @Override
  public List<Finding> inspect(List<Target> targets) throws StoreFailure {
    boolean directory = setting.listed().get().getHosting().getDirectory();
    List<Finding> findings = new ArrayList<>();
    for (Sweeper.Verified found : sweeper.verify(targets)) {
      Finding.Builder finding = Finding.newBuilder().setRows(found.rows());
      for (ReadableStore.Kept kept : sweeper.keptOf(found.erasure(), found.count())) {
        finding
            .addRetainedBuilder()
            .setTable(kept.table())
            .setRows(kept.rows())
            .setWhy(kept.why())
            .setUntilMs(kept.untilMs())
            .setFirstDueMs(lookAgainAtMs(found.erasure(), kept));
      }
      // A reopened subject's links are new, and say nothing of its erasure.
      if (directory && found.erasure().reopenedAt() == 0) {
        finding.addAllStoredAs(live(found.count(), setting.fences()));
      }
      findings.add(finding.build());
    }
    return findings;
  }

  /** The sweeper minds the dates itself. A time that has passed makes the erasure partial. */
  private long lookAgainAtMs(Erased erasure, ReadableStore.Kept kept) {
    return kept.firstDueMs() > 0 && sweeper.expiries().isStuck(erasure.position())
        ? kept.firstDueMs()
        : epochMillis.getAsLong() + LOOK_AGAIN.toMillis();
  }

  static List<String> live(ReadableStore.Count count, FenceLog fences) {
    return count.storedAs().stream()
        .filter(other -> !Generations.isTombstone(fences.generation(other)))
        .toList();
  }

  @Override
  public Survey survey() {
    return Survey.newBuilder().setNowMs(epochMillis.getAsLong()).addAllFaults(faults.get()).build();
  }

  /** A hub's previews need no incarnation, so {@link StoreReads} gives them. */
  @Override
  public SubjectPreview preview(String subject) {
    return SubjectPreview.getDefaultInstance();
  }
}
