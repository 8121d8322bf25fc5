package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.rpc.FenceCopyService;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.Servers;
import io.grpc.Server;
import io.micrometer.core.instrument.Gauge;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A hub's process. */
public final class HubMain {
  private static final long HAND_OVER_S = 2;

  private HubMain() {}

  public static void main(String[] args) {
    NodeProcess.run(args, HubMain::start);
  }

  private static Closeable start(Node node) throws IOException {
    NodeConfig config = node.config();
    checkArgument(config.self().hub(), "%s is not a hub", config.name());
    NodeConfig.Folders folders = requireNonNull(config.folders());
    Path stores = Hubs.storesFolder(config.self());
    DurableFiles.createFolder(stores);
    PrivateFiles.restrict(stores);

    Closer parts = Closer.create();
    StoreFiles files = new StoreFiles(config.name(), stores, Connectors.installed());
    parts.register(files::close);
    Peers peers = new Peers(config);
    parts.register(peers::close);
    ThreadLoop errands = new ThreadLoop("errands");
    parts.register(errands::close);
    Identity identity = new Identity(config.cluster().id(), Hubs.SPEC, 0, config.name());
    LiveParticipant live =
        LiveParticipant.host(
            config,
            identity,
            errands,
            Path.of(folders.log(), "fences"),
            Path.of(folders.auditSpool()),
            node.meters());
    parts.register(live::close);
    live.keepCurrent(node.grants());
    Participant participant = live.participant();

    // Each store has a few loops, and each of those uses one thread at most.
    Executor threads =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setNameFormat("store-%d").setDaemon(true).build());
    var commons =
        new Tenant.Commons(
            config.cluster().id(), participant.host(), participant.gate(), files, threads);
    Tenants tenants = new Tenants(commons, participant, peers);
    Gauge.builder(
            "cenotaph.hub.stores.swept",
            () -> tenants.all().stream().filter(Tenant::sweeping).count())
        .register(node.meters());

    Server rpc =
        Servers.start(
            config,
            node.grants(),
            List.of(
                new HubService(config.cluster(), participant.gate(), tenants),
                new FenceCopyService(config.cluster(), node.grants(), () -> participant)
                    .adding(
                        reply ->
                            reply
                                .setLevel(node.level().get())
                                .addAllStoreFiles(storesIn(stores)))));
    parts.register(rpc::shutdownNow);
    HttpServer http =
        HttpServer.start(
            node,
            tenants::serving,
            routes -> {
              var gate = new GateRoute(tenants, participant.gate(), participant.host().fences());
              gate.addTo(routes);
              new ScreenRoute(gate).addTo(routes);
              new VouchRoute(gate, participant.gate(), participant.host().fences()).addTo(routes);
              var downloads = new DownloadRoute(gate, config.self().http());
              downloads.addTo(routes);
              new ObjectRoutes(gate, downloads).addTo(routes);
              new ConnectorRoutes(tenants, files.backgroundKinds(), threads).addTo(routes);
              new StatusRoute(participant, tenants).addTo(routes);
            });
    parts.register(http::close);
    parts.register(
        () -> tenants.leave().completeOnTimeout(null, HAND_OVER_S, TimeUnit.SECONDS).join());
    return parts;
  }

  private static List<String> storesIn(Path folder) {
    return Io.call(() -> MoreFiles.listFiles(folder)).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("json"))
        .map(MoreFiles::getNameWithoutExtension)
        .sorted()
        .toList();
  }
}
