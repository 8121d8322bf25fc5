package dev.cenotaph.simulation.store;

import dev.cenotaph.engines.Change;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The machine of one shard of a store. */
public final class StoreHost extends Host {
  private final Authorities authorities;

  private final Settings settings;
  private final StoreHost primary;
  private final Ailments ailments = new Ailments();
  private final List<DataFolder> backups = new ArrayList<>();
  private final List<StoreDisks> images = new ArrayList<>();
  private final List<StoreProcess> abandoned = new ArrayList<>();
  private final Set<Row> removedByPatrol = new HashSet<>();
  private final List<SimDisk> formerLogs = new ArrayList<>();
  private final LogKeeper logs;
  private StoreDisks disks = new StoreDisks();
  private DataFolder original = DataFolder.EMPTY;
  private Identity identity;
  private Duration longestLease = Duration.ZERO;
  private StoreProcess program;

  private SimShard shard;
  private long rewoundAt = -1;

  /** {@code primary} is null unless this is a replica. */
  public StoreHost(
      World world,
      Authorities authorities,
      Identity identity,
      Settings settings,
      StoreHost primary) {
    super(world, identity.node());
    this.authorities = authorities;
    this.identity = identity;
    this.settings = settings;
    this.primary = primary;
    logs = new LogKeeper(world, this);
    world.always(() -> program.noteCondition());
  }

  public Identity identity() {
    return identity;
  }

  /** Whether its shard serves the subject, by the newest state that the authority has. */
  public boolean serves(String subject) {
    int modulus = shard().map(held -> held.state().getModulus()).orElse(0);
    return identity.holding(Math.max(modulus, identity.heldModulus())).owns(subject);
  }

  /** Gives the child of a split its first data. Only before its first start. */
  void inherit(DataFolder rows) {
    original = rows;
    disks.data = rows;
  }

  public String store() {
    return identity.store().name();
  }

  public StoreHost primary() {
    return primary;
  }

  /** The shard that this node holds or replicates, if that has several copies or is to have. */
  public Optional<SimShard> shard() {
    return primary == null ? Optional.ofNullable(shard) : primary.shard();
  }

  void join(SimShard joined) {
    shard = joined;
  }

  /** Says that a record has reached this node's engine, or is on its way there. */
  void committed(Change change) {
    logs.everLogged().add(SimValues.row(change));
    shard().ifPresent(held -> held.observer().committed(change.offset(), SimValues.row(change)));
  }

  /** Whether any log disk that the node has had holds the row durably. */
  public boolean hasSynced(Row row) {
    return SimValues.isDurable(row, disks.log)
        || formerLogs.stream().anyMatch(log -> SimValues.isDurable(row, log))
        || abandoned.stream().anyMatch(twin -> SimValues.isDurable(row, twin.disks().log));
  }

  /** Restarts on an empty log disk, or one from an image, and perhaps on that one's other disks. */
  public void replaceLog(boolean old, boolean everything, Duration downtime) {
    StoreDisks other = old && !images.isEmpty() ? world.pick(images) : new StoreDisks();
    shard.observer().tamperedWith(this);
    rewind(downtime);
    retireLog(disks);
    disks.nextLog = null;
    disks.log = other.log.afterCrash(world);
    if (everything) {
      disks.data = other.data;
      disks.backups = other.backups;
      disks.fences = other.fences.afterCrash(world);
    }
  }

  void retireLog(StoreDisks of) {
    formerLogs.add(of.log);
    of.log = SimDisk.writingInAnyOrder();
  }

  public Ailments ailments() {
    return ailments;
  }

  public StoreDisks disks() {
    return disks;
  }

  public LogKeeper logs() {
    return logs;
  }

  public StoreProcess program() {
    return program;
  }

  public Address<StoreProcess> address() {
    return new Address<>(name(), () -> program);
  }

  /** Some callers are still connected to a process that has been replaced. */
  public Address<StoreProcess> anyProcess() {
    List<StoreProcess> old =
        abandoned.isEmpty()
            ? List.of()
            : abandoned.stream().filter(twin -> twin.inbox().process().alive()).toList();
    if (old.isEmpty() || world.chance(0.5)) {
      return address();
    }
    StoreProcess twin = world.pick(old);
    return new Address<>(name(), () -> twin);
  }

