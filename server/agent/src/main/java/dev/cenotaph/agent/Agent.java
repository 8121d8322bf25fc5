package dev.cenotaph.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.rpc.FenceCopyService;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.rpc.Servers;
import io.grpc.Server;
import io.micrometer.core.instrument.Gauge;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node of an external store. It keeps one incarnation running, and starts another whenever the
 * store is lost or rolled back. A {@code main} is one line:
 *
 * <pre>{@code NodeProcess.run(args, node -> Agent.start(node, MyStore::open));}</pre>
 *
 * <p>If the node has two agents, each begins every incarnation as a standby, and takes over only
 * when the store's heartbeat stands still. So one that is deposed leaves its successor alone.
 */
public final class Agent {
  /** The present incarnation's gate, and the loop on which its engine is called. */
  public record Access(Gate gate, Executor engineLoop) {}

  /** The HTTP routes of a store whose clients come through this process. */
  public interface Front {
    /**
     * Ask {@code access} for each request. It throws {@link GateClosedException} if there is none.
     */
    void addTo(Routes routes, Supplier<Access> access);
  }

  /** An operator may stop the agent in charge as soon as the other says that it is ready. */
  enum Standby {
    READY("standing by"),
    NO_WITNESS(
        "waiting to count as a witness. The authority's nodes must know of this agent, and the"
            + " other agent must run meanwhile"),
    NO_HEARTBEAT("waiting for the heartbeat of the other agent, which has a different server");

    final String words;

    Standby(String words) {
      this.words = words;
    }

