package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.cenotaph.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine, as a topology file describes it.
 *
 * @param address the DNS name or IP address by which nodes and clients reach it
 * @param nodes names of nodes, or of stores for all their nodes; null to have some chosen
 * @param zone the hosts that can fail together, such as those of a rack or a data centre, share one
 * @param dir where its bundle will be, and its nodes' data with it
 * @param logDir where its stores keep their logs and audit spools, if not under {@code dir}
 * @param backupDir likewise for their backups
 */
// Up to 0.5.0 a host could name a node that merged its barriers.
@JsonIgnoreProperties("relay")
record Host(
    String address,
    @Nullable List<String> nodes,
    @Nullable String zone,
    @Nullable String bind,
    @Nullable Integer basePort,
    @Nullable String dir,
    @Nullable String logDir,
    @Nullable String backupDir) {
  private static final String DEFAULT_DIR = "/var/lib/cenotaph";

  Host {
    checkArgument(
        address != null && (InetAddresses.isInetAddress(address) || isHostName(address)),
        "a host's address must be a DNS name or an IP address, with no port: %s",
        address);
    checkArgument(
        nodes == null || nodes.stream().allMatch(Objects::nonNull),
        "the nodes of host %s hold a null",
        address);
    checkArgument(zone == null || !zone.isBlank(), "the zone of host %s is blank", address);
    checkArgument(
        bind == null || InetAddresses.isInetAddress(bind), "bind must be an IP address: %s", bind);
    checkArgument(
        basePort == null || (basePort >= 1 && basePort <= Ports.HIGHEST),
        "base_port must be 1 to %s, not %s",
        Ports.HIGHEST,
        basePort);
    Stream.of(dir, logDir, backupDir)
        .filter(Objects::nonNull)
        .forEach(
            path -> checkArgument(Path.of(path).isAbsolute(), "%s is not an absolute path", path));
  }

  private static boolean isHostName(String name) {
    // Java's URI and TLS classes take neither an underscore nor a final dot.
    return name.matches("[A-Za-z0-9.-]*[A-Za-z0-9]") && InternetDomainName.isValid(name);
  }

  List<String> named() {
    return requireNonNullElse(nodes, List.of());
  }

  boolean runs(PlannedNode node) {
    return named().contains(node.name())
        || (node.store() != null && named().contains(node.store()));
  }

  Host running(List<String> chosen) {
    return new Host(address, chosen, zone, bind, basePort, dir, logDir, backupDir);
  }

  /** A host with no zone is a zone by itself. */
  boolean sharesZone(Host other) {
    return zone == null ? equals(other) : zone.equals(other.zone);
  }

  /** By default every interface, since a machine's own name often resolves to its loopback. */
  String listensOn() {
    return requireNonNullElse(bind, NodeConfig.isLoopback(address) ? address : "0.0.0.0");
  }

  int firstPort() {
    return requireNonNullElse(basePort, Ports.DEFAULT_BASE);
  }

  Path home() {
    return Path.of(requireNonNullElse(dir, DEFAULT_DIR)).normalize();
  }

  NodeConfig.Folders foldersOf(String storeNode) {
    NodeFolder logs = folder(logDir, storeNode);
    return new NodeConfig.Folders(
        logs.log().toString(),
        folder(backupDir, storeNode).backups().toString(),
        logs.auditSpool().toString());
  }

  private NodeFolder folder(@Nullable String root, String node) {
    return NodeFolder.of(root == null ? home() : Path.of(root).normalize(), node);
  }
}
