package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.bench.workload.Workload.ErasureBurst;
import dev.cenotaph.bench.workload.Workload.Whale;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Who is erased during the run, and when. It is drawn beforehand so that set-up can give every
 * target rows. Whales are numbered after the population.
 */
public record Plan(Population population, List<Target> targets) {
  private static final int DRAWS_BY_WEIGHT = 1000;

  /** Why a subject is erased. */
  public enum Origin {
    STEADY,
    BURST,
    WHALE
  }

  /** One subject to be erased. */
  public record Target(int subject, double atS, Origin origin, boolean twice, boolean reopen) {}

  public static Plan draw(Workload workload) {
    Workload.Erasures erasures = workload.erasures();
    Pace steady = new Pace(erasures.perMin() / 60, List.of(), 0, workload.durationS());
    List<ErasureBurst> bursts =
        erasures.bursts().stream().filter(burst -> burst.atS() < workload.durationS()).toList();
    long wanted = steady.requests() + bursts.stream().mapToLong(ErasureBurst::count).sum();
    checkArgument(
        wanted + workload.subjects().alreadyErased() < workload.subjects().count(),
        "subjects.count must be above already_erased plus the run's %s erasures",
        wanted);

    Drawing drawing = new Drawing(workload, (int) wanted);
    for (long i = 0; i < steady.requests(); i++) {
      drawing.add(steady.dueS(i), Origin.STEADY, erasures.hotShare());
    }
    for (ErasureBurst burst : bursts) {
      for (int i = 0; i < burst.count(); i++) {
        drawing.add(burst.atS(), Origin.BURST, 0);
      }
    }
    List<Target> targets = drawing.targets;
    int subject = workload.subjects().count();
    for (Whale whale : workload.preload().whales()) {
      if (whale.eraseAtS() < workload.durationS()) {
        targets.add(new Target(subject, whale.eraseAtS(), Origin.WHALE, false, false));
      }
      subject++;
    }
    targets.sort(Comparator.comparingDouble(Target::atS));
    return new Plan(drawing.population, List.copyOf(targets));
  }

  private static final class Drawing {
    private final Workload.Erasures erasures;
    private final SplittableRandom random;
    private final Population population;
    private final Population.Draw draw;
    private final BitSet taken = new BitSet();
    private final List<Target> targets = new ArrayList<>();

    Drawing(Workload workload, int wanted) {
      erasures = workload.erasures();
      random = new SplittableRandom(workload.seed());
      population = new Population(workload.subjects(), wanted, random);
      draw = population.new Draw(random);
    }

    void add(double atS, Origin origin, double hotShare) {
      int byWeight = random.nextDouble() < hotShare ? DRAWS_BY_WEIGHT : 0;
      int subject;
      do {
        subject = byWeight-- > 0 ? draw.weighted() : random.nextInt(population.count());
      } while (taken.get(subject) || !population.live(subject));
      taken.set(subject);
      boolean twice = random.nextDouble() < erasures.duplicateShare();
      boolean reopen = random.nextDouble() < erasures.reopenShare();
      targets.add(new Target(subject, atS, origin, twice, reopen));
    }
  }
}
