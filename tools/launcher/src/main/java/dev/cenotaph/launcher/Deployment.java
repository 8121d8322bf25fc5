package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the folder from which a cluster on many machines is set up: {@code cluster.json} for
 * operators, {@code keys.json}, and under {@code hosts} a bundle with each host's own secrets.
 */
public final class Deployment {
  /** A host's files, written to {@code path}, to be copied to {@code dir} on that host. */
  public record Bundle(String address, String path, String dir, List<String> nodes) {}

  /** A bundle holds no operator's token, so that one lost host does not give away the cluster. */
  static final ClusterFile.Tokens NO_TOKENS = new ClusterFile.Tokens("", "", "");

  private final Path dir;
  private final Placement placement;

  private final ClusterMap before;
  private final ClusterMap map;
  private final ClusterFile.Tokens tokens;
  private KeysFile keys;

  /**
   * Plans a new cluster, or a change to the one in {@code dir}, which keeps its id and tokens.
   *
   * @param newKeys whether to shut out every certificate and node token issued so far
   */
  public Deployment(Path dir, Path topologyFile, boolean newKeys) throws IOException {
    this(dir, topologyFile, newKeys, CaChange.NONE);
  }

  public Deployment(Path dir, Path topologyFile, boolean newKeys, CaChange ca) throws IOException {
    this(dir, topologyFile, newKeys, ca, UnaryOperator.identity());
  }

  /** The cluster in {@code dir}, with one more node of a store on one of the topology's hosts. */
  public static Deployment withNode(Path dir, Path topologyFile, String store, String host)
      throws IOException {
    Deployment grown =
        new Deployment(
            dir, topologyFile, false, CaChange.NONE, map -> Rosters.withNode(map, store, host));
    NodeSpec added = Lists.reverse(grown.map.nodesOf(store)).get(0);
    checkArgument(
        HostAndPort.fromString(added.rpc()).getHost().equals(host),
        "The topology puts %s on another host. Name the nodes of %s there one by one",
        added.name(),
        store);
    return grown;
  }

  private Deployment(
      Path dir, Path topologyFile, boolean newKeys, CaChange ca, UnaryOperator<ClusterMap> edit)
      throws IOException {
    checkArgument(!Files.isRegularFile(dir), "%s is a file, not a folder", dir);
    this.dir = dir.toAbsolutePath().normalize();
    ClusterFile earlier = Layout.exists(dir) ? Layout.readClusterFile(dir) : null;
    checkArgument(
        earlier == null || (earlier.caPem() != null && !Files.exists(HostFile.in(dir))),
        "%s holds a running cluster's files; use the folder that init wrote, or a new one",
        dir);
    checkArgument(
        earlier != null || !Files.exists(KeysFile.in(dir)),
        "%s holds keys.json but no cluster.json; put that file back, or use another folder",
        dir);
    KeysFile kept = earlier == null ? null : keptKeys(newKeys);
    before =
        earlier == null
            ? new ClusterMap(UUID.randomUUID().toString(), List.of(), List.of())
            : LeftOutStores.in(dir).addedTo(edit.apply(earlier.map()));
    placement = TopologyFile.read(topologyFile, file -> file.placement(before));

    map = placement.after(before, GivenPorts.in(dir));
    checkLeases();
    tokens = earlier == null ? Secrets.tokens() : earlier.tokens();
    keys =
        keys(
            newKeys ? null : kept,
            Objects.requireNonNullElseGet(keptSealKey(kept), Secrets::token),
            ca);
  }

  /** Null if the file is missing or damaged, and is to be replaced. */
  private @Nullable KeysFile keptKeys(boolean newKeys) {
    try {
      return Json.read(KeysFile.in(dir), KeysFile.class);
    } catch (IllegalArgumentException e) {
      checkArgument(
          newKeys,
          "%s; put a sound copy back, or give every node new keys with --new-keys",
          e.getMessage());
      return null;
    }
  }

