package dev.cenotaph.store.api;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.http.Node;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.store.NodeCopies;
import dev.cenotaph.store.actions.ActionAudit;
import io.grpc.BindableService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** What a store node offers to apps and operators. Close it after the servers that use it. */
public final class StoreApi implements AutoCloseable {
  private static final int FILE_THREADS = 8;

  private final BoundedReads reads;
  private final Requests requests;
  private final OtherHalves halves;
  private final ActionAudit actions;
  private final ExecutorService files = threads("transfers-%d", FILE_THREADS);

  public StoreApi(NodeCopies copies, Node node, ActionAudit actions) {
    this.actions = actions;
    halves = new OtherHalves(copies, node.config());
    reads = new BoundedReads(Capacity.ofProcess());
    requests = new Requests(new Router(copies), node.meters());
  }

  public BindableService service() {
    return new RowsService(reads, requests, halves, files);
  }

  public void routes(Routes routes) {
    new StoreRoutes(reads, requests, halves).addTo(routes);
    new OperatorRoutes(requests.router(), actions).addTo(routes);
  }

  @Override
  public void close() {
    files.shutdown();
    halves.close();
  }

  /** Each open call queues a task or two at most, which is what bounds the queue. */
  private static ExecutorService threads(String name, int count) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            count,
            count,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
