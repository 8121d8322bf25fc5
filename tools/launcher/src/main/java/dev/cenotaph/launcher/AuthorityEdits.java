package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds an authority node to, or takes one from, the files of a cluster on this machine or of one
 * from {@code init}. A new node first gets only its own node.json, which is its <em>draft</em>. It
 * enters the other files once the authority has accepted it, so no file ever lists a majority of
 * empty nodes, which could found an authority of their own. Every step can be repeated.
 */
public final class AuthorityEdits {
  /** Where a new node is to run. A host that has a bundle keeps the folder that it has. */
  public record Site(String host, @Nullable String dir, @Nullable Integer basePort) {}

  private final Path dir;

  public AuthorityEdits(Path dir) throws IOException {
    this.dir = dir.toRealPath();
  }

  /** A node's configuration, or its draft. */
  public Optional<NodeConfig> find(String node) throws IOException {
    return homeOf(node).map(home -> NodeConfig.read(NodeFolder.of(home, node).config()));
  }

  /** The folder that has a node's configuration: its host's bundle, or the cluster's own. */
  public Optional<Path> homeOf(String node) throws IOException {
    return homes().stream()
        .filter(home -> Files.exists(NodeFolder.of(home, node).config()))
        .findFirst();
  }

  /**
   * Writes a draft under the first name after these. It keeps the token of an earlier draft, since
   * the authority may yet be told of that one.
   *
   * @param site null on this machine
   */
  public NodeConfig draft(Collection<String> usedNames, @Nullable Site site) throws IOException {
    ClusterMap map = Layout.readClusterFile(dir).map();
    int number =
        Stream.concat(usedNames.stream(), map.authority().stream().map(NodeSpec::name))
                .mapToInt(name -> Integer.parseInt(name.substring(name.lastIndexOf('-') + 1)))
                .max()
                .orElseThrow()
            + 1;
    PlannedNode planned = PlannedNode.ofAuthority(number);
    Host host = site == null ? null : describe(site, map);
    Path home = host == null ? dir : bundleOf(host.address());
    Optional<Path> earlier = homeOf(planned.name());
    String token = find(planned.name()).map(NodeConfig::token).orElseGet(Secrets::token);
    if (earlier.isPresent()) {
      Files.delete(NodeFolder.of(earlier.get(), planned.name()).config());
    }

    NodeSpec node = host == null ? placeHere(planned, map) : placeOn(host, planned, map);
    NodeConfig member = configOf(map.authority().get(0).name());

    Grant grant = Grant.of(node.name(), Role.NODE, token);
    NodeConfig config =
        new NodeConfig(
            NodeConfig.FORMAT,
            node.name(),
            new ClusterMap(map.id(), map.stores(), with(map.nodes(), node)),
            host == null ? Ports.LOOPBACK : host.listensOn(),
            token,
            with(member.grants(), grant),
            host == null
                ? null
                : keys().ca().certify(node.name(), host.address(), keys().trustedPem()),
            null,
            member.webhooks(),
            member.sealKey(),
            member.archive(),
            null);
    NodeFolder folder = NodeFolder.of(home, node.name());
    Secrets.createFolder(NodeFolder.parent(home));
    DurableFiles.createFolder(folder.path());
    Secrets.write(folder.config(), config);
    return config;
  }

  /** The node whose addition was begun from this folder, and not reported to the operator. */
  public Optional<String> unreported() throws IOException {
    return Files.exists(unreportedFile())
        ? Optional.of(Files.readString(unreportedFile()))
        : Optional.empty();
  }

  public void noteUnreported(String node) throws IOException {
    DurableFiles.replace(unreportedFile(), node.getBytes(UTF_8));
  }

  public void noteReported() throws IOException {
    Files.deleteIfExists(unreportedFile());
  }

  private Path unreportedFile() {
    return dir.resolve("adding-member");
  }

  /** Enters a drafted node in all the files, cluster.json last. */
  public void enter(NodeConfig draft) throws IOException {
    NodeSpec node = draft.self();
    Path home = homeOf(node.name()).orElseThrow();
    if (!home.equals(dir)) {
      editKeys(tokens -> tokens.put(node.name(), draft.token()));
      if (!Layout.isBundle(home)) {
        // The data folder is DIR/nodes/NAME/data.
        Path there = Path.of(node.dataDir(), "../../..").normalize();
        Secrets.write(
            HostFile.in(home),
            new HostFile(HostFile.FORMAT, hostOf(node), there.toString(), List.of()));
      }
      editHost(home, nodes -> nodes.add(node.name()));
    }
    Grant grant = Grant.of(node.name(), Role.NODE, draft.token());
    editAll(nodes -> with(nodes, node), grants -> with(grants, grant));
  }

  /** Takes a removed node out of all the files. Its data folder stays. */
  public void strike(String node) throws IOException {
    Optional<Path> home = homeOf(node);
    if (home.isPresent() && !home.get().equals(dir)) {
      editKeys(tokens -> tokens.remove(node));
      editHost(home.get(), nodes -> nodes.remove(node));
    }
    editAll(
        nodes -> nodes.stream().filter(one -> !one.name().equals(node)).toList(),
        grants ->
            grants.stream()
                .filter(one -> one.role() != Role.NODE || !one.name().equals(node))
                .toList());
    if (home.isPresent()) {
      Files.delete(NodeFolder.of(home.get(), node).config());
    }
  }

