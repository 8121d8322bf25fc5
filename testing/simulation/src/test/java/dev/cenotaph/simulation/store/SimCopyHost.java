package dev.cenotaph.simulation.store;

import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.simulation.store.SimShard.Step;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.copies.CopyHost;
import dev.cenotaph.store.copies.CopyLink;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Stands in for a copy's connections to the others, and for its rebuilding from a backup. */
final class SimCopyHost implements CopyHost, CopyLink {
  private static final Duration SEED_DEADLINE = Duration.ofSeconds(2);
  private static final Duration REQUEST_LASTS = Duration.ofSeconds(2);

  private final World world;
  private final StoreProcess process;
  private final StoreHost host;
  private final SimLoop inbox;
  private Lineage wanted;
  private long wantedAt;
  private boolean fetching;
  private DataFolder incoming;

  SimCopyHost(World world, StoreProcess process) {
    this.world = world;
    this.process = process;
    host = process.host();
    inbox = process.inbox();
    host.shard().ifPresent(shard -> inbox.process().onDeath(() -> closeConnections(shard)));
  }

  /** Half of the nodes rest while their shard is idle. */
  @Override
  public boolean isCrowded() {
    return host.name().hashCode() % 2 == 0;
  }

  /** A machine that loses power closes nothing. */
  private void closeConnections(SimShard shard) {
    if (world.chance(0.6)) {
      for (StoreHost other : shard.copies()) {
        if (other != host) {
          world
              .network()
              .sendInOrder(inbox, other.address(), to -> to.copyLog().disconnected(host.name()));
        }
      }
    }
  }

  @Override
  public void send(String node, CopyMessage message) {
    SimShard shard = host.shard().orElseThrow();
    if (!inbox.process().alive()
        || shard.copies().stream().noneMatch(to -> to.name().equals(node))) {
      return;
    }
    StoreHost other = shard.copy(node);
    shard.pass(
        new Dam.Passage(host, other, message),
        () ->
            world
                .network()
                .sendInOrder(inbox, other.anyProcess(), to -> to.copyLog().receive(message)));
    world.trace("message to", node, message);
    switch (message.getKindCase()) {
      case SEAL -> shard.took(Step.SEAL_SENT, host);
      case SEALED -> shard.took(Step.SEAL_ANSWERED, host);
      case HAND_OVER -> shard.took(Step.HAND_OVER_SENT, host);
      case GREETING -> shard.took(Step.GREETING_SENT, host);
      default -> {}
    }
  }

  private void pass(StoreHost from, StoreHost to, Runnable onward) {
    var passage = new Dam.Passage(from, to, CopyMessage.getDefaultInstance());
    host.shard().ifPresentOrElse(shard -> shard.pass(passage, onward), onward);
  }

  /** The same channel, behind the shard's dams, and with its proposals told as steps. */
  ShardChannel watching(ShardChannel channel) {
    return new ShardChannel() {
      @Override
      public long bootId() {
        return channel.bootId();
      }

      @Override
      public void listen(Consumer<ShardState> listener) {
        channel.listen(state -> pass(null, host, () -> listener.accept(state)));
      }

      @Override
      public CompletableFuture<ShardState> change(ShardChange change) {
        if (!change.hasStoppedBecause()) {
          host.shard()
              .orElseThrow()
              .took(change.hasClaim() ? Step.CLAIM_SENT : Step.SET_PROPOSED, host);
        }
        var outcome = new CompletableFuture<ShardState>();
        pass(
            host,
            null,
            () ->
                channel
                    .change(change)
                    .thenAccept(state -> pass(null, host, () -> outcome.complete(state))));
        return outcome;
      }

      @Override
      public void remember(CopyProcess self) {
        channel.remember(self);
      }

      @Override
      public Duration authoritySilence() {
        return channel.authoritySilence();
      }

      @Override
      public CompletableFuture<Tombstones> knownTombstones() {
        return channel.knownTombstones();
      }
    };
  }

  @Override
  public void heard(ShardState state) {
    process.ownership().heard(state);
  }

  /** Only a repair and a queue read the lineage that is kept beside the data. */
  @Override
  public void follow(Lineage lineage) {}

  /** No disk is written off. */
  @Override
  public void wipe() {
    throw new IllegalStateException(host + " wants to empty its disk");
  }

  @Override
  public void seed(String primary, Lineage lineage) {
    wanted = lineage;
    wantedAt = world.now();
    if (!fetching && incoming == null) {
      fetching = true;
      SimShard shard = host.shard().orElseThrow();
      shard.took(Step.SEED_ASKED, host);
      Address<StoreProcess> source = shard.copy(primary).address();
      world
          .network()
          .call(inbox, source, SEED_DEADLINE, SimCopyHost::backupOf)
          .whenComplete(
              (backup, failure) -> {
                incoming = backup;
                fetching = false;
              });
    }
  }

  private static CompletableFuture<DataFolder> backupOf(StoreProcess source) {
    if (!source.host().name().equals(source.copyLog().primary())) {
      return CompletableFuture.failedFuture(new Network.Unanswered("It does not lead the shard"));
    }
    SimData data = source.data();
    return data.applier()
        .caughtUp()
        .thenApplyAsync(applied -> data.backUp().asSeed(), source.inbox());
  }

  /** Whether a backup lies beside the data, where no purge reaches it. */
  boolean holdsSeed() {
    return incoming != null;
  }

  /**
   * Restarts on the fetched backup, if there is one and it is still wanted. Says whether it did.
   */
  boolean swapInSeed() {
    DataFolder backup = incoming;
    incoming = null;
    if (backup == null
        || process.abandoned()
        || world.now() - wantedAt > REQUEST_LASTS.toNanos()
        || !wanted.includesRecordsOf(backup.marker())) {
      return false;
    }
    world.note("state: copy is rebuilt from a backup", host, backup.marker());
    long end = backup.marker().offset();
    Lineage lineage = wanted.until(end);
    OptionalLong id = process.copyLog().idAfterSeed(wanted, end);
    host.rewind(Duration.ZERO);
    StoreDisks disks = host.disks();
    disks.incoming = backup.at(new LogMarker(lineage.newest().epochId(), end));
    disks.nextLog = SimDisk.writingInAnyOrder();
    WriteLog.createAtEndOf(
        lineage, new LogFolder(disks.nextLog, SimPrimary.WRITES, null), id, world.random());
    SimSeedSwap.carryOut(world, host);
    return true;
  }

  @Override
  public boolean isQuarantined() {
    return process.condition() == Condition.QUARANTINED;
  }
}
