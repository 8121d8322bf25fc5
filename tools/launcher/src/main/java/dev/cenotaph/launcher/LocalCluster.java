package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops the processes of a cluster on this machine. Each is a detached JVM on this JVM's
 * class path, which must hold the authority and store modules. Any thread may call.
 */
public final class LocalCluster {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_GRACE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int CONNECT_TIMEOUT_MS = 2000;

  private static final Predicate<String> STORES_CLOSED =
      Pattern.compile("cenotaph_stores_closed\\b.* 1(\\.0)?").asMatchPredicate();
  private static final Duration ASK_WHO_RETIRED = Duration.ofSeconds(2);

  private final Layout layout;
  private final ImmutableMap<String, LocalNode> nodes;

  private LocalCluster(Layout layout, Function<String, List<String>> command) {
    this.layout = layout;
    nodes =
        layout.nodes().stream()
            .filter(name -> !layout.isAgent(name))
            .collect(
                toImmutableMap(
                    name -> name, name -> new LocalNode(layout, name, () -> command.apply(name))));
  }

  public static LocalCluster of(Layout layout) {
    return of(layout, node -> List.of());
  }

  /** Asks {@code jvmOptions}, at each start of a node, for options that override the defaults. */
  public static LocalCluster of(Layout layout, Function<String, List<String>> jvmOptions) {
    return running(layout, node -> Jvm.command(layout, node, jvmOptions.apply(node)));
  }

  /** A cluster of other programs. A command's last argument must be the node's node.json. */
  public static LocalCluster running(Layout layout, Function<String, List<String>> command) {
    // In a session of its own, a node outlives the terminal and ignores its Ctrl-C.
    return new LocalCluster(
        layout,
        node -> ImmutableList.<String>builder().add("setsid").addAll(command.apply(node)).build());
  }

  /**
   * Like {@link #of}, with the nodes in this process's session. Linux shares the cores out by
   * session first, so a load generator beside detached nodes would get only one node's share.
   */
  public static LocalCluster attached(Layout layout, Function<String, List<String>> jvmOptions) {
    return new LocalCluster(layout, node -> Jvm.command(layout, node, jvmOptions.apply(node)));
  }

  /** The nodes on the cluster's other hosts that do not answer. Agents are left out. */
  public List<String> silentElsewhere() {
    return layout.cluster().nodes().parallelStream()
        .filter(node -> !nodes.containsKey(node.name()) && !layout.isAgent(node.name()))
        .filter(node -> !takesConnections(URI.create(node.http())))
        .map(NodeSpec::name)
        .toList();
  }