  private void editAll(UnaryOperator<List<NodeSpec>> nodes, UnaryOperator<List<Grant>> grants)
      throws IOException {
    for (Path file : ClusterEdits.configsIn(dir)) {
      NodeConfig old = NodeConfig.read(file);
      NodeConfig edited =
          old.withNodes(nodes.apply(old.cluster().nodes()), grants.apply(old.grants()));
      if (edited.cluster().nodes().contains(old.self())) {
        Secrets.write(file, edited);
      }
    }
    ClusterFile old = Layout.readClusterFile(dir);
    Function<ClusterFile.Tokens, ClusterFile> edited =
        tokens ->
            new ClusterFile(
                old.format(),
                old.clusterId(),
                old.stores(),
                nodes.apply(old.nodes()),
                tokens,
                old.caPem());
    for (Path home : homes()) {
      if (Layout.isBundle(home)) {
        Secrets.write(Layout.clusterFile(home), edited.apply(Deployment.NO_TOKENS));
      }
    }
    Secrets.writeCluster(dir, edited.apply(old.tokens()));
  }

  private void editKeys(Consumer<Map<String, String>> edit) throws IOException {
    KeysFile old = keys();
    Map<String, String> tokens = new LinkedHashMap<>(old.nodeTokens());
    edit.accept(tokens);
    Secrets.write(
        KeysFile.in(dir),
        new KeysFile(
            old.format(), old.ca(), old.nextCa(), old.formerCaPem(), tokens, old.sealKey()));
  }

  private static void editHost(Path bundle, Consumer<Set<String>> edit) throws IOException {
    if (Layout.isBundle(bundle)) {
      HostFile old = Json.read(HostFile.in(bundle), HostFile.class);
      Set<String> nodes = new LinkedHashSet<>(old.nodes());
      edit.accept(nodes);
      Secrets.write(
          HostFile.in(bundle),
          new HostFile(old.format(), old.address(), old.dir(), List.copyOf(nodes)));
    }
  }

  private NodeSpec placeHere(PlannedNode node, ClusterMap map) {
    int lowest = portAfter(map.nodes().stream(), Ports.DEFAULT_BASE);
    int port = Ports.nextFor(node, lowest, GivenPorts.in(dir));
    return node.at("http", Ports.LOOPBACK, Ports.LOOPBACK, port, dir);
  }

  private NodeSpec placeOn(Host host, PlannedNode node, ClusterMap map) {
    int port =
        Math.max(
            requireNonNullElse(host.basePort(), 0),
            portAfter(nodesOn(host.address(), map), host.firstPort()));
    GivenPorts given = GivenPorts.in(dir);
    while (given.bars(node, host.address(), port)) {
      port++;
    }
    checkArgument(
        port + node.ports() - 1 <= Ports.HIGHEST, "Host %s has run out of ports", host.address());
    return node.at("https", host.address(), host.address(), port, host.home());
  }

  private Host describe(Site site, ClusterMap map) throws IOException {
    // This checks the address before it becomes part of a path.
    Host asked = new Host(site.host, null, null, null, site.basePort, site.dir, null, null);
    Path bundle = bundleOf(site.host);
    if (!Layout.isBundle(bundle)) {
      return asked;
    }
    String home = Json.read(HostFile.in(bundle), HostFile.class).dir();
    checkArgument(
        site.dir == null || asked.home().equals(Path.of(home)),
        "The bundle of %s belongs in %s",
        site.host,
        home);
    Optional<NodeSpec> neighbour = nodesOn(site.host, map).findFirst();
    String bind = neighbour.isEmpty() ? null : configOf(neighbour.get().name()).bind();
    return new Host(site.host, null, null, bind, site.basePort, home, null, null);
  }

  private static Stream<NodeSpec> nodesOn(String host, ClusterMap map) {
    return map.nodes().stream().filter(node -> hostOf(node).equals(host));
  }

  private static String hostOf(NodeSpec node) {
    return HostAndPort.fromString(node.rpc()).getHost();
  }

  private static int portAfter(Stream<NodeSpec> nodes, int ifNone) {
    return nodes
        .mapToInt(node -> URI.create(node.http()).getPort() + PlannedNode.of(node).ports())
        .max()
        .orElse(ifNone);
  }

  /** The authority's nodes come first. */
  private static List<NodeSpec> with(List<NodeSpec> nodes, NodeSpec added) {
    return Stream.concat(
            nodes.stream().filter(node -> !node.name().equals(added.name())), Stream.of(added))
        .sorted(Comparator.comparing(node -> node.store() != null))
        .toList();
  }

  private static List<Grant> with(List<Grant> grants, Grant added) {
    return Stream.concat(grants.stream(), Stream.of(added)).distinct().toList();
  }

  private NodeConfig configOf(String node) throws IOException {
    return find(node)
        .orElseThrow(() -> new IllegalArgumentException(dir + " holds no node.json of " + node));
  }

  private KeysFile keys() {
    return Json.read(KeysFile.in(dir), KeysFile.class);
  }

  private Path bundleOf(String host) {
    return dir.resolve("hosts").resolve(host);
  }

  private List<Path> homes() throws IOException {
    return ClusterEdits.homesIn(dir);
  }
}