    /** One that is no witness yet takes over all the same, since that keeps the store open. */
    static Standby of(TakeoverTimer takeover, boolean witness) {
      if (takeover.held()) {
        return NO_HEARTBEAT;
      }
      return witness ? READY : NO_WITNESS;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * The poll interval just after a refusal. A refused client waits for the next poll, and refusals
   * tend to come in bursts.
   */
  private static final Duration BRISK_POLL = Duration.ofMillis(5);

  private static final int BRISK_POLLS = 200;
  private static final Duration AFTER_LOSS = Duration.ofSeconds(1);

  private static final Front NO_FRONT = (routes, access) -> {};

  private final Node node;
  private final boolean admitsWrites;
  private final boolean paired;
  private final TakeoverTimer takeover;
  private final ExternalStore.Opener opener;
  private final AgentFences fences;
  private volatile @Nullable AgentIncarnation incarnation;
  private volatile String trouble = "it is starting";

  /** Null unless it is watching the other agent's heartbeat. */
  private volatile @Nullable Standby standby;

  /** An interrupt alone is not enough, because a store's driver may swallow it. */
  private volatile boolean stopping;

  private Agent(Node node, ExternalStore.Opener opener, boolean admitsWrites) {
    NodeConfig config = node.config();
    this.admitsWrites = admitsWrites;
    paired = config.cluster().processesOf(config.self().identity()).size() > 1;
    takeover = new TakeoverTimer(Identity.of(config).store().lease(), config.self().standby());
    this.node = node;
    this.opener = opener;
    NodeConfig.Folders folders = requireNonNull(config.folders());
    fences =
        new AgentFences(
            Identity.of(config), Path.of(folders.log(), "fences"), Path.of(folders.auditSpool()));
  }

  /** Starts listening at once, and connects to the store in the background. */
  public static Closeable start(Node node, ExternalStore.Opener opener) throws IOException {
    return start(node, opener, NO_FRONT);
  }

  /** The same, with routes of the store's own. */
  public static Closeable start(Node node, ExternalStore.Opener opener, Front front)
      throws IOException {
    NodeConfig config = node.config();
    String store = config.self().store();
    checkArgument(
        store != null && config.cluster().store(store).kind() == StoreKind.EXTERNAL,
        "%s is not a node of an external store",
        config.name());
    Agent agent = new Agent(node, opener, !front.equals(NO_FRONT));
    Gauge.builder("cenotaph.agent.standing.by", () -> agent.standby == Standby.READY ? 1 : 0)
        .register(node.meters());
    Closer closer = Closer.create();
    try {
      GatedReads reads = closer.register(new GatedReads(config, agent::current));
      closer.register(agent.fences::lend);
      Server rpc =
          Servers.start(
              config,
              node.grants(),
              List.of(
                  new AgentService(reads),
                  new FenceCopyService(config.cluster(), node.grants(), agent.fences::available)
                      .adding(reply -> reply.setLevel(node.level().get()))));
      closer.register(rpc::shutdownNow);
      HttpServer http =
          HttpServer.start(
              node,
              agent::serving,
              routes -> {
                new AgentRoutes(reads, agent::waiting, agent::serving).addTo(routes);
                front.addTo(routes, () -> agent.current().access());
              });
      closer.register(http::close);
      Thread keeper = new Thread(agent::keepRunning, "agent");
      keeper.start();
      closer.register(
          () -> {
            agent.stopping = true;
            keeper.interrupt();
            Uninterruptibles.joinUninterruptibly(keeper);
          });
      return closer;
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  private boolean serving() {
    AgentIncarnation now = incarnation;
    return now != null && now.serving();
  }

  private Optional<String> waiting() {
    return Optional.ofNullable(standby).map(now -> now.words);
  }

  private AgentIncarnation current() {
    AgentIncarnation now = incarnation;
    if (now == null) {
      throw new GateClosedException(
          GateClosedException.Kind.UNVERIFIED,
          waiting()
              .map(words -> "This agent is " + words)
              .orElse("The agent has no store: " + trouble));
    }
    return now;
  }

  private void keepRunning() {
    try {
      while (true) {
        try (AgentIncarnation opened = open()) {
          fences.follow(opened.participant());
          SharedStore shared = opened.store().asShared().orElse(null);
          if (paired && shared != null) {
            standBy(shared, opened.participant());
          }
          opened.takeCharge();
          watch(opened);
        } catch (IOException e) {
          String cause = String.valueOf(e.getMessage());
          if (!cause.equals(trouble)) {
            LOG.error("The store is out of service, and will be tried again: {}", cause);
          }
          trouble = cause;
          node.trouble().set(cause);
        }
        fences.takeBack();
        rest(AFTER_LOSS);
      }
    } catch (InterruptedException stopped) {
      LOG.info("The agent has stopped; the store closes when its lease ends");
    }
  }

  private AgentIncarnation open() throws IOException {
    ExternalStore store = opener.open();
    boolean shared = store.asShared().isPresent();
    if (shared ? store.engine().asRemote().isEmpty() : node.config().self().standby()) {
      Fatal.halt(
          "Stopping",
          new IllegalStateException(
              "Two agents need a SharedStore whose engine is a RemoteEngine"));
    }
    try {
      if (admitsWrites) {
        EarlierWriters.requireShutOut(store.engine(), Path.of(node.config().self().dataDir()));
      }
    } catch (IOException e) {
      store.close();
      throw e;
    }
    fences.lend();
    return new AgentIncarnation(node, store, paired && shared);
  }

  private void standBy(SharedStore store, Participant follower)
      throws IOException, InterruptedException {
    if (node.config().self().standby()) {
      awaitPairing(store);
    }
    takeover.restart();
    String beat = store.lastBeat();
    node.trouble().set("");
    try {
      while (!takeover.due(beat, silence(follower), System.nanoTime())) {
        announce(Standby.of(takeover, follower.isWitness()));
        rest(POLL);
        beat = store.lastBeat();
      }
    } finally {
      standby = null;
    }
    LOG.info("No agent is at work on the store, so {} takes over", node.config().name());
  }

  private void announce(Standby now) {
    if (now != standby) {
      standby = now;
      LOG.info("{} is {}", node.config().name(), now.words);
    }
  }

  /** A recovery stands in for the authority. */
  private Optional<Duration> silence(Participant follower) {
    return fences.wanted() ? Optional.of(Duration.ZERO) : follower.silence();
  }

  private void awaitPairing(SharedStore store) throws IOException, InterruptedException {
    Pairing pairing = new Pairing(Path.of(node.config().self().dataDir()), store.address());
    if (pairing.exists()) {
      return;
    }
    trouble = "it has yet to see the first agent's heartbeat at " + store.address();
    LOG.warn("{} cannot take over: {}", node.config().name(), trouble);
    String first = store.lastBeat();
    while (store.lastBeat().equals(first)) {
      rest(POLL);
    }
    pairing.save();
  }

  private void watch(AgentIncarnation opened) throws IOException, InterruptedException {
    incarnation = opened;
    trouble = "it is starting";
    node.trouble().set("");
    node.meters().counter("cenotaph.agent.incarnations").increment();
    try {
      long idlePolls = BRISK_POLLS;
      int level = node.level().get();
      while (opened.participant().condition() != Condition.SUPERSEDED) {
        opened.store().check();
        if (level != node.level().get()) {
          level = node.level().get();
          opened.participant().levelChanged();
        }
        if (opened.shipRefusals()) {
          idlePolls = 0;
          rest(Duration.ZERO);
        } else {
          rest(idlePolls++ < BRISK_POLLS ? BRISK_POLL : POLL);
        }
      }
      if (!paired || opened.store().asShared().isEmpty()) {
        Fatal.halt("Stopping", new IllegalStateException("Another agent has started as this node"));
      }
      // A successor shuts this agent out before it starts, so on the same store this throws.
      opened.store().check();
      takeover.holdUntilBeat();
      throw new IOException(
          "the other agent is in charge of a different server; this one will not take over until"
              + " it sees that agent's heartbeat");
    } finally {
      incarnation = null;
    }
  }

  private void rest(Duration time) throws InterruptedException {
    if (stopping) {
      throw new InterruptedException();
    }
    Thread.sleep(time.toMillis());
  }
}
