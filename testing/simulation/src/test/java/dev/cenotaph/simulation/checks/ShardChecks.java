package dev.cenotaph.simulation.checks;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Judges what a shard's copies commit against their raw disks, and why they stop. */
public final class ShardChecks implements SimShard.Observer {
  private final World world;
  private final History history;
  private final RowChecks rows;
  private final SimShard shard;
  private final Set<Row> onTwoDisks;
  private final Map<Long, Row> committed = new TreeMap<>();
  private final Map<Row, Long> offsets = new HashMap<>();
  private final Set<StoreHost> tamperedWith = new HashSet<>();

  public ShardChecks(World world, History history, RowChecks rows, SimShard shard) {
    this(world, history, rows, shard, new HashSet<>());
  }

  /** For the child of a split, which may confirm a resent write that only this shard has logged. */
  public ShardChecks ofChild(SimShard child) {
    return new ShardChecks(world, history, rows, child, onTwoDisks);
  }

  private ShardChecks(
      World world, History history, RowChecks rows, SimShard shard, Set<Row> onTwoDisks) {
    this.onTwoDisks = onTwoDisks;
    this.world = world;
    this.history = history;
    this.rows = rows;
    this.shard = shard;
    shard.observe(this);
  }

  @Override
  public void tamperedWith(StoreHost copy) {
    tamperedWith.add(copy);
  }

  /** A follower leaves out an erased subject's record, and a set of one has no follower. */
  @Override
  public void confirmed(Row row) {
    if (onTwoDisks.add(row) && isLive(row) && shard.state().getInSyncCount() != 1) {
      List<StoreHost> holders =
          shard.copies().stream().filter(copy -> copy.hasSynced(row)).toList();
      world.require(
          holders.size() >= 2,
          Promise.COMMITTED_IS_ON_TWO_DISKS,
          "Only %s has synced %s",
          holders,
          row);
    }
  }

  @Override
  public void committed(long offset, Row row) {
    confirmed(row);
    if (!shard.lossAccepted()) {
      Row before = committed.computeIfAbsent(offset, absent -> row);
      world.require(
          before.equals(row),
          Promise.ONE_RECORD_AT_AN_OFFSET,
          "Offset %d was %s and is now %s",
          offset,
          before,
          row);
      long first = offsets.computeIfAbsent(row, absent -> offset);
      world.require(
          first == offset,
          Promise.RECORD_IS_APPLIED_ONCE,
          "%s is stored at %d and at %d",
          row,
          first,
          offset);
    }
  }

  /** A copy that is being rebuilt has no log for a time, and a restore can outrun a rebuilt one. */
  @Override
  public void opened(StoreHost copy, boolean withLog) {
    if (!withLog) {
      world.note("state: copy starts without a log", copy);
      world.require(
          copy.rewoundAt() >= 0,
          Promise.SOUND_LOG_SERVES,
          "%s has lost its log for no cause",
          copy);
    }
  }

  /** To be called before an operator lets a shard that has stopped go on. */
  public void stopped() {
    ShardState state = shard.state();
    boolean forCause = state.getInSyncList().stream().anyMatch(this::hasLostItsDisk);
    world.require(forCause, Promise.STOPS_ONLY_FOR_A_LOST_DISK, "%s", state.getStoppedBecause());
    rows.acceptLoss();
    committed.clear();
  }

  private boolean hasLostItsDisk(CopyProcess member) {
    StoreHost copy = shard.copy(member.getNode());
    return tamperedWith.contains(copy) && copy.program().asCopy().getLogId() != member.getLogId();
  }

  /** What keeps the shard from having all its copies in sync. */
  public Optional<String> unwell() {
    ShardState state = shard.state();
    for (StoreHost copy : shard.copies()) {
      // An only copy restarts without telling the set.
      boolean only = state.getCopiesCount() == 1 && state.getPrimary().equals(copy.name());
      if (!only
          && (state.getPrimary().isEmpty()
              || !state.getInSyncList().contains(copy.program().asCopy()))) {
        return Optional.of(copy + " is not in sync: " + state);
      }
    }
    return Optional.empty();
  }

  /** A live row that some engine once got, and that the primary's lacks. */
  public Optional<String> lostCommit() {
    var held = shard.lastPrimary().program().engine().rows();
    return committed.values().stream()
        .filter(row -> shard.lastPrimary().serves(row.subject()))
        .filter(row -> isLive(row) && !held.containsEntry(row.subject(), row))
        .map(row -> shard.lastPrimary() + " lacks " + row)
        .findFirst();
  }

  private boolean isLive(Row row) {
    return history.untouched(row.subject(), row.generation());
  }
}
