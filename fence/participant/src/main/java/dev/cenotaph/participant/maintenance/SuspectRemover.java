package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.Judge;
import dev.cenotaph.participant.saga.NewerRows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Removes the rows that one step of a patrol found. If that fails it takes the subjects one by one,
 * so that a row which cannot be removed holds up only its own subject. Gate loop only.
 */
final class SuspectRemover {
  private final RowScan scan;
  private final ReadFilter fences;
  private final NewerRows newer;
  private final Worker engine;
  private final BiConsumer<List<RowScan.Row>, Exception> refused;

  /** {@code refused} is given each subject's rows that stay, and why. */
  SuspectRemover(
      RowScan scan,
      FenceLog fences,
      NewerRows newer,
      Worker engine,
      BiConsumer<List<RowScan.Row>, Exception> refused) {
    this.scan = scan;
    this.fences = new Judge(fences);
    this.newer = newer;
    this.engine = engine;
    this.refused = refused;
  }

  /** {@code faulted} is called in place of {@code then} if the whole store has a fault. */
  void remove(List<RowScan.Row> rows, Runnable then, Consumer<Exception> faulted) {
    removeEach(new ArrayDeque<>(List.of(rows)), then, faulted);
  }

  private void removeEach(
      Deque<List<RowScan.Row>> parts, Runnable then, Consumer<Exception> faulted) {
    List<RowScan.Row> part = parts.poll();
    if (part == null) {
      then.run();
      return;
    }
    engine.call(
        () ->
            scan.remove(
                part.stream()
                    .filter(row -> !fences.shows(row.subject(), row.generation()))
                    .filter(row -> !newer.keeps(row.subject(), row.generation()))
                    .toList()),
        removed -> removeEach(parts, then, faulted),
        error -> {
          if (error instanceof StoreFaultException) {
            faulted.accept(error);
            return;
          }
          Map<String, List<RowScan.Row>> bySubject =
              part.stream()
                  .collect(
                      Collectors.groupingBy(
                          RowScan.Row::subject, LinkedHashMap::new, Collectors.toList()));
          if (bySubject.size() > 1) {
            parts.addAll(bySubject.values());
          } else {
            refused.accept(part, error);
          }
          removeEach(parts, then, faulted);
        });
  }
}
