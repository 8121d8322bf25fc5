package dev.cenotaph.store;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.participant.LiveNode;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.rpc.FenceCopyService;
import dev.cenotaph.participant.rpc.SpoolService;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.store.actions.ActionAudit;
import dev.cenotaph.store.actions.ActionFiles;
import dev.cenotaph.store.api.StoreApi;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.Tuning;
import io.grpc.BindableService;
import io.grpc.Server;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a store node together with its gRPC and HTTP servers. */
public final class StoreServer {
  private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);

  private StoreServer() {}

  /** Starts listening at once. The node catches up in the background, and then is ready. */
  public static Closeable start(Node node) throws IOException {
    return start(node, Fencing::of);
  }

  /** Benchmarks wrap the participant here. */
  static Closeable start(Node node, Function<LiveParticipant, Fencing> wrap) throws IOException {
    node.config().cluster().store(requireNonNull(node.config().self().store())).checkLease();
    Closer closer = Closer.create();
    try {
      ActionFiles.moveToSpool(node.config());
      LiveSpool spool =
          new LiveSpool(node.config(), Layout.of(node.config()).auditSpool(), node.meters());
      closer.register(spool::close);
      spool.keepCurrent(node.grants());
      var setting =
          new LiveNode.Setting(node.config(), node.grants(), node.level()::get, node.meters());
      LiveNode shared = new LiveNode(setting, spool, Layout.of(node.config()).auditSpool());
      closer.register(shared::close);
      Map<Integer, Participant> newest = new ConcurrentHashMap<>();
      Fencing.Starter fencing =
          (copy, engine) -> {
            LiveParticipant live = shared.start(copy.identity(), engine);
            newest.put(copy.identity().shard(), live.participant());
            return wrap.apply(live);
          };
      StoreNode store =
          closer.register(
              new StoreNode(
                  node.config(),
                  Tuning.DEFAULT.staggered(),
                  fencing,
                  StoreMeters.logSyncs(node.meters()),
                  node.level()::get));
      var spoolPeers = closer.register(new GrpcSpoolPeers(node.config(), store.peers()));
      store.peers().listen(spool.forwardTo(spoolPeers));
      MapWatch map = closer.register(new MapWatch(node.config(), node.grants().authority(), store));
      closer.register(new NodeMoves(node.config(), store, map::channels, spool::isEmpty));
      closer.register(new PrimaryLookout(store, map::channels));
      StoreMeters.bind(store, node.meters());
      closer.register(new TroubleReports(store, newest));
      StoreApi api = new StoreApi(store, node, ActionAudit.in(spool));
      closer.register(api::close);
      List<BindableService> services = new ArrayList<>(store.services());
      services.add(api.service());
      services.add(
          new SpoolService(
              store.spec().name(), name -> store.peers().node(name).isPresent(), spool));
      FenceCopyService.Copies participants =
          () -> store.copies().stream().map(copy -> newest.get(copy.shard())).toList();
      services.add(
          FenceCopyService.ofCopies(node.config().cluster(), node.grants(), participants)
              .adding(
                  reply -> {
                    reply.setLevel(node.level().get());
                    Optional.ofNullable(store.copy(reply.getFrom().getShard()))
                        .flatMap(ShardCopy::newestBackup)
                        .ifPresent(reply::setBackup);
                  }));

      Server rpc = Servers.start(node.config(), node.grants(), services);
      closer.register(rpc::shutdownNow);
      HttpServer http =
          HttpServer.start(
              node, () -> NodeStatus.of(store.copies()).notServing() == null, api::routes);
      closer.register(http::close);
      closer.register(() -> LOG.info("Closing the node's ports"));
      // It runs first, because followers answer on this node's ports.
      closer.register(store::handOver);
      return closer;
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }
}
