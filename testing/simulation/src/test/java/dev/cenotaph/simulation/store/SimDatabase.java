package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A server that outlives its agents, and that a write may reach long after it was sent. */
public final class SimDatabase {
  private final World world;
  private final List<Row> rows = new ArrayList<>();
  private Positions progress = Positions.NONE;
  private long owner;

  public SimDatabase(World world) {
    this.world = world;
  }

  public List<Row> rows() {
    return rows;
  }

  /** One incarnation's connection. */
  final class Connection implements RemoteEngine, Verifier {
    private long number;

    boolean shutOut() {
      return number != 0 && number != owner;
    }

    /** The write goes on its way whether or not its sender lives. */
    CompletableFuture<Void> send(Row row) {
      CompletableFuture<Void> settled = new CompletableFuture<>();
      world.after(
          world.between(0.2, 8000),
          () -> {
            world.count(shutOut() ? "state: late write shut out" : "state: remote write lands");
            if (!shutOut()) {
              rows.add(row);
            }
            settled.complete(null);
          });
      return settled;
    }

    @Override
    public void shutOutEarlierWriters() {
      number = ++owner;
    }

    @Override
    public long[] sweep(List<Target> targets, int limit) throws IOException {
      check();
      long[] removed = count(targets);
      targets.forEach(target -> rows.removeIf(row -> covers(target, row)));
      return removed;
    }

    @Override
    public void commit(Positions saved) throws IOException {
      check();
      progress = saved;
    }

    @Override
    public Positions progress() {
      return progress;
    }

    @Override
    public long[] count(List<Target> targets) {
      return targets.stream()
          .mapToLong(target -> rows.stream().filter(row -> covers(target, row)).count())
          .toArray();
    }

    private void check() throws IOException {
      if (shutOut()) {
        throw new IOException("Another incarnation owns the database");
      }
    }
  }

  private static boolean covers(Target target, Row row) {
    return row.subject().equals(target.subject()) && row.generation() <= target.throughGeneration();
  }
}
