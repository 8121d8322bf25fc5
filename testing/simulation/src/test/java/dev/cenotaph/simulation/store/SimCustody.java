package dev.cenotaph.simulation.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.simulation.world.World;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/** Scans and purges a {@link SimEngine}. A scan takes a few rows at a time, in order of id. */
final class SimCustody implements RowScan, Purger {
  private final World world;
  private final SimEngine engine;
  private final StoreDisks disks;
  private final StoreHost host;
  private final SimData data;
  private final SimRole role;
  private boolean scanned;
  private boolean purging;

  SimCustody(World world, StoreProcess process, SimData data, SimRole role) {
    this.world = world;
    this.data = data;
    this.role = role;
    engine = process.engine();
    host = process.host();
    disks = process.disks();
  }

  Custody custody() {
    return new Custody(this, this, List::of);
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    engine.failIfFlaky();
    if (!scanned && host.ailments().nextScanFails) {
      host.ailments().nextScanFails = false;
      throw new IOException("Input/output error");
    }
    if (!scanned && !cursor.isEmpty()) {
      world.count("state: patrol resumes after a restart");
    }
    scanned = true;
    long after = cursor.isEmpty() ? 0 : Long.parseLong(cursor);
    int size = world.random().nextInt(1, world.chance(0.5) ? 3 : 60);
    var rows =
        engine.rows().values().stream()
            .filter(row -> Math.abs(row.id()) > after)
            .sorted(Comparator.comparingLong(row -> Math.abs(row.id())))
            .limit(size)
            .toList();
    List<Row> seen =
        rows.stream()
            .map(
                row ->
                    new Row(
                        row.subject(),
                        row.generation(),
                        ByteString.copyFrom(Longs.toByteArray(row.id()))))
            .toList();
    if (rows.size() < size) {
      return Stretch.last(seen);
    }
    String next = Long.toString(Math.abs(rows.get(size - 1).id()));
    return new Stretch(seen, next, next, 0.5);
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    engine.failIfFlaky();
    if (world.chance(0.15)) {
      // With the patrol held up, a node that verified too early would stay wrong for seconds.
      world.note("fault: store node crashes during a lapse", host);
      host.ailments().nextScanFails = true;
      world.after(world.between(0.01, 2), () -> host.crash(world.between(5, 300)));
    }
    return rows.stream()
        .filter(
            row ->
                engine.removeFound(row.subject(), Longs.fromByteArray(row.locator().toByteArray())))
        .count();
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException {
    engine.failIfFlaky();
    if (!data.opened()) {
      throw new IOException("The node's data has not caught up, so it cannot purge");
    }
    if (purging) {
      throw new IOException("Another purge is under way");
    }
    purging = true;
    try {
      role.awaitApplied();
      data.checkpoint();
      role.purge(swept, tombstones);
    } finally {
      purging = false;
    }
    world.count("state: node purges");
    disks.data = disks.data.purgedOf(swept);
  }

  @Override
  public Positions purged() {
    return role.purgedOf(disks.data.purged());
  }
}
