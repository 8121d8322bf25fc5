package dev.cenotaph.simulation.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.simulation.world.World;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Stands in for an engine and its journal. Applied writes reach the data folder only at a
 * checkpoint, and sweeps at a commit.
 */
public final class SimEngine implements Engine, Verifier {
  /** Each row of this subject counts as thousands, so that sweeping it takes many passes. */
  public static final String HUGE_SUBJECT = "huge";

  private static final int HUGE_ROW = 10_000;

  private final World world;
  private final StoreDisks disks;
  private final Ailments ailments;
  private final ListMultimap<String, Row> rows = ArrayListMultimap.create();
  private final Set<Row> sweptSinceCommit = new HashSet<>();
  private final Set<Row> removedByPatrol;
  private final StoredWrites stamps;
  private long changes;

  SimEngine(World world, StoreDisks disks, Ailments ailments, Set<Row> removedByPatrol) {
    this.removedByPatrol = removedByPatrol;
    this.world = world;
    this.disks = disks;
    this.ailments = ailments;
    stamps = disks.data.stamps().copy();
    apply(disks.data.rows());
  }

  StoredWrites stamps() {
    return stamps;
  }

  /** The raw rows, beneath any filter. */
  public ListMultimap<String, Row> rows() {
    return rows;
  }

  /** Rises whenever rows may have appeared, in memory or in the data folder. */
  public long changes() {
    return changes;
  }

  void apply(List<Row> writes) {
    writes.forEach(row -> rows.put(row.subject(), row));
    changes++;
  }

  void plant(List<Row> planted) {
    apply(planted);
    disks.data = disks.data.holding(Stream.concat(disks.data.rows().stream(), planted.stream()));
  }

  /** Durably removes a row that a scan reported, and says whether it was still there. */
  boolean removeFound(String subject, long id) {
    Optional<Row> found = rows.get(subject).stream().filter(row -> row.id() == id).findFirst();
    found.ifPresent(
        row -> {
          world.note("row removed by the patrol", row);
          rows.remove(subject, row);
          removedByPatrol.add(row);
          disks.data =
              disks
                  .data
                  .holding(disks.data.rows().stream().filter(other -> other.id() != id))
                  .littered(row);
        });
    return found.isPresent();
  }

  /** A real journal redoes even a sweep that found nothing, so a commit covers these rows too. */
  void keepOnly(Predicate<String> subjects) {
    rows.values().stream()
        .filter(row -> !subjects.test(row.subject()))
        .forEach(sweptSinceCommit::add);
    rows.keySet().removeIf(subjects.negate());
  }

  DataFolder snapshot(LogMarker applied) {
    return disks
        .data
        .holding(List.copyOf(rows.values()), applied, progress())
        .remembering(stamps.copy());
  }

  void checkpoint(LogMarker applied) {
    disks.data = snapshot(applied);
    changes++;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    long[] removed = new long[targets.size()];
    for (int i = 0; i < removed.length; i++) {
      String subject = targets.get(i).subject();
      if (ailments.neverSwept.contains(subject) || ailments.sweepFails.contains(subject)) {
        world.count("state: sweep fails");
        throw new IOException("Bad sector");
      }
      for (Row row : ailments.sweeperLies ? List.<Row>of() : find(targets.get(i))) {
        if (removed[i] >= limit) {
          world.count("state: huge subject needs another pass");
          break;
        }
        world.note("row swept", row);
        rows.remove(subject, row);
        sweptSinceCommit.add(row);
        disks.data = disks.data.littered(row);
        removed[i] += subject.equals(HUGE_SUBJECT) ? HUGE_ROW : 1;
      }
    }
    return removed;
  }

  @Override
  public void commit(Positions progress) throws IOException {
    failIfFlaky();
    DataFolder data = disks.data;
    List<Row> left = data.rows().stream().filter(row -> !sweptSinceCommit.contains(row)).toList();
    disks.data = data.holding(left, data.marker(), progress);
    sweptSinceCommit.clear();
  }

  @Override
  public boolean countsWithoutCommit() {
    return true;
  }

  @Override
  public Positions progress() {
    return disks.data.progress();
  }

  @Override
  public long[] count(List<Target> targets) throws IOException {
    failIfFlaky();
    long[] counts = targets.stream().mapToLong(target -> find(target).size()).toArray();
    if (LongStream.of(counts).sum() > 0) {
      world.count("state: verifier finds rows");
    }
    return counts;
  }

  private List<Row> find(Target target) {
    return rows.get(target.subject()).stream()
        .filter(row -> row.indexed() && row.generation() <= target.throughGeneration())
        .toList();
  }

  void failIfFlaky() throws IOException {
    if (ailments.flaky && world.chance(0.5)) {
      throw new IOException("Input/output error");
    }
  }
}