  private static boolean takesConnections(URI node) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException silent) {
      return false;
    }
  }

  public Layout layout() {
    return layout;
  }

  public LocalNode node(String name) {
    layout.checkHere(name);
    checkArgument(
        !layout.isAgent(name), "%s is an external store's agent, which is run by itself", name);
    return Objects.requireNonNull(nodes.get(name));
  }

  public List<LocalNode> nodes() {
    return nodes.values().asList();
  }

  /**
   * Starts every node that is not running, and then does {@link #awaitAllReady}. If a node stops,
   * or this JVM is told to end meanwhile, the nodes that it started are killed. A node that merely
   * does not serve in time is no reason to stop those that do.
   */
  public Set<String> up() throws IOException {
    try (Startup startup = new Startup()) {
      for (LocalNode node : nodes()) {
        startup.start(node);
      }
      startWarden();
      try {
        Set<String> retired = awaitAllReady();
        startup.succeed();
        return retired;
      } catch (NotReadyException late) {
        startup.succeed();
        throw late;
      }
    }
  }

  /**
   * Starts every node that is not running, and returns when all listen. They may still be waiting
   * for other hosts, so one that fails leaves the rest running.
   */
  public void startAll() throws IOException {
    for (LocalNode node : nodes()) {
      node.start();
    }
    startWarden();
    await(nodes(), LocalNode::isListening);
  }

  private void startWarden() throws IOException {
    if (CoreWarden.isWanted(nodes.size(), Machine.shared().cores())) {
      CoreWarden.start(layout.dir());
    }
  }

  /**
   * Returns when every node serves, but for removed members, and those of retired stores, which
   * never will and are stopped.
   *
   * @return those stores
   */
  public Set<String> awaitAllReady() throws IOException {
    List<LocalNode> inService = new ArrayList<>(nodes());
    await(
        inService,
        node -> {
          if (!inService.stream().allMatch(LocalNode::isRemoved)) {
            inService.removeIf(LocalNode::isRemoved);
          }
          return storeOf(node) != null || !inService.contains(node) || node.isReady();
        });
    if (inService.stream()
        .filter(node -> storeOf(node) == null)
        .limit(1)
        .anyMatch(node -> node.metrics().orElse("").lines().anyMatch(STORES_CLOSED))) {
      throw new NotReadyException(
          "No store serves until the erasures that a recovery lost are repeated. Every node is still running; see \"cenotaph hold confirm --help\"");
    }
    Supplier<Set<String>> retiredStores =
        Suppliers.memoizeWithExpiration(new RetiredStores(layout)::get, ASK_WHO_RETIRED);
    Set<String> retired = new TreeSet<>();
    await(
        inService,
        node -> {
          if (node.isReady() || node.isDiverged()) {
            return true;
          }
          Set<String> known = new HashSet<>(retiredStores.get());
          List<LocalNode> idle =
              inService.stream().filter(n -> known.contains(storeOf(n))).toList();
          idle.forEach(each -> retired.add(Objects.requireNonNull(storeOf(each))));
          inService.removeAll(idle);
          stop(idle);
          return !inService.contains(node);
        });
    for (LocalNode node : inService) {
      if (storeOf(node) != null && node.isDiverged()) {
        throw new NotReadyException(
            node.name()
                + " has seen changes that the authority lacks, so the authority's disks are old. Every node is still running; see \"cenotaph recover --help\"");
      }
    }
    return retired;
  }

  private @Nullable String storeOf(LocalNode node) {
    return layout.spec(node.name()).store();
  }

  /**
   * Waits until the node serves. If it dies or never serves, this throws with the end of its
   * output.
   */
  public void awaitReady(String node) throws IOException {
    await(List.of(node(node)), LocalNode::isReady);
  }

  /** Like {@link #awaitReady}, but the node may still be waiting for others. */
  public void awaitListening(String node) throws IOException {
    await(List.of(node(node)), LocalNode::isListening);
  }

  private static void await(Collection<LocalNode> nodes, Predicate<LocalNode> ready)
      throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    List<LocalNode> waiting = new ArrayList<>(nodes);
    while (!waiting.isEmpty()) {
      // Only one node is probed at a time, which leaves a small machine's cores to the nodes.
      if (ready.test(waiting.get(0))) {
        waiting.remove(0);
        continue;
      }
      for (LocalNode node : nodes) {
        if (!node.isRunning()) {
          throw new IOException(failure(node, "stopped"));
        }
      }
      Optional<String> mismatch = waiting.get(0).releaseMismatch();
      if (mismatch.isPresent()) {
        throw new NotReadyException(mismatch.get() + ". The nodes here keep running, and wait.");
      }
      if (waited.elapsed().compareTo(READY_TIMEOUT) > 0) {
        throw new NotReadyException(
            failure(
                waiting.get(0),
                "was not ready after "
                    + READY_TIMEOUT.toSeconds()
                    + " s; every node is still running"));
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private static final class NotReadyException extends IOException {
    NotReadyException(String message) {
      super(message);
    }
  }

  private static String failure(LocalNode node, String what) throws IOException {
    return "%s %s. The end of %s:%n%s"
        .formatted(node.name(), what, node.folder().messages(), node.lastWords());
  }

  /** Asks one node to stop, and kills it if it has not within 15 s. */
  public void stop(String node) {
    stop(List.of(node(node)));
  }

  private static void stop(List<LocalNode> nodes) {
    nodes.forEach(LocalNode::askToStop);
    Stopwatch waited = Stopwatch.createStarted();
    while (nodes.stream().anyMatch(LocalNode::isRunning)
        && waited.elapsed().compareTo(STOP_GRACE) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    LocalNode.killAll(nodes);
  }

  /** Stops every node: the stores first, so that they can still reach the authority as they end. */
  public void down() {
    stop(nodes().stream().filter(node -> storeOf(node) != null).toList());
    stop(nodes());
  }

  /** Kills every node at once, for a cluster that is about to be thrown away. */
  public void killAll() {
    LocalNode.killAll(nodes());
  }
}
