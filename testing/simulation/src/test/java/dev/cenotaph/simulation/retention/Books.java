package dev.cenotaph.simulation.retention;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CoveredTable;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import dev.cenotaph.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Stands in for a database that keeps some rows by law. Every change is durable at once. */
final class Books implements RetainingEngine, Inspector, RowScan, Purger {
  /** {@code keptUntilMs} is 0 for a row that no rule keeps. */
  record Entry(long id, String subject, long generation, long keptUntilMs) {}

  /** All that a backup holds. */
  static final class Data {
    final ListMultimap<String, Entry> rows = LinkedListMultimap.create();
    final Map<Long, Long> reminders = new TreeMap<>();
    final List<StoreFault> faults = new ArrayList<>();
    Positions progress = Positions.NONE;
    Positions purged = Positions.NONE;
    long repairedAtMs;

    @Override
    public String toString() {
      return List.of(rows.values(), reminders, progress, faults.size(), repairedAtMs).toString();
    }

    Data copy() {
      Data copy = new Data();
      copy.rows.putAll(rows);
      copy.reminders.putAll(reminders);
      copy.faults.addAll(faults);
      copy.progress = progress;
      copy.purged = purged;
      copy.repairedAtMs = repairedAtMs;
      return copy;
    }
  }

  final List<String> tables = new ArrayList<>(List.of("checks"));
  final Set<String> blocked = new HashSet<>();
  Data data = new Data();
  boolean sparesDueRows;
  boolean hasFindings = true;
  long sweeps;

  /** If it is not 0, no row is kept for longer than this after its erasure. */
  long keepsForMs;

  private final World world;

  Books(World world) {
    this.world = world;
  }

  long nowMs() {
    return 1 + world.now() / 1_000_000;
  }

  Entry add(String subject, long generation, long keptUntilMs) {
    Entry row = new Entry(world.nextId(), subject, generation, keptUntilMs);
    data.rows.put(subject, row);
    return row;
  }

  List<Entry> rows(String subject, long throughGeneration) {
    return data.rows.get(subject).stream()
        .filter(row -> row.generation <= throughGeneration)
        .toList();
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    sweeps += targets.size();
    if (targets.stream().anyMatch(target -> blocked.contains(target.subject()))) {
      throw new IOException("A foreign key forbids it");
    }
    long dueMs = sparesDueRows ? 0 : nowMs();
    return targets.stream()
        .mapToLong(
            target ->
                rows(target.subject(), target.throughGeneration()).stream()
                    .filter(row -> row.keptUntilMs <= dueMs && data.rows.remove(row.subject, row))
                    .count())
        .toArray();
  }

  @Override
  public void commit(Positions progress) {
    data.progress = progress;
  }

  @Override
  public Positions progress() {
    return data.progress;
  }

  @Override
  public void remind(Map<Long, Long> dueAtMsByPosition) {
    data.reminders.putAll(dueAtMsByPosition);
  }

  @Override
  public void dropReminders(Positions positions) {
    positions.stream().forEach(data.reminders::remove);
  }

  @Override
  public Positions due(long throughMs, int limit) {
    return Positions.of(
        data.reminders.entrySet().stream()
            .filter(reminder -> reminder.getValue() <= throughMs)
            .sorted(Map.Entry.comparingByValue())
            .limit(limit)
            .mapToLong(Map.Entry::getKey)
            .toArray());
  }

  @Override
  public long[] count(List<Target> targets) {
    return targets.stream()
        .mapToLong(target -> rows(target.subject(), target.throughGeneration()).size())
        .toArray();
  }

  @Override
  public Survey survey() {
    Survey.Builder survey =
        Survey.newBuilder()
            .addAllFaults(data.faults)
            .setNowMs(nowMs())
            .setRepairedAtMs(data.repairedAtMs);
    tables.forEach(
        table -> survey.addTablesBuilder().setTable(table).setRule(CoveredTable.Rule.KEEP));
    return survey.build();
  }

  @Override
  public boolean hasFindings() {
    return hasFindings;
  }

  @Override
  public List<Finding> inspect(List<Target> targets) {
    return targets.stream().map(this::inspect).toList();
  }

  private Finding inspect(Target target) {
    List<Entry> rows = rows(target.subject(), target.throughGeneration());
    var kept = rows.stream().mapToLong(Entry::keptUntilMs).filter(at -> at > 0).summaryStatistics();
    Finding.Builder finding = Finding.newBuilder().setRows(rows.size() - kept.getCount());
    if (kept.getCount() > 0) {
      finding
          .addRetainedBuilder()
          .setTable("checks")
          .setRows(kept.getCount())
          .setWhy("AML")
          .setFirstDueMs(kept.getMin())
          .setUntilMs(kept.getMax());
    }
    String plain = target.subject().replaceFirst("^0+", "");
    if (!plain.equals(target.subject()) && data.rows.containsKey(plain)) {
      finding.addStoredAs(plain);
    }
    return finding.build();
  }

  @Override
  public SubjectPreview preview(String subject) {
    throw new UnsupportedOperationException("Only an agent asks for previews");
  }

  @Override
  public Stretch scan(String cursor, int limit) {
    return Stretch.last(
        data.rows.values().stream()
            .filter(row -> row.keptUntilMs == 0)
            .map(row -> new Row(row.subject, row.generation, ByteString.EMPTY))
            .toList());
  }

  @Override
  public long remove(List<Row> found) throws IOException {
    if (found.stream().anyMatch(row -> blocked.contains(row.subject()))) {
      throw new IOException("A foreign key forbids it");
    }
    return found.stream()
        .filter(
            seen ->
                data.rows
                    .get(seen.subject())
                    .removeIf(row -> row.generation == seen.generation() && row.keptUntilMs == 0))
        .count();
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) {
    data.purged = swept;
  }

  @Override
  public Positions purged() {
    return data.purged;
  }

  @Override
  public boolean backdate(Map<Fence, Long> erasedAtMs) {
    List<Entry> before = List.copyOf(data.rows.values());
    if (keepsForMs > 0) {
      erasedAtMs.forEach(
          (tombstone, atMs) ->
              data.rows
                  .get(tombstone.getSubject())
                  .replaceAll(
                      row ->
                          new Entry(
                              row.id,
                              row.subject,
                              row.generation,
                              Math.min(row.keptUntilMs, atMs + keepsForMs))));
    }
    return !before.equals(List.copyOf(data.rows.values()));
  }
}
