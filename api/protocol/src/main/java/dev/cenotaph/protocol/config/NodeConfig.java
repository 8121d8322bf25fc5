package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.net.InetAddresses;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code node.json}: all that one node's process is given.
 *
 * @param bind the address to listen on, with the ports of the node's own {@link NodeSpec}
 * @param token what the node presents to other nodes
 * @param grants the tokens that the node accepts
 * @param tls null only on loopback
 * @param folders null on an authority node, which keeps everything in its data folder
 * @param webhooks the only addresses outside the cluster that an authority node calls
 * @param sealKey on an authority node, the key of its seals. Only a cluster that 0.2.0 or earlier
 *     created lacks it, until its upgrade.
 * @param archive where an authority node copies its state, if anywhere
 * @param zone the zone of a store node's host, if the topology gives one
 */
// Up to 0.5.0 a node could send its barriers through another.
@JsonIgnoreProperties("relay")
public record NodeConfig(
    int format,
    String name,
    ClusterMap cluster,
    String bind,
    String token,
    List<Grant> grants,
    @Nullable Tls tls,
    @Nullable Folders folders,
    List<Webhook> webhooks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sealKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ArchiveSettings archive,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone) {
  public static final int FORMAT = 1;

  /** What a store node keeps apart from its data folder, so that a restore leaves it alone. */
  public record Folders(String log, String backups, String auditSpool) {}

  public NodeConfig {
    Formats.check(format, FORMAT);
    checkArgument(
        tls != null || isLoopback(bind),
        "without TLS a node listens only on loopback, not %s",
        bind);
    webhooks = List.copyOf(Objects.requireNonNullElse(webhooks, List.of()));
    checkArgument(
        webhooks.stream().map(Webhook::name).distinct().count() == webhooks.size(),
        "two webhooks have one name");

    checkArgument(sealKey == null || !sealKey.isEmpty(), "a seal key cannot be empty");
  }

  public NodeConfig(
      int format,
      String name,
      ClusterMap cluster,
      String bind,
      String token,
      List<Grant> grants,
      @Nullable Tls tls,
      @Nullable Folders folders) {
    this(format, name, cluster, bind, token, grants, tls, folders, List.of());
  }

  /** With no seal key, as a store node has. */
  public NodeConfig(
      int format,
      String name,
      ClusterMap cluster,
      String bind,
      String token,
      List<Grant> grants,
      @Nullable Tls tls,
      @Nullable Folders folders,
      List<Webhook> webhooks) {
    this(format, name, cluster, bind, token, grants, tls, folders, webhooks, null, null, null);
  }

  /**
   * @deprecated The relay is ignored.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public NodeConfig(
      int format,
      String name,
      ClusterMap cluster,
      String bind,
      String token,
      List<Grant> grants,
      @Nullable Tls tls,
      @Nullable Folders folders,
      List<Webhook> webhooks,
      @Nullable String relay) {
    this(format, name, cluster, bind, token, grants, tls, folders, webhooks, null, null, null);
  }

  /**
   * @deprecated The relay is ignored.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public NodeConfig(
      int format,
      String name,
      ClusterMap cluster,
      String bind,
      String token,
      List<Grant> grants,
      @Nullable Tls tls,
      @Nullable Folders folders,
      List<Webhook> webhooks,
      @Nullable String relay,
      @Nullable String sealKey) {
    this(format, name, cluster, bind, token, grants, tls, folders, webhooks, sealKey, null, null);
  }

  /**
   * @deprecated The relay is ignored.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public NodeConfig(
      int format,
      String name,
      ClusterMap cluster,
      String bind,
      String token,
      List<Grant> grants,
      @Nullable Tls tls,
      @Nullable Folders folders,
      List<Webhook> webhooks,
      @Nullable String relay,
      @Nullable String sealKey,
      @Nullable ArchiveSettings archive,
      @Nullable String zone) {
    this(
        format, name, cluster, bind, token, grants, tls, folders, webhooks, sealKey, archive, zone);
  }

  /**
   * Always null.
   *
   * @deprecated There are no relays any more.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public @Nullable String relay() {
    return null;
  }

  public NodeConfig withSealKey(String key) {
    return new NodeConfig(
        format, name, cluster, bind, token, grants, tls, folders, webhooks, key, archive, zone);
  }

  public NodeConfig withNodes(List<NodeSpec> nodes, List<Grant> accepted) {
    return new NodeConfig(
        format,
        name,
        new ClusterMap(cluster.id(), cluster.stores(), nodes),
        bind,
        token,
        accepted,
        tls,
        folders,
        webhooks,
        sealKey,
        archive,
        zone);
  }

  public NodeConfig withWebhooks(List<Webhook> others) {
    return new NodeConfig(
        format, name, cluster, bind, token, grants, tls, folders, others, sealKey, archive, zone);
  }

  public NodeConfig withArchive(@Nullable ArchiveSettings other) {
    return new NodeConfig(
        format, name, cluster, bind, token, grants, tls, folders, webhooks, sealKey, other, zone);
  }

  /** Whether this is a loopback IP address. A name is not, since it may resolve to anything. */
  public static boolean isLoopback(String address) {
    return InetAddresses.isInetAddress(address)
        && InetAddresses.forString(address).isLoopbackAddress();
  }

  public static NodeConfig read(Path file) {
    return Json.read(file, NodeConfig.class);
  }

  public NodeSpec self() {
    return cluster.node(name);
  }
}
