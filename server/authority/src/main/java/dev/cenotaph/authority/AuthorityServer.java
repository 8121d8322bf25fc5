package dev.cenotaph.authority;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.access.api.TokensService;
import dev.cenotaph.authority.api.AuthorityApi;
import dev.cenotaph.authority.archive.ArchiveDebut;
import dev.cenotaph.authority.archive.ArchivePoll;
import dev.cenotaph.authority.archive.ArchiveRoute;
import dev.cenotaph.authority.archive.ArchiveWitness;
import dev.cenotaph.authority.archive.Archiver;
import dev.cenotaph.authority.archive.LastArchive;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.AuditMachine;
import dev.cenotaph.authority.audit.LapseAlarms;
import dev.cenotaph.authority.barriers.CommitFile;
import dev.cenotaph.authority.health.HealthMeters;
import dev.cenotaph.authority.health.HealthMonitor;
import dev.cenotaph.authority.health.HealthRoutes;
import dev.cenotaph.authority.members.api.ClusterRoute;
import dev.cenotaph.authority.members.api.MemberRoutes;
import dev.cenotaph.authority.placement.ShardLull;
import dev.cenotaph.authority.placement.api.MoveRoutes;
import dev.cenotaph.authority.placement.api.MovesService;
import dev.cenotaph.authority.placement.api.Rounds;
import dev.cenotaph.authority.placement.api.ShardsService;
import dev.cenotaph.authority.placement.api.SplitRoutes;
import dev.cenotaph.authority.proof.ProofApi;
import dev.cenotaph.authority.recovery.BackupRoute;
import dev.cenotaph.authority.recovery.SurvivorService;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.rpc.ErasuresService;
import dev.cenotaph.authority.rpc.HoldsService;
import dev.cenotaph.authority.rpc.NodeEvents;
import dev.cenotaph.authority.rpc.ParticipationService;
import dev.cenotaph.authority.rpc.PeerService;
import dev.cenotaph.authority.rpc.RemoteMembers;
import dev.cenotaph.authority.rpc.v1.Sightings;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.AuthorityNode;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.storage.Folders;
import dev.cenotaph.authority.upgrade.api.LevelsService;
import dev.cenotaph.authority.upgrade.api.UpgradeRoutes;
import dev.cenotaph.authority.webhooks.Webhooks;
import dev.cenotaph.authority.witness.Founding;
import dev.cenotaph.authority.witness.api.WitnessService;
import dev.cenotaph.console.ConsoleFiles;
import dev.cenotaph.console.CsvRoutes;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.Mark;
import io.grpc.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Wires one authority node to its disk, threads and ports. */
public final class AuthorityServer implements AutoCloseable {
  /** Enough that a few long lists leave room for short look-ups. */
  private static final int LOOK_UPS_AT_ONCE = 8;

  /** Everything to close, in the order in which it was started. */
  private final List<AutoCloseable> parts = new ArrayList<>();

  private AuthorityServer() {}

  /** Returns once the node listens. It serves when it has caught up with the others. */
  public static AuthorityServer start(Node node) throws IOException {
    AuthorityServer server = new AuthorityServer();
    server.open(node);
    return server;
  }