  /** Processes, alive or not, whose place was taken by a copy of this machine. */
  public List<StoreProcess> abandoned() {
    return abandoned;
  }

  /**
   * When the data last became older than what this node may have confirmed: -1 if it never did, and
   * the end of time while a duplicate can still confirm.
   */
  public long rewoundAt() {
    for (StoreProcess twin : abandoned) {
      if (twin.inbox().process().alive()) {
        return Long.MAX_VALUE;
      }
    }
    return rewoundAt;
  }

  /** Gives a store rows from before it joined. Only before its first start. */
  public void preload(List<Row> rows) {
    original = DataFolder.EMPTY.holding(rows.stream());
    disks.data = original;
  }

  /** Puts rows into a running node behind its gate. */
  public void plant(List<Row> rows) {
    program.engine().plant(rows);
  }

  public Set<Row> removedByPatrol() {
    return removedByPatrol;
  }

  /** Takes a backup if the node runs, and keeps an image of its disks. */
  public void backUp() {
    if (process().alive()) {
      backups.add(program.data().snapshot());
    }
    StoreDisks image = disks.afterCrash(world);
    images.add(image);
    logs.keepImage(image);
  }

  public void restoreBackup(Duration downtime) {
    restoreFrom(backups.isEmpty() ? original : world.pick(backups), downtime);
  }

  void restoreFrom(DataFolder backup, Duration downtime) {
    rewind(downtime);
    disks.replaceData(backup, new SimDisk());
  }

  /** Brings back an earlier data folder and copy of the fences. The log and spool live apart. */
  public void restoreOldDisk(Duration downtime) {
    rewind(downtime);
    StoreDisks old = images.isEmpty() ? disks : world.pick(images);
    disks.replaceData(old.data, old.received.afterCrash(world));
    disks.fences = old.fences.afterCrash(world);
  }

  public void wipe(Duration downtime) {
    // A rebuilt copy's log begins at its data. Until that has a backup, the log is lost with it.
    if (!formerLogs.isEmpty() && disks.backups.isEmpty()) {
      shard.observer().tamperedWith(this);
    }
    rewind(downtime);
    disks.replaceData(original, new SimDisk());
    disks.fences = new SimDisk();
  }

  /** Starts a copy of the machine under the same name, and leaves the present process running. */
  public void duplicate() {
    if (process().alive()) {
      abandoned.add(program);
      // Until its lease ends, a process may not know that the other has deposed it.
      process().onDeath(() -> rewoundAt = world.now() + 2 * longestLease.toNanos());
      losePower();
      replaceProcess();
    }
  }

  /** Takes effect at the next start. */
  public void setLease(Lease lease) {
    setStore(identity.store().with(lease));
  }

  /** Takes effect at the next start. */
  public void setStore(StoreSpec spec) {
    identity = new Identity(identity.clusterId(), spec, identity.shard(), identity.node());
  }

  /** Whether a process may have served at this time, on a lease, after its duplicate took over. */
  public boolean mayServeDeposed(StoreProcess serving, long time) {
    return !longestLease.isZero()
        && time < rewoundAt()
        && Stream.concat(abandoned.stream(), Stream.of(program))
            .anyMatch(other -> other.incarnation() > serving.incarnation());
  }

  Authorities authorities() {
    return authorities;
  }

  Settings settings() {
    return settings;
  }

  DataFolder original() {
    return original;
  }

  void rewind(Duration downtime) {
    crash(downtime);
    disks.justRebuilt = false;
    rewoundAt = Math.max(rewoundAt, world.now());
  }

  @Override
  protected void boot(SimProcess fresh) {
    Lease lease = identity.store().lease();
    world.count("cluster: store starts with " + (lease == null ? "no lease" : "a lease"));
    mayHold(lease);
    program = new StoreProcess(world, this, fresh);
  }

  public void mayHold(Lease lease) {
    if (lease != null && lease.length().compareTo(longestLease) > 0) {
      longestLease = lease.length();
    }
  }

  @Override
  protected void losePower() {
    disks = disks.afterCrash(world);
  }
}
