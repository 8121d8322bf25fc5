package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The directory's verifier. It also reports the same person's other subjects that are not erased,
 * which keep an erasure partial as another spelling of its id does.
 */
record LinkedSubjects(Sweeper sweeper, Sweeper.Setting setting, Supplier<List<StoreFault>> faults)
    implements Inspector {
  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    return sweeper.count(targets);
  }

  @Override
  public List<Finding> inspect(List<Target> targets) throws StoreFailure {
    List<Erased> all = setting.standing(targets.stream().map(Target::subject));
    Map<String, ReadableStore.Count> counts = sweeper.look(all);
    Map<String, Erased> erased = Maps.uniqueIndex(all, Erased::subject);
    List<Finding> findings = new ArrayList<>();
    for (Target target : targets) {
      Erased one = requireNonNull(erased.get(target.subject()));
      ReadableStore.Count count = requireNonNull(counts.get(one.subject()));
      // A reopened subject's links are new, and say nothing of its erasure.
      List<String> linked = one.reopenedAt() == 0 ? live(count, setting.fences()) : List.of();
      findings.add(
          Finding.newBuilder()
              .setRows(sweeper.rowsWithin(target, one, count))
              .addAllStoredAs(linked)
              .build());
    }
    return findings;
  }

  static List<String> live(ReadableStore.Count count, FenceLog fences) {
    return count.storedAs().stream()
        .filter(other -> !Generations.isTombstone(fences.generation(other)))
        .toList();
  }

  @Override
  public Survey survey() {
    return Survey.newBuilder().addAllFaults(faults.get()).build();
  }

  /** A hub's previews need no incarnation, so {@link StoreReads} gives them. */
  @Override
  public SubjectPreview preview(String subject) {
    return SubjectPreview.getDefaultInstance();
  }
}
