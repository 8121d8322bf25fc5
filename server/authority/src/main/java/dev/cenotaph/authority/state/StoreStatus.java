package dev.cenotaph.authority.state;

import dev.cenotaph.protocol.v1.NodeCustody;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store's entry in the registry, and how far its nodes have got, in shard order. */
public record StoreStatus(
    String name, Decision registered, @Nullable Decision retired, List<NodeStatus> nodes) {
  /** Who changed the registry and when, where the fence log ended then, and the revision made. */
  public record Decision(String by, long atMs, long position, long revision) {}

  /**
   * One node's progress.
   *
   * @param incarnation 0 until the node first starts
   * @param backlog the entries of the fence log that it has yet to confirm
   * @param lastReceiptAtMs 0 until it first confirms
   */
  public record NodeStatus(
      String name, long incarnation, long backlog, long lastReceiptAtMs, NodeCustody custody) {}
}
