package dev.cenotaph.simulation.checks;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.simulation.checks.History.Tombstone;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Judges what the authority says of finds and purges against what the disks really hold. */
public final class WatchChecks {
  /** Rows that were planted at one moment, in the generation that an erasure ended. */
  private record Planting(StoreHost node, Tombstone erasure, List<Row> rows, long at) {
    boolean noticed() {
      return rows.stream().anyMatch(node.removedByPatrol()::contains);
    }
  }

  private final World world;
  private final History history;
  private final List<StoreHost> nodes;
  private final List<Planting> plantings = new ArrayList<>();

  public WatchChecks(World world, History history, List<StoreHost> nodes) {
    this.world = world;
    this.history = history;
    this.nodes = nodes;
  }

  public void planted(StoreHost node, Tombstone erasure, List<Row> rows) {
    plantings.add(new Planting(node, erasure, rows, world.now()));
  }

  /** To be called as a status is asked for. The result judges the answer. */
  public Consumer<Erasure> asking() {
    long askedAt = world.now();
    // The authority hears of a restore from the node's next start.
    List<StoreHost> started =
        nodes.stream()
            .filter(
                node -> node.process().alive() && node.program().condition() == Condition.SERVING)
            .toList();
    List<Planting> noticed = plantings.stream().filter(Planting::noticed).toList();
    return erasure -> {
      started.stream()
          .filter(node -> hasFiles(node) && node.rewoundAt() < askedAt)
          .forEach(node -> checkPurge(node, erasure));
      noticed.stream()
          .filter(planting -> hasFiles(planting.node))
          .forEach(planting -> checkLapse(planting, erasure));
    };
  }

  /**
   * A move deletes a copy's files by taking it out of the nodes, though its simulated disks remain.
   * A copy that has left its shard but is not deleted yet is still among them.
   */
  private boolean hasFiles(StoreHost node) {
    return nodes.contains(node);
  }

  /** A planted row that a node in service still holds. */
  public Optional<String> survivor() {
    return nodes.stream()
        .filter(node -> !history.retiring(node.store()))
        .flatMap(
            node ->
                node.disks().data().rows().stream()
                    .filter(Row::planted)
                    .map(row -> node + " holds " + row))
        .findFirst();
  }

  /** Takes every lapse that the authority lists. Only once all erasures are in the history. */
  public void checkAlarms(List<Lapse> lapses) {
    for (Lapse lapse : lapses) {
      world.count("state: lapse found by " + lapse.getFinder());
      world.require(
          plantings.stream().anyMatch(planting -> explains(planting, lapse)),
          Promise.NO_FALSE_ALARM,
          "Nothing was planted for %s",
          lapse);
    }
    for (Planting planting : plantings) {
      world.require(
          !planting.noticed() || lapses.stream().anyMatch(lapse -> explains(planting, lapse)),
          Promise.FIND_IS_ON_RECORD,
          "No lapse records %s",
          planting);
    }
  }

  private boolean explains(Planting planting, Lapse lapse) {
    Tombstone lapsed = history.erasures().get(lapse.getErasureId());
    return planting.node.name().equals(lapse.getNode())
        && lapsed.subject().equals(planting.erasure.subject())
        && lapsed.generation() >= planting.erasure.generation();
  }

  private void checkPurge(StoreHost node, Erasure erasure) {
    StoreProgress told = progress(erasure, node);
    if (told.getPurgedAtMs() != 0 && !told.getRetired()) {
      world.count("state: erasure reported purged");
      Optional<Row> left =
          Stream.concat(remains(node), node.program().rowsInLog())
              .filter(row -> !row.planted() && row.subject().equals(erasure.getSubject()))
              .filter(row -> row.generation() <= erasure.getGeneration())
              .findFirst();
      world.require(
          left.isEmpty() && told.getVerifiedAtMs() != 0,
          Promise.PURGED_MEANS_GONE,
          "%s holds %s, and is shown as %s",
          node,
          left,
          told);
    }
  }

  /** Once one row of a planting has been removed, the store must answer for all of them. */
  private void checkLapse(Planting planting, Erasure erasure) {
    StoreHost node = planting.node;
    Tombstone asked = new Tombstone(erasure.getSubject(), erasure.getGeneration());
    // The find may belong to a later erasure, and a restore may bring planted rows back.
    if (!asked.equals(planting.erasure)
        || !history.untouched(asked.subject(), asked.generation() + 1)
        || node.rewoundAt() >= planting.at) {
      return;
    }
    StoreProgress told = progress(erasure, node);
    world.count(
        "state: erasure reported "
            + (told.getVerifiedAtMs() == 0 ? "during" : "after")
            + " a lapse");
    world.require(
        told.getVerifiedAtMs() == 0
            || node.disks().data().rows().stream().noneMatch(planting.rows::contains),
        Promise.LAPSE_ENDS_CLEAN,
        "Erasure %d is verified again, though part of %s is still there",
        erasure.getId(),
        planting);
    world.require(
        told.getPurgedAtMs() == 0 || remains(node).noneMatch(planting.rows::contains),
        Promise.PURGED_MEANS_GONE,
        "Erasure %d is shown as purged, though bytes of %s are still there",
        erasure.getId(),
        planting);
  }

  private static Stream<Row> remains(StoreHost node) {
    return Stream.concat(
        node.disks().data().rows().stream(), node.disks().data().residue().stream());
  }

  private static StoreProgress progress(Erasure erasure, StoreHost node) {
    return erasure.getStoresOrDefault(node.store(), StoreProgress.getDefaultInstance());
  }
}