  private void open(Node node) throws IOException {
    NodeConfig config = node.config();
    checkArgument(
        config.sealKey() != null,
        "%s's node.json has no \"seal_key\". Run \"cenotaph init\" again on the deployment's folder, and copy the new bundles to the hosts",
        config.name());
    Path data = Folders.dataOf(config);
    FenceMachine fences = own(new FenceMachine(data.resolve("state"), config.cluster().id()));
    AuditMachine refusals = own(new AuditMachine(data.resolve("audit")));
    KnownMembers known = node.grants().authority();
    fences.watch(
        () -> fences.read(view -> view.controls().saved().getMembers()).ifPresent(known::learn));
    Replication replication = own(new Replication(config, node.grants(), fences, refusals));

    Replica replica = new Replica(replication.fence(), fences);
    RemoteMembers members = own(new RemoteMembers(config, known, replication));
    CompletableFuture<Mark> archived = new CompletableFuture<>();
    ThreadLoop changes = own(new ThreadLoop("changes"));
    ExecutorService lookUps =
        Executors.newFixedThreadPool(
            LOOK_UPS_AT_ONCE,
            new ThreadFactoryBuilder().setNameFormat("look-up-%d").setDaemon(true).build());
    parts.add(lookUps::shutdown);
    AuthorityNode logic =
        new AuthorityNode(
            config.cluster(),
            Founding.of(config),
            SealKey.configured(config),
            replica,
            members,
            archived,
            new AuthorityNode.Loops(changes, own(new ThreadLoop("reads")), lookUps));
    logic.barriers().keepCommitsIn(own(new CommitFile(new FolderDisk(data))));
    logic.witnesses().listKeys(refusals::newestPublicKeys);
    replication.heed(logic.witnesses()::cleared, () -> logic.notServing().isPresent());
    Authority authority = logic.operations();
    AuditLog audit =
        new AuditLog(
            refusals, replication.audit(), own(new ThreadLoop("audit-reads")), logic::checkCurrent);

    LevelsService levels = new LevelsService(replica, known, logic.witnesses()::cleared);
    AuthorityApi api = own(new AuthorityApi(config, authority, audit));
    BackupRoute backups = new BackupRoute(config, replication, audit);
    var debut = new ArchiveDebut(data, config.archive(), logic.witnesses()::witnessStart);
    var lastArchive = new LastArchive(data);
    Archiver archiver =
        config.archive() == null
            ? null
            : own(
                new Archiver(
                    config.archive(),
                    config,
                    replication,
                    authority.controls(),
                    backups::writeTo,
                    debut,
                    lastArchive));
    boolean heedsArchive = archiver != null || lastArchive.exists();
    var noMark = CompletableFuture.completedFuture(Mark.getDefaultInstance());
    CompletableFuture<Mark> formerMark =
        archiver == null && heedsArchive
            ? lastArchive.leave(own(new ThreadLoop("archive")), logic.witnesses()::cleared)
            : noMark;
    Supplier<CompletableFuture<Mark>> ownMark =
        archiver == null ? () -> formerMark : archiver::lastMark;
    Function<String, CompletableFuture<Mark>> archivedBy =
        name -> name.equals(members.self()) ? ownMark.get() : members.peer(name).archived();
    Supplier<CompletableFuture<Mark>> restorable =
        archiver == null ? () -> noMark : archiver::restorable;
    Function<String, CompletableFuture<Mark>> restorableBy =
        name -> name.equals(members.self()) ? restorable.get() : members.peer(name).restorable();
    if (archiver != null) {
      logic
          .witnesses()
          .archiveTo(
              new ArchiveWitness(
                  archiver::flush,
                  () -> members.known().names().stream().map(restorableBy).toList(),
                  mark -> fences.read(view -> view.controls().applied(mark)).orElse(false)));
    }
    Server rpc =
        Servers.start(
            config,
            node.grants(),
            List.of(
                replication.service(),
                new PeerService(config.cluster(), logic, ownMark, restorable),
                new MovesService(logic),
                levels,
                new HoldsService(authority.controls()),
                new WitnessService(logic.witnesses()),
                new TokensService(
                    node, own(new ThreadLoop("token-list")), fences, authority.controls()),
                new ShardsService(config.cluster(), own(new ThreadLoop("shard-map")), replica),
                new SurvivorService(config, replication, logic.witnesses()::recovered),
                new ParticipationService(
                    logic,
                    new NodeEvents(
                            audit, () -> replica.read(view -> view.controls().level()).orElse(0))
                        ::record),
                new ErasuresService(authority, audit::streamRefusals)));
    parts.add(rpc::shutdownNow);
    HealthMonitor health = new HealthMonitor(authority.controls(), () -> sightings(logic, members));
    health.explainBy(levels::troubleOf);
    ProofApi proof = own(new ProofApi(config.cluster().id(), authority, audit));

    var routes =
        api.andThen(proof)
            .andThen(own(new Webhooks(node, authority.controls(), proof::acknowledgedAtMs)))
            .andThen(new ConsoleFiles())
            .andThen(new CsvRoutes())
            .andThen(new UpgradeRoutes(authority.controls(), levels))
            .andThen(new ClusterRoute(config.name(), replication.fence(), logic::notServing))
            .andThen(new HealthRoutes(authority.controls(), health))
            .andThen(new MoveRoutes(config, authority.controls(), health::down))
            .andThen(new SplitRoutes(config, authority.controls()))
            .andThen(
                new MemberRoutes(authority.controls(), () -> sightings(logic, members), config))
            .andThen(new ArchiveRoute(archiver, node.meters()))
            .andThen(backups);
    StateMeters.bind(fences, node.meters());
    HealthMeters.bind(fences, health, node.meters());
    ErasureMeters.bind(authority, fences, node.meters());
    BooleanSupplier ready =
        () -> authority.ready() && replication.audit().caughtUp() && replication.led();
    replication.startBeside(() -> own(HttpServer.start(node, ready, routes)));
    if (archiver != null) {
      archiver.start();
      logic.watchArchive(archiver::stalled);
    }
    if (heedsArchive) {
      changes.execute(
          new ArchivePoll(changes, () -> members.known().names(), archivedBy, archived)::poll);
    } else {
      archived.complete(Mark.getDefaultInstance());
    }
    new Rounds(
            own(new ThreadLoop("caretaker")),
            authority.controls(),
            config,
            node.grants(),
            health::down)
        .start();
    LapseAlarms.start(own(new ThreadLoop("alarms")), fences, audit);
    // Parts close in reverse, so these come while the node still answers.
    parts.add(replication::handOver);
    LongSupplier shardChanges =
        () ->
            replication.fence().leads()
                ? fences.read(view -> ShardLull.changesOf(view.shards())).orElse(0L)
                : 0;
    parts.add(() -> ShardLull.await(shardChanges, Uninterruptibles::sleepUninterruptibly));
  }

  private static Map<String, CompletableFuture<Sightings>> sightings(
      AuthorityNode logic, RemoteMembers members) {
    return Maps.toMap(
        members.known().allNames(),
        name ->
            name.equals(members.self())
                ? CompletableFuture.completedFuture(logic.sightings())
                : members.peer(name).sightings());
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.add(part);
    return part;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable part : Lists.reverse(parts)) {
      part.close();
    }
  }
}
