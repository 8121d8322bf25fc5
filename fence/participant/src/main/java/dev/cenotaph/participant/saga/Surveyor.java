package dev.cenotaph.participant.saga;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps work from going ahead in a store that has faults. A store with no {@link Inspector} never
 * has any. Thread-safe, and its calls may block.
 */
public final class Surveyor {
  private final Verifier verifier;
  private final @Nullable Inspector inspector;

  /** A survey with faults that {@link #poll} has yet to give. */
  private final AtomicReference<@Nullable Survey> unreported = new AtomicReference<>();

  private volatile Survey last = Survey.getDefaultInstance();

  public Surveyor(Verifier verifier) {
    this.verifier = verifier;
    inspector = verifier.asInspector().orElse(null);
  }

  public @Nullable Inspector inspector() {
    return inspector;
  }

  /**
   * A verifier that counts only the rows that should be gone, and leaves out those that the store
   * keeps.
   */
  public Verifier verifier() {
    Inspector capable = inspector;
    if (capable == null) {
      return verifier;
    }
    return new Verifier() {
      @Override
      public long[] count(List<Target> targets) throws IOException {
        return capable.inspect(targets).stream().mapToLong(Finding::getRows).toArray();
      }

      @Override
      public long recount(Target target) throws IOException {
        return capable.recount(target);
      }
    };
  }

  /**
   * Surveys the store. A fault that other work ran into is returned once, even if it has since
   * gone.
   */
  public Survey poll() throws IOException {
    Survey met = unreported.getAndSet(null);
    Survey survey = met != null ? met : requireNonNull(inspector).survey();
    last = survey;
    return survey;
  }

  /**
   * Gives a fresh survey, or throws if the store has a fault. A known fault throws without a
   * survey, because a failed batch is retried in halves and would otherwise cause many.
   */
  public Survey requireSound() throws IOException {
    return requireNone(StoreFaults::stopping);
  }

  /** The same, for the faults that stop sweeps. */
  Survey requireSweepable() throws IOException {
    return requireNone(StoreFaults::stoppingSweeps);
  }

  private Survey requireNone(UnaryOperator<List<StoreFault>> chosen) throws IOException {
    requireNoneKnown(chosen);
    if (inspector == null) {
      return last;
    }
    Survey survey = inspector.survey();
    List<StoreFault> faults = chosen.apply(survey.getFaultsList());
    if (!faults.isEmpty()) {
      unreported.set(survey);
      last = survey;
      throw new StoreFaultException(faults);
    }
    return survey;
  }

  /** Those of the last survey that stop confirmations. It never blocks. */
  List<StoreFault> knownFaults() {
    return StoreFaults.stopping(last.getFaultsList());
  }

  /** By the last survey. */
  long stalledBy() {
    return last.getStalledBy();
  }

  /** The same scan, but no pass goes on or ends while a fault stands. */
  public RowScan guard(RowScan scan) {
    return new RowScan() {
      @Override
      public Stretch scan(String cursor, int limit) throws IOException {
        requireNoneKnown(StoreFaults::stopping);
        Stretch stretch = scan.scan(cursor, limit);
        if (stretch.next().isEmpty()) {
          requireSound();
        }
        return stretch;
      }

      @Override
      public long remove(List<Row> rows) throws IOException {
        requireSound();
        return scan.remove(rows);
      }

      @Override
      public boolean wantsPass(boolean scheduled) {
        return scan.wantsPass(scheduled);
      }
    };
  }

  private void requireNoneKnown(UnaryOperator<List<StoreFault>> chosen) throws StoreFaultException {
    List<StoreFault> known = chosen.apply(last.getFaultsList());
    if (!known.isEmpty()) {
      throw new StoreFaultException(known);
    }
  }
}