  /**
   * Even new keys keep it, or the authority would disbelieve what it told the stores before. Each
   * authority node's bundle has a copy.
   */
  private @Nullable String keptSealKey(@Nullable KeysFile kept) {
    if (kept != null) {
      return kept.sealKey();
    }
    return before.authority().stream()
        .flatMap(this::bundled)
        .flatMap(config -> Stream.ofNullable(config.sealKey()))
        .findFirst()
        .orElse(null);
  }

  /** A node's configuration from the last time, if its bundle still has a sound one. */
  private Stream<NodeConfig> bundled(NodeSpec node) {
    return placement.hosts().stream()
        .map(host -> NodeFolder.of(bundleOf(host), node.name()).config())
        .filter(Files::exists)
        .flatMap(
            file -> {
              try {
                return Stream.of(Json.read(file, NodeConfig.class))
                    .filter(config -> config.cluster().id().equals(before.id()));
              } catch (IllegalArgumentException damaged) {
                return Stream.empty();
              }
            });
  }

  /** Otherwise a lease that was edited in a bundle would go back to the topology's in silence. */
  private void checkLeases() {
    for (StoreSpec old : before.stores()) {
      map.nodes().stream()
          .filter(node -> old.name().equals(node.store()))
          .flatMap(this::bundled)
          .forEach(
              config -> {
                var own = config.cluster().store(old.name()).lease();
                checkArgument(
                    Objects.equals(own, old.lease())
                        || Objects.equals(own, map.store(old.name()).lease()),
                    "The lease in the bundle of %s was edited, and the topology would undo that; make the topology's \"leases\" say the same, or delete that node.json from the bundle",
                    config.name());
              });
    }
  }

  /** With any that an administrator added to the node's bundle, as after losing every token. */
  private List<Grant> grantsOf(NodeSpec node, List<Grant> issued) {
    Set<String> names = issued.stream().map(Grant::name).collect(Collectors.toSet());
    Stream<Grant> added =
        bundled(node)
            .flatMap(config -> config.grants().stream())
            .filter(grant -> grant.role() != Role.NODE && !names.contains(grant.name()));
    return Stream.concat(issued.stream(), added).toList();
  }

  private KeysFile keys(@Nullable KeysFile earlier, @Nullable String sealKey, CaChange change)
      throws IOException {
    Map<String, String> known = earlier == null ? Map.of() : earlier.nodeTokens();
    Map<String, String> nodeTokens = new LinkedHashMap<>();
    Iterables.concat(map.nodes(), LeftOutStores.between(before, map).nodes())
        .forEach(
            n -> nodeTokens.put(n.identity(), known.getOrDefault(n.identity(), Secrets.token())));
    if (earlier == null) {
      return new KeysFile(KeysFile.FORMAT, change.first(map.id()), null, null, nodeTokens, sealKey);
    }
    return change.after(
        new KeysFile(
            KeysFile.FORMAT,
            earlier.ca(),
            earlier.nextCa(),
            earlier.formerCaPem(),
            nodeTokens,
            sealKey),
        map.id());
  }

  public List<StoreSpec> stores() {
    return map.stores();
  }

  /**
   * The shards that stop if one zone does, because it has two of their copies. Once a store's nodes
   * have changed, only the authority knows where its copies are, so none is named.
   */
  public List<Integer> shardsThatAZoneStops(StoreSpec store) {
    if (store.roster() != null) {
      return List.of();
    }
    return IntStream.range(0, store.shards())
        .filter(shard -> shareAZone(store, shard))
        .boxed()
        .toList();
  }

  private boolean shareAZone(StoreSpec store, int shard) {
    List<String> zones =
        store.nodesOf(shard).stream()
            .flatMap(
                copy ->
                    placement.hosts().stream()
                        .filter(host -> host.runs(PlannedNode.of(store, copy))))
            .flatMap(host -> Stream.ofNullable(host.zone()))
            .toList();
    return zones.stream().distinct().count() < zones.size();
  }

  /** The stores that had one copy, and have three in the files that {@link #write} writes. */
  public List<String> raised() {
    return before.stores().stream()
        .filter(
            old ->
                stores().stream()
                    .anyMatch(now -> now.name().equals(old.name()) && now.copies() > old.copies()))
        .map(StoreSpec::name)
        .toList();
  }

  /**
   * Gives a store node or a hub a new token. Each node refuses the old one once it has restarted on
   * its new bundle, and the node's certificate opens nothing alone.
   */
  public void replaceToken(String node) {
    checkArgument(
        map.nodes().stream().anyMatch(one -> one.store() != null && one.name().equals(node)),
        "No store node or hub is named %s; to shut out an authority node, use \"cenotaph authority remove\"",
        node);
    Map<String, String> nodeTokens = new LinkedHashMap<>(keys.nodeTokens());
    nodeTokens.put(NodeSpec.identityOf(node), Secrets.token());
    keys =
        new KeysFile(
            keys.format(),
            keys.ca(),
            keys.nextCa(),
            keys.formerCaPem(),
            nodeTokens,
            keys.sealKey());
  }

  /** Whether it is a new cluster. */
  public boolean isNew() {
    return before.nodes().isEmpty();
  }

  /** Whether a host keeps its stores' backups in a folder of their own, which may outlive it. */
  public boolean keepsBackupsApart() {
    return placement.hosts().stream().anyMatch(host -> host.backupDir() != null);
  }

  /** Writes everything. Each node gets a new certificate, and its older ones stay valid. */
  public List<Bundle> write() throws IOException {
    Secrets.createFolder(dir.resolve("hosts"));
    LeftOutStores.between(before, map).write(dir);
    Secrets.writeCluster(dir, clusterFile(tokens));
    Secrets.write(KeysFile.in(dir), keys);
    List<Bundle> bundles = new ArrayList<>();
    for (Host host : placement.hosts()) {
      if (!host.named().isEmpty() || Files.exists(bundleOf(host))) {
        bundles.add(write(host));
      }
    }
    return bundles;
  }

  private Path bundleOf(Host host) {
    return dir.resolve("hosts").resolve(host.address());
  }

  private Bundle write(Host host) throws IOException {
    Path bundle = bundleOf(host);
    List<String> nodes = placement.nodesOn(host).stream().map(PlannedNode::name).toList();
    Secrets.createFolder(NodeFolder.parent(bundle));
    if (Files.exists(HostFile.in(bundle))) {
      for (String former : Json.read(HostFile.in(bundle), HostFile.class).nodes()) {
        if (!nodes.contains(former)) {
          Files.deleteIfExists(NodeFolder.of(bundle, former).config());
        }
      }
    }
    Set<String> inService =
        map.nodes().stream().map(NodeSpec::identity).collect(Collectors.toSet());
    List<Grant> grants =
        Secrets.grants(tokens, Maps.filterKeys(keys.nodeTokens(), inService::contains));
    for (String name : nodes) {
      NodeFolder folder = NodeFolder.of(bundle, name);
      DurableFiles.createFolder(folder.path());
      Secrets.write(folder.config(), config(host, map.node(name), grants));
    }
    Secrets.write(Layout.clusterFile(bundle), clusterFile(NO_TOKENS));
    ArchiveFile.copyFormer(dir, bundle);
    String home = host.home().toString();
    Secrets.write(HostFile.in(bundle), new HostFile(HostFile.FORMAT, host.address(), home, nodes));
    return new Bundle(host.address(), bundle.toString(), home, nodes);
  }

  private NodeConfig config(Host host, NodeSpec node, List<Grant> grants) throws IOException {
    return new NodeConfig(
        NodeConfig.FORMAT,
        node.name(),
        map,
        host.listensOn(),
        Objects.requireNonNull(keys.nodeTokens().get(node.identity())),
        grantsOf(node, grants),
        keys.ca().certify(node.identity(), host.address(), keys.trustedPem()),
        node.store() == null ? null : host.foldersOf(node.name()),
        node.store() == null ? WebhooksFile.read(dir) : List.of(),
        node.store() == null ? keys.sealKey() : null,
        node.store() == null ? ArchiveFile.read(dir) : null,
        node.store() == null ? null : host.zone());
  }

  private ClusterFile clusterFile(ClusterFile.Tokens given) {
    return new ClusterFile(
        ClusterFile.FORMAT, map.id(), map.stores(), map.nodes(), given, keys.trustedPem());
  }
}
